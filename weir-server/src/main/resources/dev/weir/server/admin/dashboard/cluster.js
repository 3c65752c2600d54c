import { createElement, createTable, formatBytes, formatDuration, formatMillis, formatNumber, getElement } from "./common.js";

const MAX_DETAILED_NODE_COUNT = 24;
const MAX_TRANSFER_ROW_COUNT = 8;
const MAX_HOST_ROW_COUNT = 12;
const MAX_TASK_ROW_COUNT = 6;
const MAX_USER_ROW_COUNT = 5;
/** Equals HealthRules.STALLED_TRANSFER_IDLE_MS. */
const STALLED_TRANSFER_IDLE_MS = 5_000;
const CRITICAL_CODES = new Set(["NOT_JOINED", "DATA_LOSS", "WRITES_FAILING", "READS_FAILING", "PARTITIONS_UNAVAILABLE", "NODE_DOWN", "DISK_ERROR", "DISK_FULL", "CERTIFICATE_EXPIRED"]);
const STATE_SEVERITIES = { healthy: "ok", slow: "warning", unknown: "warning", absent: "warning", down: "critical", failing: "critical", unjoined: "critical", lost: "critical" };
const SEVERITY_ORDER = ["critical", "warning", "info", "ok"];
const NAME_COLLATOR = new Intl.Collator("en", { numeric: true });

/** The elements of the failed checks, by code. */
const checkGroups = new Map();
let selectedNodeName = null;

function groupBy(items, getKey) {
  const groups = new Map();
  for (const item of items) groups.set(getKey(item), [...(groups.get(getKey(item)) ?? []), item]);
  return groups;
}

export function renderSummary(text, severity) {
  getElement("summary").textContent = text;
  getElement("summary").className = `badge ${severity}`;
  document.title = `${text} · Weir`;
}

/** Health messages enclose commands in backticks. */
function formatMessage(message, address) {
  const addHost = (command) => (command.includes("--host") ? command : `${command} --host ${address}`);
  return message.split("`").map((part, index) => (index % 2 ? createElement("code", "", addHost(part)) : new Text(part)));
}

/** Keeps each child that equals its successor, and with it the selection of a command that is being copied. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.nodeName === child.nodeName && child.hasChildNodes()) updateChildren(current, [...child.childNodes]);
    else if (!current.isEqualNode(child)) current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function describeChecks(code, [firstCheck, ...otherChecks], address) {
  const messages = otherChecks.map((check) => createElement("p", "", ...formatMessage(check.message, address)));
  const details = createElement("details", "", createElement("summary", "", `${otherChecks.length} more`), ...messages);
  return [createElement("strong", "", code), ...formatMessage(firstCheck.message, address), ...(messages.length > 0 ? [details] : [])];
}

function renderHealth(checks, address) {
  const groups = groupBy(checks, (check) => check.code);
  if (checks.length === 0) renderSummary("Healthy", "ok");
  else {
    const isCritical = checks.some((check) => CRITICAL_CODES.has(check.code));
    renderSummary(`${checks.length} failed check${checks.length > 1 ? "s" : ""}`, isCritical ? "critical" : "warning");
  }
  for (const [code, group] of checkGroups) {
    if (groups.has(code)) continue;
    group.remove();
    checkGroups.delete(code);
  }
  // The codes always arrive in the same order, so no existing group has to move.
  [...groups].forEach(([code, codeChecks], index) => {
    if (!checkGroups.has(code)) {
      checkGroups.set(code, createElement("div", `check ${CRITICAL_CODES.has(code) ? "critical" : "warning"}`));
      getElement("health").insertBefore(checkGroups.get(code), getElement("health").children[index] ?? null);
    }
    updateChildren(checkGroups.get(code), describeChecks(code, codeChecks, address));
  });
}

function describeNode({ name, state, address, host_id, zone, partition_count, report, coolingPeers }) {
  const facts = [`${name}: ${state}`, address, `host ${host_id}`, zone && `zone ${zone}`, `${partition_count} partitions`];
  if (report) {
    facts.push(
      `${formatNumber(report.store.key_count)} keys`,
      `${formatNumber(report.hint_key_count)} hints`,
      `${formatBytes(report.store.disk_bytes)} used, ${formatBytes(report.store.free_disk_bytes)} free`,
      `local write ${formatMillis(report.activity.local_write_latency_ms)}`,
      `background limit ${formatBytes(report.activity.background_limit_bytes_per_second)}/s`,
    );
  }
  if (coolingPeers.length > 0) facts.push(`cooled down by ${coolingPeers.join(", ")}`);
  return facts.filter(Boolean).join(" · ");
}

function createNodeTile(node, onSelect) {
  const coolingCount = node.coolingPeers.length;
  const tile = createElement("button", `node ${node.severity}`, createElement("strong", "", node.name));
  const addLine = (className, text) => tile.append(createElement("span", className, text));
  if (node.state !== "healthy") addLine("", node.state.replace("_", " "));
  if (coolingCount > 0) addLine("", `cooled by ${coolingCount}`);
  if (node.report) {
    const { writes_per_second, write_p99_ms } = node.report.activity;
    if (writes_per_second > 0) addLine("load", `${formatNumber(writes_per_second)} writes/s`);
    addLine("", writes_per_second > 0 ? `p99 ${formatMillis(write_p99_ms)}` : "no client writes");
  }
  tile.value = node.name;
  tile.ariaPressed = node.name === selectedNodeName;
  tile.addEventListener("click", () => {
    selectedNodeName = node.name;
    onSelect();
  });
  return tile;
}

/** Unhealthy nodes come first, so that they are visible without scrolling in a large cluster. */
function renderNodes(rows) {
  const coolDowns = groupBy(
    rows.flatMap((row) => (row.report?.cooled_peers ?? []).map((target) => ({ target, source: row.name }))),
    (coolDown) => coolDown.target,
  );
  const nodes = rows.map((row) => ({
    ...row,
    severity: STATE_SEVERITIES[row.state] ?? "info",
    coolingPeers: (coolDowns.get(row.name) ?? []).map((coolDown) => coolDown.source),
  }));
  nodes.sort((a, b) => SEVERITY_ORDER.indexOf(a.severity) - SEVERITY_ORDER.indexOf(b.severity) || NAME_COLLATOR.compare(a.name, b.name));

  const grid = getElement("nodes");
  const focusedName = grid.contains(document.activeElement) ? document.activeElement.value : null;
  grid.classList.toggle("compact", nodes.length > MAX_DETAILED_NODE_COUNT);
  grid.replaceChildren(...nodes.map((node) => createNodeTile(node, () => renderNodes(rows))));
  [...grid.children].find((tile) => tile.value === focusedName)?.focus({ preventScroll: true });

  const states = [...groupBy(nodes, (node) => node.state)];
  getElement("node-summary").textContent = states.map(([state, group]) => `${group.length} ${state.replace("_", " ")}`).join(", ");
  const selectedNode = nodes.find((node) => node.name === selectedNodeName);
  getElement("node-detail").textContent = selectedNode ? describeNode(selectedNode) : "Select a node for details.";
}

/** Hosts with unhealthy nodes come first. */
function renderHosts(hosts) {
  const getSeverity = (state) => STATE_SEVERITIES[state] ?? "info";
  const getRank = (host) => Math.min(...Object.keys(host.states).map((state) => SEVERITY_ORDER.indexOf(getSeverity(state))));
  const sortedHosts = [...hosts].sort((a, b) => getRank(a) - getRank(b) || NAME_COLLATOR.compare(a.id, b.id));
  const rows = sortedHosts.slice(0, MAX_HOST_ROW_COUNT).map((host) => [
    host.id,
    host.zones.join(", ") || "-",
    createElement("span", SEVERITY_ORDER[getRank(host)], Object.entries(host.states).map(([state, count]) => `${count} ${state.replace("_", " ")}`).join(", ")),
    formatNumber(host.replica_count),
    formatBytes(host.disk_bytes),
  ]);
  getElement("host-summary").textContent = hosts.length > rows.length ? `${rows.length} of ${hosts.length}, unhealthy first` : "";
  getElement("hosts").replaceChildren(createTable(["Host", "Zone", "Nodes", "Replicas", "Disk"], rows));
}

/** Each node reports only its few heaviest users, so the rates of the others are too low. */
function renderLoad(nodes) {
  const loads = nodes.map((node) => node.report?.activity.load).filter(Boolean);
  const rates = [...groupBy(loads.flatMap((load) => load.top_users), (rate) => rate.user)]
    .map(([user, group]) => ({ user, total: group.reduce((sum, rate) => sum + rate.requests_per_second, 0) }))
    .sort((a, b) => b.total - a.total);
  const rows = rates.slice(0, MAX_USER_ROW_COUNT).map(({ user, total }) => [user, formatNumber(total)]);
  getElement("users").replaceChildren(rows.length > 0 ? createTable(["User", "Keys and pages/s"], rows) : createElement("p", "secondary", "No requests."));
  const stages = [...groupBy(loads.filter((load) => load.slowest_stage), (load) => load.slowest_stage)].sort((a, b) => b[1].length - a[1].length);
  getElement("slowest-stage").textContent = stages.length === 0
    ? "no slow requests"
    : `slowest stage: ${stages.map(([stage, group]) => `${stage} on ${group.length} of ${loads.length} nodes`).join(", ")}`;
}

function renderAutomaticActions(actions, absences) {
  const rows = [...actions].reverse().map(({ time_ms, node, kind }) => [new Date(time_ms).toLocaleString("en-GB"), node, kind.replaceAll("_", " ")]);
  const notes = [...groupBy(absences.filter((absence) => absence.obstacle), (absence) => absence.obstacle)].map(([obstacle, group]) =>
    createElement("p", "warning", `The restoration of ${group.map((absence) => absence.node).join(", ")} is suspended because ${obstacle}.`),
  );
  getElement("actions").replaceChildren(...notes, rows.length > 0 ? createTable(["Time", "Node", "Action"], rows) : createElement("p", "secondary", "None."));
}

function renderTasks(tasks) {
  const rows = tasks.slice(0, MAX_TASK_ROW_COUNT).map(({ kind, node, running, unit, progress }) => [
    kind.replace("_", "-") + (node ? ` of ${node}` : ""),
    running ? "running" : createElement("span", "critical", "failed"),
    `${formatNumber(progress.done_count)} ${unit}`,
    `${formatNumber(progress.remaining_count)} ${unit}`,
    `${formatNumber(progress.rate_per_second)} ${unit}/s`,
    progress.remaining_seconds ? formatDuration(progress.remaining_seconds) : "-",
  ]);
  const notes = tasks
    .filter((task) => task.error)
    .map((task) => createElement("p", "critical", `${task.failed_count} copies were not repaired; one cause: ${task.error}`));
  if (tasks.length > rows.length) notes.push(createElement("p", "secondary", `${tasks.length - rows.length} more nodes are catching up.`));
  getElement("tasks").hidden = tasks.length === 0;
  getElement("tasks").replaceChildren(createTable(["Task", "State", "Done", "Left", "Rate", "Time left"], rows), ...notes);
}

export function renderCluster(status) {
  const repairingCount = status.nodes.filter((node) => node.report?.repair.running).length;
  getElement("overview").textContent = [
    `${status.nodes.length} nodes`,
    `${status.partition_count} partitions`,
    `epoch ${status.epoch}`,
    status.replicated_until_millis && `3 copies of writes before ${new Date(status.replicated_until_millis).toLocaleTimeString("en-GB")}`,
    `metadata leader ${status.metadata?.leader ?? "unknown"}`,
    repairingCount > 0 && `repair running on ${repairingCount}`,
    status.unjoined_nodes.length > 0 && `not joined: ${status.unjoined_nodes.join(", ")}`,
    `updated ${new Date().toLocaleTimeString("en-GB")}`,
  ].filter(Boolean).join(" · ");
  renderHealth(status.health, status.address);
  renderTasks(status.tasks);
  renderNodes(status.nodes);
  renderLoad(status.nodes);
  renderHosts(status.hosts);
  renderAutomaticActions(status.automatic_actions, status.absences);
}

/** `reply` is the body of /v1/transfers, which is an error on a node without a ring. */
export function renderTransfers(reply, metadata) {
  const transfers = [...(reply.transfers ?? [])].sort((a, b) => b.idle_ms - a.idle_ms);
  getElement("transfer-summary").textContent = reply.message ?? [
    `${transfers.length} unfinished`,
    metadata?.pending_move_count > 0 && `${metadata.pending_move_count} moves left`,
    transfers.length > MAX_TRANSFER_ROW_COUNT && `showing the ${MAX_TRANSFER_ROW_COUNT} longest idle`,
  ].filter(Boolean).join(", ");
  const rows = transfers.slice(0, MAX_TRANSFER_ROW_COUNT).map((transfer) => [
    transfer.id,
    transfer.partition,
    `${transfer.source} → ${transfer.target}`,
    transfer.state + (transfer.forced ? ", forced" : ""),
    formatNumber(transfer.copied_key_count),
    createElement("span", transfer.idle_ms >= STALLED_TRANSFER_IDLE_MS ? "warning" : "", formatDuration(transfer.idle_ms / 1000)),
  ]);
  getElement("transfers").replaceChildren(rows.length > 0 ? createTable(["Id", "Partition", "Move", "State", "Keys", "Idle"], rows) : "");
}

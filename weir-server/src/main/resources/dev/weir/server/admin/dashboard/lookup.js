import { createElement, createTable, fetchJson, formatBytes, getElement } from "./common.js";

const MAX_DISPLAYED_BYTES = 4096;
let latestLookupId = 0;

/** Shows the bytes as UTF-8. Invalid sequences and control characters become U+FFFD. */
function formatBase64(base64) {
  const bytes = Uint8Array.from(atob(base64).slice(0, MAX_DISPLAYED_BYTES + 1), (character) => character.charCodeAt(0));
  const text = new TextDecoder().decode(bytes.subarray(0, MAX_DISPLAYED_BYTES)).replace(/[^\P{Cc}\n\t]/gu, "\ufffd");
  return createElement("pre", "", bytes.length > MAX_DISPLAYED_BYTES ? `${text}…` : text);
}

function createSiblingRow(sibling) {
  return [
    formatBase64(sibling.value),
    formatBytes(atob(sibling.value).length),
    sibling.writer === null ? "–" : formatBase64(sibling.writer),
    sibling.sequence ?? "–",
    new Date(sibling.timestamp_ms).toISOString(),
  ];
}

async function describeKey(key, login) {
  const encodedKey = encodeURIComponent(key);
  const passwordInput = getElement("client-password");
  const [read, placement] = await Promise.all([
    fetchJson(`v1/kv/${encodedKey}?stale`, passwordInput.value ? { password: passwordInput.value } : login.user ? login : {}),
    fetchJson(`v1/locate?key=${encodedKey}`, login),
  ]);
  if (read.status === 401) {
    passwordInput.hidden = false;
    throw new Error("Reading a key requires the correct client password.");
  }
  const failure = [read.body, placement.body].find((body) => body.error);
  if (failure) throw new Error(`${failure.error}: ${failure.message}`);
  const { siblings, source } = read.body;
  const count = ["No value", "1 value"][siblings.length] ?? `${siblings.length} siblings`;
  const origin = source === "QUORUM" ? "from a quorum" : "without a quorum, possibly stale";
  const { partition, replicas } = placement.body;
  const summary = createElement("p", "", `${count}, ${origin}. Partition ${partition} on ${replicas.join(", ")}.`);
  if (siblings.length === 0) return [summary];
  return [summary, createTable(["Value", "Size", "Writer", "Sequence", "Written"], siblings.map(createSiblingRow))];
}

/** Shows the siblings and replicas of `key`, unless a later look-up has started by then. */
export async function lookUpKey(key, login) {
  const lookupId = ++latestLookupId;
  getElement("lookup-result").replaceChildren("Loading…");
  const children = await describeKey(key, login).catch((error) => [createElement("p", "critical", error.message)]);
  if (lookupId === latestLookupId) getElement("lookup-result").replaceChildren(...children);
}

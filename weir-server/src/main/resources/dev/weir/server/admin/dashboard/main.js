import { recordSample, renderCharts } from "./charts.js";
import { renderCluster, renderSummary, renderTransfers } from "./cluster.js";
import { fetchJson, getElement } from "./common.js";
import { lookUpKey } from "./lookup.js";

const POLL_INTERVAL_MS = 2_000;
/** A healthy cluster answers well within this time. One that waits for a silent member does not. */
const LATE_REPLY_MS = 1_000;
const main = document.querySelector("main");
/** Held in memory only. */
let login = { user: "", password: "" };

function showError(message) {
  getElement("poll-error").textContent = message;
  getElement("poll-error").hidden = !message;
  main.classList.toggle("stale", Boolean(message));
}

function showLogin(message) {
  showError(login.password ? message : "");
  renderSummary("Signed out", "");
  main.hidden = true;
  getElement("login").hidden = false;
  getElement("operator-password").focus();
}

/** Repeats until the node refuses the password. Polls never overlap. */
async function pollCluster() {
  const lateTimer = setTimeout(() => {
    if (getElement("summary").classList.contains("ok")) renderSummary("No answer yet", "warning");
  }, LATE_REPLY_MS);
  try {
    const [status, transfers] = await Promise.all(
      ["v1/status", "v1/transfers"].map((path) => fetchJson(path, login)),
    );
    if (status.status === 401) return showLogin("The user or the password is wrong.");
    if (status.body.error === "NOPERM") return showLogin("This user needs the role monitor or operator.");
    if (status.status !== 200) throw new Error(status.body.message);
    showError("");
    main.hidden = false;
    renderCluster(status.body);
    renderTransfers(transfers.body, status.body.metadata);
    recordSample(status.body.nodes);
    renderCharts();
  } catch (error) {
    renderSummary("No data", "critical");
    showError(`Cannot get the status from ${location.host}: ${error.message}. Next: open another node's dashboard.`);
  } finally {
    clearTimeout(lateTimer);
  }
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  login = { user: getElement("user").value, password: getElement("operator-password").value };
  event.target.reset();
  event.target.hidden = true;
  pollCluster();
});
getElement("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  lookUpKey(getElement("key").value, login);
});
pollCluster();

// Drives the dashboard of a healthy 3-node cluster in headless Chromium. ReleaseIT runs it.
// Arguments: URL CHROMIUM_PATH SCREENSHOT_DIRECTORY. The passwords come from the environment.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const [url, executablePath, screenshotDirectory] = process.argv.slice(2);
const MARKUP = '<img src="/injected" onerror="alert(1)">';
const KEY = `a/b+c?#% é ${MARKUP}`;

const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).first().waitFor();

async function submitField(page, selector, text) {
  await page.fill(selector, text);
  await page.press(selector, "Enter");
}

async function checkLogin(page) {
  await submitField(page, "#operator-password", "wrong");
  await waitForText(page, "#poll-error", "password is wrong");
  assert.equal(await page.locator(".node").count(), 0);
  const statusResponse = page.waitForResponse("**/v1/status");
  await submitField(page, "#operator-password", process.env.WEIR_OPERATOR_PASSWORD);
  await waitForText(page, "#overview", "3 nodes");
  assert.equal(await page.locator("figure svg").count(), 6);
  assert.doesNotMatch(await page.innerText("main"), /NaN|undefined/);
  return (await statusResponse).json();
}

async function checkLookup(page) {
  const headers = { Authorization: `Bearer ${process.env.WEIR_PASSWORD}` };
  for (const body of [MARKUP, "zweiter Wert ü"]) {
    const response = await fetch(`${url}v1/kv/${encodeURIComponent(KEY)}`, { method: "PUT", headers, body });
    assert.equal(response.status, 200);
  }
  await submitField(page, "#key", KEY);
  await waitForText(page, "#lookup-result", "client password");
  await submitField(page, "#client-password", process.env.WEIR_PASSWORD);
  await waitForText(page, "#lookup-result", "2 siblings");
  assert.deepEqual((await page.locator("#lookup-result pre").allInnerTexts()).sort(), [MARKUP, "zweiter Wert ü"]);
  const desktopSize = page.viewportSize();
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok((await page.locator("#lookup-result pre").first().boundingBox()).width > 300, "a value is too narrow");
  await page.locator("#lookup-result").screenshot({ path: `${screenshotDirectory}/dashboard-lookup-390.png` });
  await page.setViewportSize(desktopSize);
  await submitField(page, "#key", "absent");
  await waitForText(page, "#lookup-result", "No value");
}

async function checkFailedChecks(page, status) {
  let health = [];
  let isPaused = false;
  const pausedRoutes = [];
  const sendStatus = (route) => route.fulfill({ json: { ...status, health } });
  await page.route("**/v1/status", (route) => (isPaused ? pausedRoutes.push(route) : sendStatus(route)));
  await waitForText(page, "#summary.ok", "Healthy");
  isPaused = true;
  await waitForText(page, "#summary.warning", "No answer yet");

  const createSlowCheck = (ageMs) => ({ code: "DISK_SLOW", message: `sync: ${ageMs} ms. Next: \`weir node replace n1\`` });
  health = [createSlowCheck(100)];
  isPaused = false;
  await Promise.all(pausedRoutes.map(sendStatus));
  await page.locator("#health code").selectText();
  health = [{ code: "NODE_DOWN", message: "n2 does not answer" }, createSlowCheck(200)];
  await waitForText(page, "#health", /NODE_DOWN.*200 ms/);
  const clientPort = new URL(url).port - 1;
  assert.equal(await page.evaluate(() => getSelection().toString()), `weir node replace n1 --host 127.0.0.1:${clientPort}`);

  health = [{ code: "WRITES_FAILING", message: "9 of 9 writes failed" }];
  await waitForText(page, "#summary.critical", "1 failed check");
  assert.equal(await page.locator("#health .check").count(), 1);
}

async function checkTasks(page, status) {
  const progress = { done_count: 500_000, remaining_count: 9_000_000, rate_per_second: 50_000, remaining_seconds: 180 };
  const tasks = [
    { kind: "repair", node: null, running: false, unit: "copies", progress, failed_count: 304, error: MARKUP },
    { kind: "catch_up", node: "n1", running: true, unit: "keys", progress, failed_count: 0, error: null },
  ];
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, tasks } }));
  await waitForText(page, "#tasks tr", /catch-up of n1.*500K keys.*9M keys.*50K keys\/s.*3 min/);
  await waitForText(page, "#tasks .critical", `304 copies were not repaired; one cause: ${MARKUP}`);
}

/** Mocks the status of 120 nodes from a real row, with a hint backlog that shrinks at each poll. */
async function checkLargeCluster(page, status) {
  const nodes = Array.from({ length: 120 }, (_, index) => ({ ...structuredClone(status.nodes[0]), name: `n${index}`, state: "healthy" }));
  const downNodes = [nodes[57], nodes[119]].map((node) => Object.assign(node, { state: "down", report: null }));
  const health = downNodes.map((node) => ({ code: "NODE_DOWN", message: `${node.name} does not answer. Next: \`${MARKUP}\`` }));
  nodes[80].state = "slow";
  Object.assign(nodes[0].report, { cooled_peers: ["n80"], hint_key_count: 1_000_000 });
  await page.route("**/v1/status", (route) => {
    nodes[0].report.hint_key_count -= 10_000;
    return route.fulfill({ json: { ...status, nodes, health } });
  });
  await waitForText(page, "#node-summary", "2 down, 1 slow, 117 healthy");
  assert.deepEqual((await page.locator(".node strong").allInnerTexts()).slice(0, 4), ["n57", "n119", "n80", "n0"]);
  await page.click('.node[value="n80"]');
  await waitForText(page, "#node-detail", "cooled down by n0");
  await waitForText(page, "figure", "empty in about");
  await page.screenshot({ path: `${screenshotDirectory}/dashboard-120-nodes.png`, fullPage: true });
  const grid = await page.locator("#nodes").boundingBox();
  assert.ok(grid.y + grid.height <= page.viewportSize().height, "the node grid needs scrolling");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
}

async function checkUnreachableNode(page) {
  await page.route("**/v1/status", (route) => route.abort());
  await waitForText(page, "#summary", "No data");
}

async function runChecks() {
  const browser = await chromium.launch({ executablePath });
  try {
    const page = await browser.newPage({ viewport: { width: 1920, height: 1080 } });
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && problems.push(message.text()));
    page.on("request", (request) => request.url().startsWith(url) || problems.push(request.url()));
    await page.goto(url);
    const status = await checkLogin(page);
    await checkLookup(page);
    await checkFailedChecks(page, status);
    await checkTasks(page, status);
    await checkLargeCluster(page, status);
    await checkUnreachableNode(page);
    assert.equal(await page.locator("img").count(), 0);
    await assert.rejects(page.evaluate(() => (document.body.innerHTML = "markup")), /TrustedHTML/);
    assert.deepEqual(problems.filter((problem) => !problem.includes("TrustedHTML")), []);
  } finally {
    await browser.close();
  }
}

runChecks();

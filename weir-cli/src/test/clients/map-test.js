// Drives the live map in headless Chromium. IndexerIT runs it, and has stored a grid of 6,000 cars.
// Arguments: INDEXER_URL NODE_URL CHROMIUM_PATH SCREENSHOT_DIRECTORY. The password comes from the environment.
const assert = require("node:assert/strict");
const { chromium } = require("playwright-core");

const [url, nodeUrl, executablePath, screenshotDirectory] = process.argv.slice(2);
const MARKUP = '<img src="/injected" onerror="alert(1)">';
const KEY = `car:${MARKUP}`;
const VIEWPORT = { width: 1200, height: 800 };

const waitForText = (page, selector, hasText) => page.locator(selector, { hasText }).waitFor();

/** Waits until the layer of the keys has a pixel at the center of the window. */
const waitForCenterPixel = (page) =>
  page.waitForFunction(() => document.getElementById("keys").getContext("2d").getImageData(innerWidth / 2, innerHeight / 2, 1, 1).data[3] > 0);

async function putPosition(lon, sequence) {
  const body = `{"lon":${lon},"lat":-30,"depot":9007199254740993}`;
  const headers = { Authorization: `Bearer ${process.env.WEIR_PASSWORD}` };
  const response = await fetch(`${nodeUrl}v1/kv/${encodeURIComponent(KEY)}?writer=w&seq=${sequence}`, { method: "PUT", headers, body });
  assert.equal(response.status, 200);
}

async function checkDensityAndFilter(page) {
  await page.goto(url);
  await waitForText(page, "#count", /^6,00\d$/);
  await page.goto(`${url}#8/50.3/10.5`);
  await waitForText(page, "#count", /^6,000$/);
  await waitForText(page, "#hint", "Zoom in");
  await waitForCenterPixel(page);
  await page.screenshot({ path: `${screenshotDirectory}/map-density.png` });
  await page.fill("input[name=depot]", "1");
  await waitForText(page, "#count", /^3,000$/);
  await waitForText(page, "#hint", "Click one");
  await page.screenshot({ path: `${screenshotDirectory}/map-markers.png` });
  await page.fill("input[name=depot]", "");
}

async function checkMovingKey(page) {
  await page.goto(`${url}#12/-30/100`);
  await waitForText(page, "#count", /^0$/);
  await putPosition(100.01, 1);
  await waitForText(page, "#count", /^1$/);
  await putPosition(100, 2);
  await waitForCenterPixel(page);
  await page.mouse.click(VIEWPORT.width / 2, VIEWPORT.height / 2);
  await waitForText(page, "#details h2", KEY);
  await waitForText(page, "#details dl", "9007199254740993");
  await page.mouse.move(1100, 400);
  await page.mouse.down();
  await page.mouse.move(400, 400);
  await page.mouse.up();
  await waitForText(page, "#count", /^0$/);
}

async function checkWarnings(page) {
  const reply = { lag_ms: 12_000, columns: 1, rows: 1, total: 4_000_000, counts: [4_000_000] };
  await page.route("**/density?*", (route) => route.fulfill({ json: reply }));
  await page.click("#zoom-out");
  await waitForText(page, "#status.warning", "12.0 s behind");
  await page.route("**/density?*", (route) => route.abort());
  await waitForText(page, "#status.critical", "Disconnected");
  await page.unrouteAll();
  await waitForText(page, "#status.ok", "Live");
}

async function main() {
  const browser = await chromium.launch({ executablePath });
  try {
    const httpCredentials = { username: "any", password: process.env.WEIR_PASSWORD };
    const page = await browser.newPage({ viewport: VIEWPORT, httpCredentials, ignoreHTTPSErrors: true });
    const problems = [];
    page.on("pageerror", (error) => problems.push(error.message));
    page.on("request", (request) => (!request.url().startsWith(url) || request.url().includes("injected")) && problems.push(request.url()));
    await checkDensityAndFilter(page);
    await checkMovingKey(page);
    await checkWarnings(page);
    assert.deepEqual(problems, []);
  } finally {
    await browser.close();
  }
}

main();

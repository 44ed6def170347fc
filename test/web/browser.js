// Runs Chromium for the tests of one file.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after } from "node:test";
import { chromium } from "playwright-core";

export const phoneViewport = { width: 390, height: 700 };

/** Starts a browser that runs until the file's tests end. Call it at the top level. args are flags of Chromium. */
export async function startBrowser(...args) {
  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args });
  after(() => browser.close());
  return { openPage: (testContext, options) => openPage(browser, testContext, options) };
}

/** Opens a page in a new profile. An uncaught exception in any tab of the profile fails the test. */
async function openPage(browser, testContext, options) {
  const profile = await browser.newContext(options);
  const errors = [];
  profile.on("weberror", (event) => errors.push(event.error()));
  const page = await profile.newPage();
  testContext.after(async () => {
    await saveScreenshot(page, testContext.name, { fullPage: true });
    await profile.close();
    if (errors.length > 0) throw new AggregateError(errors, `the page threw an exception: ${errors[0]}`);
  });
  return page;
}

/** Saves a screenshot if BCR_SCREENSHOTS names a directory. */
export async function saveScreenshot(page, name, options) {
  const directory = process.env.BCR_SCREENSHOTS;
  if (directory && !page.isClosed())
    await page.screenshot({ path: join(directory, `${name.replace(/\W+/g, "-")}.png`), ...options });
}

/** Waits until element is visible, and returns its bounding box. A page can replace the element between those two steps. */
async function waitForBoundingBox(element) {
  for (const deadline = performance.now() + 30_000; performance.now() < deadline;) {
    await element.waitFor();
    const box = await element.boundingBox();
    if (box) return box;
  }
  assert.fail(`${element} has no bounding box`);
}

/** Waits for text, and asserts that all of it is on the screen without scrolling. */
export async function waitForTextInView(page, text) {
  const { x, y, width, height } = await waitForBoundingBox(page.getByText(text).first());
  const isInView = x >= 0 && y >= 0 && x + width <= phoneViewport.width && y + height <= phoneViewport.height + 1;
  assert.ok(isInView, `${text} is at ${x},${y} with size ${width}x${height}, outside the viewport`);
  assert.equal(await page.evaluate("document.documentElement.scrollWidth"), phoneViewport.width);
}

import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, openBorrowerPage, requestReview, submitClaim } from "./borrower-page.js";
import { saveScreenshot, startBrowser, waitForTextInView } from "./browser.js";
import { startCluster } from "./cluster.js";

const [cluster, browser] = await Promise.all([startCluster(), startBrowser()]);

/** Runs action while the named processes are paused. */
async function runWhilePaused(names, action) {
  for (const name of names) cluster.pauseProcess(name);
  try {
    await action();
  } finally {
    for (const name of names) cluster.resumeProcess(name);
  }
}

/** Submits a claim. injectFault gets the name of the replica that the first attempt addresses, before that is sent. */
async function submitDuringFault(context, injectFault) {
  const { page, wallet, listClaims } = await openBorrowerPage(context, cluster, browser);
  const attempts = [];
  const firstAttempt = new Promise((resolve) =>
    page.route("**/SubmitClaim", (route) => (attempts.push(route.request()) === 1 ? resolve(route) : route.continue())),
  );
  await submitClaim(page);
  const route = await firstAttempt;
  await injectFault(cluster.getReplicaName(route.request().url()), async () => {
    await route.continue();
    await waitForTextInView(page, "Verdict: CLEAN");
  });
  assert.notEqual(attempts[1].url(), attempts[0].url());
  for (const attempt of attempts) assert.deepEqual(attempt.postDataBuffer(), attempts[0].postDataBuffer());
  assert.deepEqual([wallet.promptCount, listClaims().length], [1, 1]);
}

test("a claim that waits for paused watchers says so", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, browser);
  await runWhilePaused(["watcher-1", "watcher-2"], async () => {
    await submitClaim(page);
    await waitForTextInView(page, "The window has ended. Waiting for watchers");
    await saveScreenshot(page, "borrower awaiting sweep");
  });
  await waitForTextInView(page, "came back");
});

test("a claim sent to a paused replica is resent to another", (context) =>
  submitDuringFault(context, (name, finishClaim) => runWhilePaused([name], finishClaim)));

test("after a reload without a quorum the page keeps trying until the signed claim is sealed", async (context) => {
  const { page, wallet, listClaims } = await openBorrowerPage(context, cluster, browser);
  const prompt = new Promise((resolve) => {
    wallet.approveSignature = () => new Promise(resolve);
  });
  await submitClaim(page, { windowMs: "1 h" });
  const answerPrompt = await prompt;
  await runWhilePaused(["replica-1", "replica-2", "replica-3"], async () => {
    answerPrompt(true);
    await waitForTextInView(page, "This page keeps trying");
    await page.reload();
    await waitForTextInView(page, "This page keeps trying");
  });
  await waitForTextInView(page, "4,000 units available, 1,000 units locked");
  assert.deepEqual([wallet.promptCount, listClaims().length], [1, 1]);
});

test("without a quorum the page withdraws its verdict, and recovers by itself", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, browser);
  await submitClaim(page);
  await waitForTextInView(page, "Verdict: CLEAN");
  const majority = ["replica-1", "replica-2", "replica-3"];
  for (const name of majority) await cluster.killProcess(name);
  try {
    await waitForTextInView(page, "No verdict is available");
    await waitForTextInView(page, "The service is unavailable");
    await saveScreenshot(page, "borrower outage");
  } finally {
    for (const name of majority) cluster.startProcess(name);
  }
  await waitForTextInView(page, "Verdict: CLEAN");
});

test("a claim sent to a killed replica is resent to another", (context) =>
  submitDuringFault(context, (name, finishClaim) => cluster.killProcess(name).then(finishClaim)));

test("a dead source shows an error, and the form works again once it is back", async (context) => {
  const { page } = await openBorrowerPage(context, cluster, browser);
  await cluster.killProcess("source");
  await requestReview(page);
  await waitForTextInView(page, `no answer from ${cluster.sourceUrl}`);
  cluster.startProcess("source");
  await cluster.waitForSource();
  await clickButton(page, "Review");
  await waitForTextInView(page, "Sign and submit");
});

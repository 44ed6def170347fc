# The tests of the borrower's page raced with its rendering

A model found both races, by running `test/web` on oversubscribed cores. Both were in the tests' helpers, and the page is unchanged.

## A click on Review was lost

- **Symptom:** "a claim sent to a killed replica is resent to another" waited 30 s for "Sign and submit", in 1 of 3 runs of the suite.
- **Cause:** the first verdict arrives at about the time at which a test clicks Review, and moves the form down. Playwright checks a click's target
  only at its first event, and `mouseup` followed up to 37 ms later. If the form moves in between, the button gets no click. Releasing the verdict at
  `mousedown` reproduced the symptom. The failed run did not record the page, so that it had this cause is an inference. 147 clicks without that control lost none.
- **Fix:** `clickButton` makes a trial click, which requires a visible, enabled, stable and uncovered button, and then presses Enter on it.
  With the verdict released at `keydown`, it passes. It still fails if an element covers the button.
  A second model found that this misses a page that moves on `mousedown`, so the first test, which waits for the verdict, keeps the mouse.

## An element was replaced before it was measured

- **Symptom:** `waitForTextInView` threw a `TypeError`, because the bounding box was null. The test of a lost response, with 1.8 s added before its
  reload, failed in 2 of 45 runs.
- **Cause:** after a reload the page shows the verdict, resends the stored claim, and then removes the verdict and reads it again. The helper waited
  for the element, and measured it in a second step.
- **Fix:** the helper waits until it has a bounding box. That test then passed 105 of 105 runs. The assertions on the box are unchanged, and still fail
  if the review loses its maximum height.

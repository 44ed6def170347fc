# The borrower's page kept the limits from before `set-limits`

- **Found by:** an independent tester, which was a model, from the code. A test in a browser confirmed it.
- **Symptom:** after a rise of the minimum window, the form still offered the old one, which each review refused until a reload.
- **Cause:** the page read the limits only when the wallet connected.
- **Fix:** each review reads them again. It still plans with the window that the form displayed, so none is raised silently.
- **Test:** test/web/borrower-limits.test.js: "the page offers the new minimum window after it has refused the old one".
- **Cost:** one more read for each review.
- **Failed attempts:** none.

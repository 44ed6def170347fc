# One failed call disabled raw receipts until a restart

**Found by.** Independent testers, which were models. Reproductions: `raw-receipts-disabled-for-ever`.

**Symptom.** After one failure of `debug_getRawReceipts`, a source stalled at a block whose JSON receipts exceeded the endpoint's response limit.

**Cause.** `lacksRawReceipts` was set once and never cleared.

**Fix.** A refusal makes the JSON form the preferred one for a minute. Whichever form is preferred, the other is tried when it fails.

**Tests.** `TestEachBlockIsFetchedInTheReceiptFormThatWorks`.

**Cost.** An endpoint without raw receipts gets one round of refused calls a minute. Not measured.

**Failed attempts.** None.

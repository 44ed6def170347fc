# A claim failed at once while its source's index was behind

- **Found by:** one failure of `TestDemoRunsOutsideTheCheckoutAndLeavesNoFile` on a saturated machine.
- **Reproduction:** none besides the test.
- **Symptom:** "prepare a claim over heights 0 to 20001: the index lacks heights 0 to 20001", just after the cluster started.
- **Cause:** the Go client retried a source after `OVERLOADED` and `HEADERS_MISSING`, but not after `RANGE_NOT_COVERED`.
- **Fix:** it retries after that reason too, for `RetryTimeout`.
- **Test:** `TestClaimScopeRetriesASourceThatIsOverloadedOrBehind`.
- **Cost:** with a source that never gets those heights, the error comes after 15 s.
- **Failed attempts:** none.

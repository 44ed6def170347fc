# A restarted replica never caught up on a slow link

Found by independent testers, which were models. Reproduction: `restart-never-catches-up-on-slow-link`.

**Symptom.** At 3 Mbit/s, a replica requested its first batch of the log again every 2 s, indefinitely.

**Cause.** The smallest fetch is 1 MiB, and its timeout was fixed. Each new attempt discarded the reply to the last.

**Fix.** The timeout doubles after each expiry, up to 64 s, and shrinks again with faster replies. The status says that the link is slow.

That alone failed the reproduction. After recovery, the leader repeated its first append of 1 MiB after every heartbeat response, and the
copies filled the link. A repetition therefore carries no entries (`trimRepeatedProbe`).

**Tests.** `TestRecoveryCatchesUpIfOneBatchTakesLong` and `TestUnansweredAppendIsNotRepeatedWithItsEntries`.

**Cost.** After several expiries, a source that has stopped is noticed later. A link must still carry one batch in 64 s.

# `GetBlockTimes` returns no commit index

Found by an independent tester, a model, by reading the API.

**Symptom.** docs/api.md promises a `commit_index` in every response. That of `GetBlockTimes` has none.

**Cause.** The call reads the replica's headers, and not its state.

**Open.** No fix was tried. See `TestKnownIssueBlockTimesHaveNoCommitIndex`.

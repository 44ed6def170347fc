# `GetBlockTimes` returns no commit index

Found by an independent tester, a model, by reading the API.

**Symptom.** docs/api.md promises a `commit_index` in every response. That of `GetBlockTimes` has none.

**Cause.** The call reads the replica's headers, and not its state.

**Fix.** The response has the applied index. The header table learns of an unfreeze after the state does, so the bare index would have tagged
revoked timestamps with a position after their revocation. The call therefore fails with `HEADERS_MISSING` while the two differ in their number of unfreezes.

**Rejected.** A linearizable read: it would cost a round of heartbeats, and the explorer could no longer date claims without a quorum.

**Tests.** `TestGetBlockTimesConvertsBetweenHeightsAndTimes`, `TestEveryRegistryResponseHasACommitIndex`.

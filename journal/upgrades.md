# Changing Apply between releases

After v0.1.0, four rules of Apply changed ([the list](../docs/storage.md#upgrades)). A replica applies again whatever follows its
last flush, and a lagging one applies it for the first time, so the new release meets entries that the old one has already applied.

| Option | Result |
|---|---|
| Document a procedure: stop the clients, stop every replica with SIGTERM, audit afterwards (until a843f2b) | Unsafe after a crash or with a lagging replica, and nothing enforced it. Our list of the changed rules also missed one, the unfreeze. |
| Carry only the finalization bound in each tick | Not built: it leaves the other three rules. |
| Refuse entries of the old release, and copy a snapshot | Not built: no replica can apply the entries that none had flushed. |
| A rules version in each entry and in the peer protocol (chosen, d233ecf) | 2 bytes an entry, and about 25 lines for the old rules. |

To reproduce it, five replicas of v0.1.0 finalized 600 claims in two ticks while one was down. All were then killed and started
with the new binary. We expected the lagging replica to diverge. With a843f2b all five agreed, and `bcr audit` passed: each had
replayed the log, and had moved 472 settlements that v0.1.0 had committed to other commit indexes. So the documented audit
would not have found it. With the rules version, the settlements stay at their two indexes.

`TestEachRulesVersionReproducesTheStateOfItsRelease` applies a fixed log and compares the state's hash with the one that the code
of v0.1.0 computed. One new check has no old rule: a checkpoint of over 2^30 headers is refused under both versions.

A second model compared the two releases on 60 random logs that v0.1.0 wrote: 37,853 entries of every command kind, with 15 reasons
for refusal. Applied as version 0 in random batches with restarts, every result and state hash was equal. As version 1, all 60 differed.
Version 0 writes no key for its evidence, so version 1 stores the same evidence once more if it is resent, on every replica alike.

# One flipped bit in each replica's state stops the cluster (open)

**Found by:** an independent tester, which was a model.

**Symptom:** The log was compacted, and each of five replicas had one flipped bit in `inline-bodies.values.0`, each in another claim. Every claim
thus had four intact copies. After `bcr audit`, all five refused with "no reachable member has an intact state". After reads from one replica alone,
its snapshot sources found their own damage in turn, until there was no quorum. A restart did not help. With one intact state, the cluster recovered.

**Cause:** `Store.Reopen` and `Store.openCurrent` quarantine the whole state for one corrupt record, and a snapshot needs one source without any damage.
`isReplaceable` guards only read errors, and nothing retries a quarantined state. The background scrub covers only `bodies/`, so damage to states can accumulate unnoticed.

**Fix:** None. It would need the repair of single records from peers, or a snapshot that combines several sources, and a replica would have to keep
serving its intact records until then. A scrub of the state would make the case rarer.

**Workaround:** The tester stopped all replicas, and put each `state/quarantine` in place of the current generation. All five then became ready,
with their damage. [docs/storage.md](../docs/storage.md#damage) has the steps.

**Tests:** `TestKnownIssueDamagedStatesDoNotRepairEachOther` shows the audit's case, the recovery from one intact state, and the workaround.

**Reproductions:** `one-flipped-bit-per-state-stops-cluster`.

**Failed attempts:** No fix was tried. The bug was found late, and earlier changes to recovery had caused regressions.

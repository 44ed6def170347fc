# A source can take the reward of a refutation (open)

[challenge-game.md](challenge-game.md) described it. An independent tester, which was a model, showed it on running processes. Reproduction:
`k15-source-takes-refutation-reward`.

**Symptom.** The source submitted the proof that a watcher had requested, with its own payee, and got the watcher's 500 of a bond of 1,000. The claim
is refuted either way, so no verdict changes.

**Cause.** Nothing binds a proof to a payee.

**Fix.** Not attempted. A commitment before the proof would stop a replica from copying it, for one more commit in every refutation. It would not stop
a source, which has the events and can find the omission itself.

**Test.** `TestKnownIssueCopiedProofTakesRefutationReward`, which is expected to fail. It submits the copy itself, without a source.

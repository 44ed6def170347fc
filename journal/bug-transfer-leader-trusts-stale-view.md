# `transfer-leader` reported a leader that was already replaced

Found by an independent tester, a model. Reproduction: `transfer-leader-trusts-stale-view`.

**Symptom.** Directly after a handover from 2 to 3, `transfer-leader 2` exited 0 in 6 of 32 trials, and 3 stayed the leader.

**Cause.** A follower that was 200 ms behind still took 2 for the leader, and did nothing.

**Fix.** If the target already seems to be the leader, the replica first makes a linearizable read.

**Failed attempt, undone.** A follower that is still replaying the target's earlier term reports it too (`transfer-leader-trusts-replayed-view`). Confirming after each handover fixed that,
but a handover to a replica 190 ms away then caused over 20 elections (`handover-to-slow-replica-repeats-elections`). That case stays open, and has no test.

**Test.** `TestHandoverDoesNotTrustAnUnconfirmedLeader` fails without the fix.

**Cost.** That read.

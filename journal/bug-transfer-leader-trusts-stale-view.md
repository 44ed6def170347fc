# `transfer-leader` reported a leader that was already replaced

Found by an independent tester, a model. Reproduction: `transfer-leader-trusts-stale-view`.

**Symptom.** Directly after a handover from 2 to 3, `transfer-leader 2` exited 0 in 6 of 32 trials, and 3 stayed the leader.

**Cause.** A follower that was 200 ms behind still took 2 for the leader, and did nothing.

**Fix.** Once the target seems to be the leader, the replica makes a linearizable read and looks again. The first fix did that only at the start,
and missed a follower that was still replaying the target's earlier term (`transfer-leader-trusts-replayed-view`).

**Test.** `TestHandoverDoesNotTrustAnUnconfirmedLeader` fails without the fix.

**Cost.** That read.

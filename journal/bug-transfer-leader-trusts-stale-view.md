# `transfer-leader` reported a leader that was already replaced

Found by an independent tester, a model. Reproduction: `transfer-leader-trusts-stale-view`.

**Symptom.** Directly after a handover from 2 to 3, `transfer-leader 2` exited 0 in 6 of 32 trials, and 3 stayed the leader.

**Cause.** A follower that was 200 ms behind still took 2 for the leader, and did nothing.

A follower that was replaying the target's earlier term reported it too (`transfer-leader-trusts-replayed-view`).

**Fix.** The replica first makes a linearizable read, which brings it to the term in which the call began. Only a leader of that term or a later one counts.

**Failed attempts.** Reading only if the target already seemed to lead missed the replayed term. Confirming after each handover, and repeating it, fixed that.
But a replica 190 ms away is replaced as soon as it leads, which then caused over 20 elections (`handover-to-slow-replica-repeats-elections`). The read at the start repeats nothing.

**Tests.** `TestHandoverDoesNotTrustAnUnconfirmedLeader`, and `TestHandoverDoesNotTrustAReplayedTerm`, which failed in five of five runs without the fix.

**Cost.** That read. A replica that cannot serve one refuses the command, which then tries another.

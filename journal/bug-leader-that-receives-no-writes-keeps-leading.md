# A leader that received no forwarded write kept leading

Found by independent testers, which were models. Reproduction: `leader-that-receives-no-writes-keeps-leading`.

**Symptom.** With large packets to the leader dropped, every write through a follower failed, while all replicas reported that they were ready.

**Cause.** Ticks and acknowledgements are small, so the leader kept its quorum. A follower without a receipt only failed the write.

**Fix.** A follower that loses two forwards within a minute sends large pings to the other followers. If a majority replies, the fault is not
its own, and it asks the leader to hand over (`core/forward_loss.go`).

**Tests.** `TestLeaderThatReceivesNoWritesIsReplaced` and `TestFollowerThatSendsNoWritesKeepsLeader`.

**Cost.** By the timeouts, writes fail for at least 3.5 s before the handover. Two connection resets that each lose a forward can cause a handover too.

**Failed attempt.** Counting every overdue receipt changed the leader while all links were saturated. A late receipt for any earlier forward
shows that the connection is only slow, and cancels the loss.

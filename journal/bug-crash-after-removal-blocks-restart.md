# After a crash just after a removal, no replica restarted

Found by an independent tester, which was a model. Reproductions: `crash-after-removal-blocks-restart`,
`remove-denies-membership-of-voter-after-crash`.

**Symptom.** One of three voters was removed, and all were killed within 100 ms. The other two then waited for the removed one. In the
second reproduction, `bcr cluster remove` denied that a voter was a member while the cluster recovered.

**Cause.** Recovery needs the previous voters until a tick of the new membership is committed, but the removal was acknowledged before that
tick. The removed replica was not probed, and the operator may have stopped it. The command trusted the status of a recovering replica.

**Fix.** Both reproductions were ended by other fixes: recovery probes every connected replica, and `remove` always calls the registry. For
a removed replica that is stopped, a membership change returns only once a majority has stored the commit of that tick.

**Tests.** `TestRemainingVotersRestartImmediatelyAfterARemoval`.

**Cost.** A membership change waits for about two more ticks. The peer protocol has one more method.

**Limits and rejected attempts.** After a crash during an unacknowledged removal, the removed replica may still have to be started. Dropping
the previous voters from recovery was rejected, because a leader may still commit with them.

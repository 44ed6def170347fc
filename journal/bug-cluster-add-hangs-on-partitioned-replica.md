# `bcr cluster add` hung on a replica that lost its peers

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `cluster-add-hangs-on-partitioned-replica`.
- **Symptom:** the command was silent for over 60 s, although four of five voters and the new replica were healthy.
- **Cause:** the waits of a membership change ignored the state of their own replica, which still answered the client's probes.
- **Fix:** `add` and `remove` end with `OUTCOME_UNKNOWN` once their replica has refused requests for 5 s. A repetition finishes the change.
- **Test:** `TestWaitingMembershipChangeEndsOnAReplicaWithoutAQuorum`, which fails without the fix.
- **Cost:** a change no longer waits through a longer outage of the quorum.
- **Failed attempts:** none.

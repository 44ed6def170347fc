# An unhealthy follower and a partial partition stop the challenge clock

**Found by:** an independent tester, which was a model.

**Symptom:** Leader 1 of five replicas lost its links to 4 and 5, and replica 2 accepted no refutations, because its API port was blocked or its API certificate
had expired. The challenge clock's rate was 0 for the whole measurement of 20 or 30 s, although 3, 4 and 5 were healthy and connected. An expired certificate
on the leader had the same effect. The rate was 1 with either fault alone, and once the leader was cut off entirely.

**Cause:** The clock needs health reports from a majority, but a leader stays while any majority answers it. `shouldResign` considers only the leader's
storage, so nothing hands over when ticks commit without such reports. Replicas 2 and 3 still hear the leader, and refuse the pre-votes of 4 and 5.

**Fix:** A follower that reaches a healthy majority deposes such a leader: see [leader-credit.md](leader-credit.md).

**Test:** `TestLeaderWhoseMajorityAcceptsNoRefutationsIsReplaced` covers the follower's case, the leader's, and each fault alone.

**Reproductions:** `unhealthy-follower-behind-partial-partition-stops-clock`.

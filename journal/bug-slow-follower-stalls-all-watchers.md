# A follower on a slow link stayed ready and served an old feed

Found by an independent tester, which was a model. Reproductions: `slow-follower-stalls-all-watchers`,
`slow-follower-feed-finalizes-false-claim`.

**Symptom.** The watchers of that follower fell over 10 s behind, so `CLEAN` ended on every replica. With sweep threshold 0 and a window of
8 s, a false claim became final.

**Cause.** Lag was measured only in bytes, and 8 MiB are minutes at a low write rate. The follower could not know its lag either: the leader
sent no heartbeats while it acknowledged any append, however old.

**Fix.** The leader omits heartbeats only for a follower that acknowledges every committed entry. A follower that takes over 1.5 s to reach
the commit index of a heartbeat refuses with `RECOVERING`, which ends its feeds, until it takes at most half of that.

**Tests.** `TestFollowerWithADelayedLogRefusesUntilItIsCurrent`.

**Cost.** Up to 20 heartbeats a second to a follower that is slower than the majority; not measured. A follower that is 1.5 s late serves no
writes.

**Limits and rejected attempts.** The delay of the heartbeats themselves is not measured. They are small and have their own connection.
Measuring the applied index was rejected, because an overload would then take every follower out of service at once.

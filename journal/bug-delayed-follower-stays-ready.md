# A follower whose link delay grew gradually stayed ready

Found by an independent tester, which was a model. Reproduction: `delayed-follower-stays-ready`.

**Symptom.** The delay of the peers' bytes to one follower grew by 0.4 s each second, up to 13 s. The follower stayed ready and served an old
feed to the watchers, so `CLEAN` ended on every replica.

**Cause.** Readiness depended on no round trip. The commit delay and the age of the leader's contact both started at the arrival of a
message, and the heartbeats were as late as the appends.

**Fix.** A follower puts its monotonic time in its Raft messages, and the leader echoes the last one. A follower whose newest echoed time is
over 1.5 s old refuses with `RECOVERING`, which ends its feeds, until that age is at most half of that. No two clocks are compared.

**Tests.** `TestFollowerWithAGrowingLinkDelayRefusesUntilItIsCurrent` fails without the fix.
`TestDistantFollowerStaysReadyAcrossALeaderChange` checks that a round trip of 300 ms costs no readiness.

**Cost.** Two fields in the peer protocol, which add up to 8 bytes to a Raft message. The effect on speed was not measured. A follower also
refuses if only its messages to the leader are late, although its feed is then current.

**Rejected alternative.** The leader could report how long ago the follower last caught up, but that report would be as late as the log.

# Client traffic on the links between replicas slows the challenge clock (open)

The project's own load tests found it: see [connections.md](connections.md) and [hostile-clients.md](hostile-clients.md). It has no reproduction
script.

**Symptom.** While uploads saturated the network, the clock ran at 56 to 87%. With hostile clients and too few processors, it ran at 53%. Claims
become final late, never early.

**Cause.** Raft messages wait behind the bytes of clients, or for a processor, and a tick that takes over 400 ms is not counted.

**Failed attempt.** A low priority for new claims, in an earlier release, did not help. A replica cannot refuse bytes that are already on its link.
Nothing else was attempted.

**Test.** `TestKnownIssueClientTrafficSlowsChallengeClock`, which is expected to fail. It simulates the shared link, but not the lack of processors.

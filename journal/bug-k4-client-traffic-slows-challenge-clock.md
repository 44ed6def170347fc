# Client traffic on the links between replicas slows the challenge clock (open)

The project's own load tests found it: see [connections.md](connections.md) and [hostile-clients.md](hostile-clients.md). It has no reproduction
script.

**Symptom.** While uploads saturated the network, the clock ran at 56 to 87%. With hostile clients and too few processors, it ran at 53%. Claims
become final late, never early.

**Cause.** Raft messages wait behind the bytes of clients, or for a processor, and a tick that misses its deadline is not counted.

**Attempts.** Three replicas on 4 cores shared a link of 200 Mbit/s with one host, in a network namespace. For 30 s, that host sent invalid claims of 200 KiB without `Expect`.
The table has the seconds that the clock lost, in one run each. The runs vary widely.

| Change | FIFO of 4 MB, 60 connections to each replica | FIFO of 8 MB, 150 connections |
|---|---|---|
| None | 0.4 | 30.2 |
| [A deadline that follows the steady latency](bug-k22-network-delay-stops-challenge-clock.md). Kept. | 6.6 | 2.6 |
| That, and a receive buffer of 16 KiB for client sockets. Not kept: it would slow every distant upload. | Not run | 2.6 |
| That deadline, and a traffic class for the peer ports, as docs/deployment.md advises | Not run | 0.3 |

With four such clusters on the same cores, the first column was 16.6 before and 9.4 after the kept change, and the second 30.8 and 28.8. With 300 connections
the clock stopped with and without it, and many linearizable reads failed. A low priority for new claims, in an earlier release, did not help either.

**Why it stays open.** A replica cannot refuse bytes that are already on its link. Once they interrupt commits, the quorum does not accept refutations, and P2 requires the clock to stop.

**Test.** `TestKnownIssueClientTrafficSlowsChallengeClock`, which is expected to fail. It simulates the shared link, but not the lack of processors.

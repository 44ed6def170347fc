# Unexplained stalls after a leader kill under load (not reproduced)

The project's own capacity runs found them, at 12,000 claims a second or more on 32 cores: see [apply-thread.md](apply-thread.md) and [rejoin.md](rejoin.md).

**Symptom.** A seal took 12 s, two runs took 100 and 240 s longer than others, and an idle follower once fell seconds behind.

**Attempt.** `bcr-harness` ran the standard mix for 40 s on the small chain, with five replicas and 39 watchers on four cores of a shared machine. The leader was killed
for 10 s. A monitor dumped the goroutines of each replica that was over 2 s behind. 1,500 claims a second is the original rate for each core.

| Offered each second | Sealed each second | Slowest seal | Longest write gap | Whole run |
|---|---|---|---|---|
| 1,500 | 1,498 | 0.70 s | 0.40 s | 69 s |
| 1,500 | 1,499 | 0.52 s | 0.28 s | 68 s |
| 2,000 | 1,997 | 0.84 s | 0.26 s | 69 s |
| 2,500 | 1,803 | 22.0 s | 1.08 s | 85 s |
| 3,500 | 2,707 | 14.2 s | 0.38 s | 83 s |

No run had a violation, or a delay outside its load. Only the restarted replica was ever over 2 s behind. In the two dumps that were read, it was copying bodies.

Both runs with slow seals were above capacity. The sweep throttle refused claims after 1.1 s of load, 14 s before the kill, and one also reported a stalled disk. Refused claims
then wait behind newer ones. That may explain the seal of 12 s, because three of those six runs sealed under 11,300 of 12,000 claims a second. It does not explain the longer runs
or the follower. Nothing was changed.

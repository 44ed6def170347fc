# One admission layer

Replicas, sources, index servers and attestors each had their own limits, built up one failure at a time
([admission.md](admission.md), [connections.md](connections.md)). An independent check then stopped the clock with 520 stalled
refutations on three replicas, and locked watchers out with held streams. Both had one cause: a share belonged to a connection, of
which a host has thousands, and nothing took capacity back from a client that kept reading.

## The pool

| Option | Outcome |
|---|---|
| A fixed limit for each host | Not built: it caps a lone proxy or generator. |
| A host may hold a multiple of the free capacity | Not built. Streams never end, so two hosts with 1,000 each would leave a third about 170. |
| Revocation alone | Not built. A request in its handler cannot be revoked, so a new host needs headroom. |
| Three thresholds, and revocation from the largest holder | Chosen, for bytes, concurrency, connections and HTTP/2 streams. |

With irrevocable requests, about 30 hosts fill a pool and stop the clock. With revocable ones it takes about 256. That costs time, never an answer.

A host at its connection limit now loses its oldest connection and not its new one, because a designated watcher on the same address can
authenticate only after it has connected. Handshakes precede that too, so a flood of them from its address still delays its new connections.

Lateness was tracked for each queued task. The listener's probe now waits for a refutation worker as a new host would.

The credential is a bearer token, because a signature over each request would cost a key recovery before admission. The client is given the
registry id: learning it from the server would let one registry obtain tokens for another.

Kept as they were, because each prevents a measured collapse: the queue of a host's large uploads and downloads, its heartbeats, and the
concurrency limit from queue delay.

| Lines without tests | Before | After |
|---|---|---|
| Admission, now with credentials, reserved capacity and feed bandwidth | 1,681, and about 70 in handlers | 1,622 |
| The second HTTP stack and speculative reads | 780 | 0 |

I expected the first row to halve. `BenchmarkAdmitClaim` takes 2.0 µs on one processor and 3.9 µs on eight, on a busy machine.

## Bursts of refutations

All runs below shared 32 cores with other work, at load averages of 70 to 130. Each is a single run.

I expected the losers' simulations to dominate. They were 14% of a replica's CPU in `refutation-bursts.json`; the rest is mostly HTTP. The first run
failed elsewhere: 187,000 attempts were unavailable or unknown, and 20 false claims became final, with no watcher and a window of 5 s. The
Go client opened a connection for each waiting call, in a process limited to 20,000 descriptors. With at most 2,048 connections to a replica, and the shared
outcome, every attempt was answered. The two changes were measured only together.

## All hostile clients at once

The full runs are in [hostile-clients.md](hostile-clients.md).

The first run of `hostile-all.json` did not finish. Each of 10,000 streams asked for every new filter of 54 KB, about 30 GB/s, and nothing bounded
that. Anonymous feeds now share 128 MiB/s for each processor, round-robin between hosts. A lower rate would starve the 300 watchers of `filters-large.json`.

The second did not finish either: the replicas used 1.4 of their 4 cores, and the generator spent half of its time buffering those streams in its HTTP/2
client. It now discards raw frames.

A third, at a load average of 141, left the generator 1.7 cores and did not finish. A smaller variant did: 3 replicas, 100 claims/s, 10 refuters, 8 s,
and every hostile client. It had no violation, and every answered verdict on a clean wallet was `CLEAN`.

| Processors for each process | Feed cost | Clock rate | Slowest detection, s |
|---|---|---|---|
| 1 | Bytes of large messages | 50%, 49% | 1.73, 1.76 |
| 1 | Also 64 KiB for each message (chosen) | 88% | 0.78 |
| 2 | Bytes of large messages | 98.7% | 0.34 |
| 2 | Also 64 KiB for each message | 98.7% | 0.41 |

My first test of held streams passed on v0.2.0, because it used few connections, which that release limited. Ten streams a connection reproduce the failure.

## Tests on injected time

Whole replicas run in a `testing/synctest` bubble, on `memnet` and Pebble's `MemFS`. A goroutine that waits for a mutex stops the bubble's time, which
hung the shutdown's wait for handlers, and an HTTP/2 client behind a small socket buffer. Tests that pause a process stay on real time, with disks in memory.

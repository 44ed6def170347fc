# Batching and CPU in replication

All runs shared a 32-core machine with other work (load average 50 to 180), so CPU figures are more reliable than
latencies.

## Pacing

`BenchmarkOpenLoop` offers 10,000 writes of 1 KiB and 10,000 linearizable reads a second to five replicas with TLS and
fsync. Its profile showed system calls and scheduling, not work per command: batching only while the previous batch was
unanswered made batches tiny on a fast network. Forwards are now at least 2 ms apart, appends 3 ms and read rounds 1 ms.
The first request after a pause is not delayed, and neither is a refutation.

| Three alternating runs | Cores per replica | Write p50, ms | Write p99, ms |
|---|---|---|---|
| Unpaced | 0.91, 1.13, 0.95 | 12.0, 5.0, 6.3 | 74, 42, 50 |
| Paced | 0.81, 0.90, 0.69 | 8.2, 7.1, 6.5 | 59, 31, 28 |

Repeated empty appends were suppressed afterwards; that gain was not measured by itself. In whole replicas at 4,000
claims a second, the event loop then took 4.4% of the CPU, log writes 1.8% and decoding messages 1.3%, against 13.8% for
`Apply`. Removing the remaining copies of each command was not worth its complexity.

## How much may precede a refutation

The leader appends up to 4 MiB ahead of its applied index, which a round trip of 80 ms needs. When `Apply` is the
bottleneck, all of that is committed work in front of the next refutation. A second limit now stops appends at 512 KiB
of committed, unapplied log. Measured with a temporary test: 8,000 closed-loop writers, and an `Apply` that sleeps 50 µs
for each command.

| Three alternating runs | Commands a second | Refutation p50, ms | Refutation maximum, ms |
|---|---|---|---|
| 4 MiB only | 17,263, 17,160, 16,465 | 119, 145, 141 | 355, 350, 355 |
| Both limits (chosen) | 15,467, 15,446, 15,505 | 52, 39, 37 | 315, 360, 263 |

It costs 9% of saturated throughput, because `Apply` idles while the next batch commits. The maximum barely moved, and
its cause was not isolated.

A limit in bytes misses ticks, which are tiny but finalize up to 512 claims each. During a mass expiry on a busy machine
they were appended every 10 ms, faster than they applied, and refutations waited up to 1.9 s. An early tick is now
proposed only while no committed tick is waiting for `Apply`.

## An idle replica

The guess was that a 10 ms timer costs nothing. With almost no load, followers used 0.13 cores and the leader 0.21, most
of it in the scheduler and in system calls: a wakeup is expensive on this virtual machine.

| Change | Followers | Leader | Load |
|---|---|---|---|
| None | 0.13 to 0.14 | 0.21 | harness, 0.6 claims a second |
| Timer at 50 ms while no timeout is near, and pings every 250 ms (kept) | 0.09 to 0.10 | 0.16 | the same |
| The same build | 0.07 | 0.10 | idle `bcr dev` |
| Without the transport's keepalives (experiment only) | 0.06 | 0.10 | idle `bcr dev` |
| Heartbeats every 100 ms instead of 50 (rejected: no gain, less margin) | 0.07 to 0.08 | 0.11 | idle `bcr dev` |

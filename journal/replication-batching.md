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

A second round counted messages. A follower exchanged 9.7 for each tick and now 4: ticks replace heartbeats and pings, and the
announcement of a commit is not acknowledged. The harness's own 50 clock reads a second cost ten messages each, and now four by a
term poll. The runs are `daily-load.json` on the `small` chain, unpinned, side by side on a busy machine. There the first build
costs 1.3 to 1.8 times the 0.08 and 0.14 cores that it does on a quiet one.

| Change | Followers | Leader | Beside it, without the change |
|---|---|---|---|
| Fewer messages for each tick, and aligned keepalives | 0.117 | 0.192 | 0.143, 0.237 |
| Term polls for sparse reads | 0.108 | 0.144 | 0.117, 0.192 |
| Both, and a slower idle sweep feed (the result), two runs | 0.084; 0.104 | 0.111; 0.137 | 0.112, 0.179; 0.143, 0.225 |
| Timer at 100 ms (rejected) | 0.083 | 0.108 | 0.084, 0.111 |
| Keepalives in one direction only (rejected) | 0.101 | 0.142 | 0.104, 0.137 |
| Timer slack of 0.5 ms, set before the process starts (experiment only) | 0.072 | 0.103 | 0.084, 0.111 |
| `GOMAXPROCS=1` (experiment only) | 0.064 | 0.089 | 0.084, 0.111 |
| One clock read a second (experiment only) | 0.075 | 0.099 | 0.104, 0.137 |

By `perf`, what remains is the Go scheduler (25%), its `sysmon` thread (22%, invisible to pprof), peer connections (23%), HTTP (12%),
the event loop (6%), and log writes and `Apply` (5%).

## Reusing log segments

A log write under bulk load once took 445 ms. The suspect, not confirmed, was the deletion of segments inside the write, on a file
system mounted with `discard`. Obsolete segments are now overwritten, which also makes each fsync cheaper. Reuse begins after the
first compaction, at 128 MiB of log.

| Write and fdatasync of 30 kB, three interleaved runs | Mean, ms | CPU, µs |
|---|---|---|
| Append | 0.65, 1.18, 0.86 | 191, 241, 173 |
| After `fallocate` | 0.70, 1.17, 0.78 | 174, 221, 159 |
| Overwrite (chosen) | 0.42, 0.75, 0.47 | 102, 146, 100 |

## Other changes at full load

| `BenchmarkOpenLoop` at 10,000 a second, three alternating runs | Cores per replica | Write p50, ms | Read p50, ms |
|---|---|---|---|
| Before | 0.94, 0.97, 1.10 | 5.5 to 7.3 | 2.0 to 2.7 |
| Fewer acknowledgements, and read batches that stay open until they are sent (kept) | 0.68, 0.87, 0.93 | 4.9 to 6.9 | 1.9 to 2.5 |
| The same, with forwards 4 ms and appends 6 ms apart | 0.73, 0.82, 0.88 | 8.8 to 10.4 | 2.4 to 2.9 |
| The same, and read rounds 3 ms apart | 0.61, 0.66, 0.76 | 8.6 to 9.6 | 4.8 to 5.0 |

The open batches alone took `BenchmarkReadBarrier` from 16.4, 9.6 and 8.1 µs a read to 9.3, 7.9 and 6.8 µs.

Applying before the local fsync removes one wait from a refutation. Its gain by itself is unknown: in one pair of bulk runs the
median was 30 ms without and 29 ms with it, and the p99 96 and 169 ms, with a much busier disk in the second.

Copies of commands while encoding and decoding are about 2% of a replica's CPU, and were left.

An execution trace of a saturated replica showed peer writers waiting in Go's run queues behind the hundreds of callers that one
`Apply` wakes. Two remedies were tried with a temporary benchmark: 600 closed-loop callers that saturate four threads.

| Option | Refutation p50, ms | p99, ms | Decision |
|---|---|---|---|
| None | 19 to 24 | 41 to 63 | |
| Wake callers after `Flush` | 20 to 23 | 48 to 58 | No gain |
| Wake them four at a time, from a goroutine that yields | 15 to 17 | 34 to 42 | Rejected: 2% less throughput, and that goroutine could starve under open-loop overload |

## One copy of an append

In the whole book, encoding messages was 9.2 of the 45 GB that a leader allocated, and 1.3 of its event loop's 2.0 s in a profile. Each append was copied into a Raft message, again into its envelope, and twice more by the receiver.
The envelope now precedes those bytes in the frame, and the receiver shares the frame's memory. The bytes on the wire are the same.

| `BenchmarkOpenLoop/rate=30000`, three alternating runs on 4 shared cores | Before | After |
|---|---|---|
| kB allocated for a command of 1 KiB, by five replicas | 31.3 | 22.6 |
| Cores for a replica | 0.50, 0.45, 0.51 | 0.43, 0.46, 0.43 |

Sharing one encoding of the entries between the followers would save three more of the leader's copies. It needs a new field, and was not built.

# Measuring capacity

The target is 10,000 claims a second. The result is 8,500 with sweep threshold 0 and 9,000 with threshold 2. All runs
were on a 32-core machine that ran nothing else, unless marked.

## Trials

`workloads/capacity.json`, 60 s with one leader kill, alternating between the commits. Each row is one run, and none had a
violation. The two thresholds differ by one step of the search, which is within the noise.

| Commit | Threshold | Offered | Sealed | Seal p99 | Slowest refutation | Replica cores | Watcher cores | Passed |
|---|---|---|---|---|---|---|---|---|
| v0.1.0 | 0 | 5,000 | 5,000 | 90 ms | 188 ms | 12.0 | 5.8 | yes |
| v0.1.0 | 0 | 5,500 | 5,498 | 80 ms | 128 ms | 12.4 | 6.1 | yes |
| v0.1.0 | 0 | 6,000 | 4,941 | 14,496 ms | 3,340 ms | 16.0 | 9.4 | no |
| 1b6b7af | 0 | 8,000 | 7,992 | 311 ms | 388 ms | 15.5 | 8.0 | yes |
| 1b6b7af | 0 | 8,500 | 8,496 | 363 ms | 411 ms | 15.4 | 8.1 | yes |
| 1b6b7af | 0 | 9,000 | 8,324 | 5,250 ms | 2,751 ms | 17.0 | 9.4 | no |
| 1b6b7af | 2 | 8,000 | 7,996 | 244 ms | 269 ms | 15.3 | 8.4 | yes |
| 1b6b7af | 2 | 9,000 | 8,990 | 723 ms | 773 ms | 16.2 | 8.9 | yes |
| 1b6b7af | 2 | 9,500 | 9,176 | 2,064 ms | 2,549 ms | 16.7 | 9.5 | no |

The failure of v0.1.0 is weak evidence: its virtual CPUs waited 107 s for the host in that round, against under 4 s in the
others. Without a leader kill it saturated at 6,434 to 7,126 claims/s, with the older generator. So its capacity lies
between 5,500 and about 7,000.

## Roofline

From the design's unit costs, with 152 members in the mean claim:

| Resource | Cost of a claim | Limit | Measured at 8,500 |
|---|---|---|---|
| Replicas, 16 cores after the kill | 220 µs to verify and compress, 60 µs for the signature, 100 µs for two RPCs | 42,000/s | 1,810 µs |
| The other 12 cores | 600 µs for 300 checks, 100 µs for two RPCs | 17,000/s | 1,230 µs |
| One disk of 0.6 to 1.2 GB/s | 28 kB of bodies on 5 replicas | 21,000 to 43,000/s | not measured |
| Loopback | an estimated 60 kB submitted and 22 kB replicated | no link limit; its copies count as CPU | not measured |

The first row leaves out what all five replicas repeat: the log, apply, body writes, TLS and the feeds. Empty claims with 3
watchers and no verdict reads already cost 770 µs (15.3 cores at 20,000/s). At 9,000/s both groups are nearly full: the
replicas use 16.2 cores, and watchers, generator and source 11.3 of 12.

A watcher's check costs 3.2 µs in all. In a profile at 2,000 claims/s on the small chain, on a busy machine, counting was
23% of a watcher process, the feed 22% and disputes 22%; no single part is the limit.

## Tried without enough gain

| Change | Without | With |
|---|---|---|
| Heap ballast in watcher hosts (56ef14f, removed); 2,000 claims/s, busy machine | 2.58, 2.61, 2.51 cores | 2.27, 2.43, 2.31 cores, and 1.1 GB more memory |
| Four more Go threads than cores in a replica (49cf05c, removed); detection p99 at 7,000/s | 483, 86, 95 ms | 152, 139, 114 ms |
| The same; refutation p99 under bulk load | 93, 148, 220 ms | 149, 420, 125 ms |

The runs with 483 ms and 420 ms were in rounds with host contention.

## Unexplained

The p99 of a refutation under bulk load is 45 to 52 ms in runs of 8 s and 93 ms or more in runs of 20 s, with the replicas
at about 3 of their 4 cores. Five replicas then write an estimated 0.9 GB/s of bodies to the disk that also syncs their logs.
That is the suspected cause, but it was not profiled. Single verdict reads (86,600/s against etcd's 111,200 gets) were not
profiled either.

# The apply thread, and capacity on separate machines

## Problem

With flow control, claim files, wallet records and gateways built, five replicas of 8 cores still settled under 14,000 claims a second, and four
gateways did not raise that. The replicas' processes used only 4.5 cores each. Seals waited 250 ms in the leader's queue, because the apply worker
of most replicas was busy for 70 to 94% of the time. It took 46 µs of wall time for a claim, of which 25 to 35 µs was CPU time. The benchmark of the
same code takes 15 to 19 µs on one machine.

## Method

Five replicas of 8 cores start from 6M claims. Other machines run the source with two keepers, 300 watchers, the gateways and two or three generators of
`workloads/capacity-running.json`, for 60 s. With a kill, the leader stops at 30 s and starts again at 40 s. The rates are sums over the generators, and each
latency is that of the worst one. The machines are virtual and shared: their tunnels take about 1.7 cores, and equal work takes up to twice as long
on one as on another. *Steal* is the processor time that their hosts withheld from the five replicas together.

## What was tried

| Step | Without gateways, with a kill | Four gateways, no kill |
|---|---|---|
| 62e71fd, built without cgo by mistake; one replica lost 2.6 cores to steal | 8,300 settled | |
| With cgo, a block cache of 2 GiB and a later throttle | 12,600 | 13,700; about 18,000 while the generators kept up |
| 7708f41: appends without a lock, a heap ballast, batched verdicts, watermarks before seals | about 12,000 sealed | 18,200 sealed |
| db1361c: grouping in ticks, at 1 in 64, and a claim index without a lock | 13,500 | 21,700 |

The changes of one row were measured together. These are their shares in the profiles and execution traces:

| Change | Before | After |
|---|---|---|
| An append took the lock that readers of the ring buffer hold. It now reserves an eighth of the buffer at a time. | 203 ms of each second of the apply thread | None in the trace |
| Each claim took the lock of the index's Go map. The table now has a fixed size and atomic slots. | 31 to 154 ms a second, and 5.6% of its CPU time | Not traced |
| Grouping read cold wallets one at a time. A tick now reads them with four goroutines. | 17% of its CPU time | Not profiled |
| Entries were copied when decoded. | 7% | 1.5% |
| Collections: the block cache is outside the Go heap, so the live heap is small. A ballast of 512 MiB spaces them. Each multiplexed verdict also had a goroutine, whose stack they scanned. | 13% of the process | 1.4% |
| Watermarks queued behind seals, so the throttle took its own queue for slow watchers. | `ReportSweep` took 210 to 470 ms | 40 to 180 ms |

A higher `GOGC` was rejected without a run, because it multiplies a heap that hostile clients have grown.

Two more changes were built and dropped: decoding entries on a second goroutine, and a block cache of 2 GiB. Two runs gave each replica opposite
settings. Together they changed the apply time by about 3%, which is within the noise.

## Runs

[Performance](../docs/performance.md) has the runs with a kill. Without one, 14,089 settled without gateways, and four gateways at 16,000 offered gave a seal p99 of
0.18 s and a verdict p99 of 82 ms. These runs alternated with v0.3.0, at 15,000 offered and without gateways:

| Commit | Steal | Settled | Seal p99 | Verdict p99 | Slowest refutation | Finalization delay p99 |
|---|---|---|---|---|---|---|
| v0.3.0 | Low | 9,168 | 33 s | 2.2 s | 0.65 s | 10 s |
| 9b968c0 | Low | 13,527 | 20 s | 0.98 s | 0.82 s | 1.4 s |
| v0.3.0 | About 7 cores | 5,991 | 40 s | 7.1 s | 0.76 s | 5.7 s |
| bf72d5d | About 7 cores | 7,322 | 47 s | 2.3 s | 0.79 s | 8.5 s |

The results of a third pair, of a run at twice the capacity and of an hour on these machines were lost. So no row has three runs, and the recovery after overload is not measured.

## One machine

Alternating runs on 32 quiet cores, in claims a second. v0.3.0 reports only seals.

| Workload | v0.3.0 | New code |
|---|---|---|
| `capacity`, 24,000 offered, at d5b11a6 | 11,097; 12,545; 11,769 | 15,404; 15,422; 15,617 |
| `capacity`, 12,000 offered | 11,232; 11,993; 10,646 | 11,710; 11,969; 10,955 |
| `end-to-end`, an earlier comparison | 4,773; 5,454; 5,631 | 5,938; 6,254; 7,259 |
| `end-to-end`, at cacd48e; the third run did not finish in its time limit | 5,506; 6,707; 6,534 | 6,995; 6,709 |

At 24,000 the generator sent only about 16,000 a second, so these runs show saturation, and not twice the capacity. Both versions had a seal of
nearly 12 s in the third pair at 12,000, which was not explained. Two of the three new runs also took 100 and 240 s longer in all than the old ones, at a point that was not recorded.
One more run at 24,000, on another machine of the same size, had no such delay, but reached only 12,760 a second, with a slowest seal of 42 s.

`end-to-end` cannot reach 1.5 times by work on the replicas. A claim costs 1,300 µs in the source, 1,200 in the replicas, 770 in the watchers and 440 in the generator.

## The hour

`hour.json` at 580e597, with each replica in a cgroup of 2.5 GiB. All 7.2M claims settled without a failed attempt or an election. The p99 of verdicts for each 3 minutes, in ms:

9.2, 11.0, 13.8, 13.1, 11.6, 16.0, 11.0, 16.5, 13.1, 19.0, 14.4, 20.9, 24.4, 21.3, 28.7, 31.1, 27.8, 22.5, 25.5, 21.1

A replica's disk reads rose to 8 MB/s, and its CPU use from 0.93 to 1.09 cores. The largest one's anonymous memory was 1,103 MiB after 5 minutes, 1,434 after 30 and 1,510 at the end.

The history had no violation of P1 to P6, the sweep or the verdicts, but the run failed. One replica's decision feed was disconnected over 2 minutes into the final read, when the harness no longer
resumes. A replica disconnects a reader that stalls for 5 s. The likely stall is the harness's growing its 3 GB slice of decisions, which takes 3 s on an idle machine; that is not proven.
After a restart under the same limits, each replica sent all 14.4M decisions in 190 s on one stream, and the five digests were equal. The slice now has a margin. The hour was not repeated.

## What remains

The apply thread's profile is flat and bound by memory latency: the memtable's skip list 13%, ticks 11%, refutations 11%, decoding 9%, the claim files 9%
and matches 5%. 30,000 a second leaves 33 µs for a claim. One replica of the five took 22 µs, and the others 31 to 40 µs. A majority sets the rate, and the
leader's own rate sets its window.

Verdicts are the largest other cost, at 27% of a replica: 150 to 240 µs each, of which 40% is the first seek into Pebble. The generators ask for verdicts at the
offered rate even while seals are refused. So at 30,000 offered, the loss of one replica lowers the seals from 23,000 to 14,000 a second.
A [table in memory](wallet-record.md#on-disk-or-in-memory) reads three times as fast, and was rejected for its unbounded memory.

Not built: bodies to a majority only, whose prototype gained no more than the noise, and a commit that overlaps the next batch, which every read in apply would have to see through.

Above capacity, a refused claim waits behind newer ones, so the seal p99 reaches 20 to 45 s while the rate holds.

## Wrong guesses and failed runs

- The throttle and the cold start were blamed first. They cost the first 4 s, and the queue remained without them.
- In two runs the script deleted the replicas' data while generators were still reading the decision feed. Their checkers reported the missing decisions as
  violations, so those runs count as unchecked. They are the 18,200 and one generator of the 21,700 above.
- A first hour on replicas of one core was abandoned. 300 watchers and 1,000 claims a second saturated them: they sealed 130 a second, and reached term 87 in six minutes.

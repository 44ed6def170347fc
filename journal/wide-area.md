# Throughput across sites

## Problem

In three sites 80 ms apart, five replicas sealed 1,470 claims/s of the standard mix, and 1,406 of 3,000 offered, with
most cores idle. The suspects were the windows of body replication, of the transport and of Raft.

## The peers are not the limit

With the harness's `delay` fault, 6,000 claims/s for 10 s were all sealed without an error: p50 177 ms, which is two round
trips, and p99 284 ms. An earlier run at 4,000/s collapsed, but its replicas reported a stalled disk, which other work shared.

That fault has no TCP windows and does not delay clients. So the harness also ran in a private network namespace, with all
TCP routed through a scratch program on a TUN device (MTU 60,000, BBR). It put every peer, and three of the five replicas'
client ports, 80 ms away. Each row is one run of 14 s with a leader kill, on tmpfs and a busy machine.

| Code | Generator's link | Offered | Sealed a second | Seal p50, p99 |
|---|---|---|---|---|
| 372bcbc | 300 MB/s | 3,000 | 2,797 | 251, 1,456 ms |
| After 2cb3504 | 300 MB/s | 3,000 | 2,663 | 252, 1,577 ms |
| The same | 150 MB/s | 3,500 (210 MB/s) | 2,036 | 371, 7,017 ms |
| The same | unlimited | 9,000 | 7,047, and 9,000 before the kill | 976, 2,787 ms |
| After 0b4a846, with 1 GiB of upload memory | unlimited | 9,000 | 6,886, and 9,000 before the kill | 2,057, 3,425 ms |

The rates divide by the time until the last seal, so the short runs understate them. The collapse at 3,000/s did not
reproduce with a link that carries the load. Its symptoms, timeouts and seconds of latency, appear when the generator's link is
below the 60 kB of each claim. Both original figures are about 85 MB/s, so that link is the likely cause.

Six generators in place of one, two in each site, confirmed it on separate machines: five and seven replicas each sealed all of
6,000 claims/s through a leader kill.

## What limits higher rates

A large upload holds admission memory while it arrives, and on a connection that has sent little it starts with a small
window. In the runs above the largest took 3 to 4 s. More upload memory reduced the refusals from 132,357 to 47,826, but
the busy machine then lacked the CPU to clear the backlog after the kill.

Growing the receive buffer on admission, by setting `SO_RCVLOWAT`, was tried on plain sockets. Seconds for 4 MiB after 25
small requests, on 10 connections:

| MTU | Default | With a grown buffer |
|---|---|---|
| 1,500 | 0.36 to 0.71 | 0.36 to 0.70 |
| 9,000 | 0.40 to 0.79 | 0.39 to 0.61 |
| 60,000 | 0.31 to 1.73 | 0.31 to 0.46 |

It gains nothing at the MTU of a wide-area network, where slow start is the limit, so it was not built. Clients should
submit large claims to a replica in their own site: the body that then crosses is a sixteenth of the request.

## Three zones on the path with packs

Five processes and the generator shared four cores of a machine whose load average was 75 to 200, so the processors were the limit, and runs differ widely. `smoke` ran alternately with `three-zones`, for 12 to 15 s.

| Offered a second | One zone | Three zones |
|---|---|---|
| 4,000: sealed a second | 2,554, 2,175, 2,768 | 2,356, 1,943, 1,905 |
| 4,000: clock rate | 98%, 88%, 98% | 76%, 76%, 87% |
| 1,700, about 70% of that: seal p99, ms | Not measured | 2,263, 1,191, 618 |
| 1,000: seal p50; p99, ms | 52; 159 and 53; 169 | 218; 392 and 204; 381 |

That is 92%, 89% and 69% of one zone, against a target of 90%, and one run of three met the p99 of 1 s. No run had an election, a violation or a `RECOVERING` refusal. These runs cannot separate the delay from the other work
on the machine, and say nothing about 11,000 claims a second. The clock's lower rate under overload was not examined.

`wide-area` at 500 a second had a seal p50 of 250 ms and a p99 of 527 ms, in one run.

The report's "time with CLEAN" falls to 35% in three zones, with a longest gap of 446 ms. It counts every gap of 250 ms between two answers, which a read of two round trips probably reaches by itself.

## On a quiet machine

Five replicas of 3 cores ran `smoke` and `three-zones` in turn, on 32 cores, at 82cd6bb5. Each load lasted 8 s. No run had a violation, an election or a `RECOVERING` refusal.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| One zone, 6,144 borrowers: sealed a second | 17,108 | 20,459 | 21,112 |
| Three zones, the same borrowers | 15,861 | 15,393 | 15,756 |
| Three zones, at 70% of the first row: seal p50; p99, ms | 186; 395 | 207; 511 | 211; 523 |
| The clock in that run, % | 97.0 | 97.1 | 97.0 |

So the p99 of 1 s holds, at up to 14,800 claims a second. The second row is 93, 75 and 75%, and I first blamed the replicas' slots. But it is the generator's limit: a borrower waits 205 ms for a seal and 185 ms for a verdict, and 6,144 of them make 15,750 a second.

With 10,000 borrowers, the most that the harness has, three zones sealed 17,852 a second, with the clock at 94.6%. That is **85% of the 21,112, against a target of 90**, although from another build and machine. The median seal took 318 ms, and the replica that I watched used 2.4 of its 3 cores.
Here the slots are the limit: a replica has 1,024 claims in progress, whatever its distance. While the host withheld a quarter of the time, and with the [first variant of the yield](overload.md#where-a-verdict-waits), three zones sealed 9,148 a second with those slots
and 12,541 with twice as many, beside 13,006 and 14,857 in one zone. Each is one run.

`--upload-memory-bytes` doubles them. The default stays, because fewer slots served an overloaded replica better, and a limit that follows the round trip was not built.

## Releasing slots during the commit

A slot bounds processor time, but a claim holds it through its commit too. In d753f205 a batch of verified claims releases three quarters of its slots before the commit.
The other quarter bounds the claims that wait for a stalled log, and a single claim, which is charged 128 KiB, keeps its slot. Releasing all was not built: memory would then refuse claims in no order.

It ran alternately with its parent on 32 cores. `three-zones` and `smoke` had `--cores-per-replica 3 --borrowers 10000 --rate 28000 --duration 8s`.
The [surge](overload.md#three-times-the-capacity-on-a-quiet-machine) offered 32,700 claims a second for 7 s to three replicas of 2 cores. These are all runs, and none had a violation or an election.

| | 75b89b83 | d753f205 |
|---|---|---|
| One zone: sealed a second | 20,306; 20,777; 21,826 | 21,428; 20,037; 22,217 |
| Three zones: sealed a second | 15,570; 18,803; 19,550 | 19,611; 18,098; 20,107 |
| Their ratio, % (target 90) | **76.7**; 90.5; **89.6** | 91.5; 90.3; 90.5 |
| Three zones: clock, % | 95.7; 97.4; 95.6 | **94.9**; 96.3; 96.2 |
| Three zones: slowest seal, s | 1.5; 1.1; 1.7 | 3.3; 3.4; 4.1 |
| Surge: sent a second | 32,117; 32,685; 32,698 | 27,389; 27,728; 26,770 |
| Surge: sealed a second | 9,639; 10,009; 11,999 | 10,430; 10,851; 10,232 |
| Surge: seal p50, s | 0.75; 0.72; 0.66 | 1.39; 1.20; 1.31 |
| Surge: verdict p99, ms | 120; 130; 116 | 138; 142; 133 |
| Surge: recovery, s | 1.2; 1.0; 1.0 | 2.7; 2.2; 2.9 |
| Seconds that the virtual CPUs waited for the host | 4.9; 4.0; 0.5 | 1.0; 9.6; 0.8 |

**Not adopted**, and kept in the history. It reaches 90% in every run, but its median ratio is only one point above its parent's. I did not find the cause of the parent's 77%.
It more than doubles the slowest seal in three zones and the recovery from a surge. In the surge the generator also fell behind, so the two did not get the same load. It has no test of its own.

So I overrated the slots. The earlier 85% compared two builds and machines. Within one run the unchanged code has about 90% in two runs of three, and 94 and 93% after the first quarter of those runs' seals.

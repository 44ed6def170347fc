# Measuring the main job

## Problem

`capacity.json` built its proofs beforehand, started on an empty registry, and used the generator's own HTTP client. It gave about
9,000 claims/s for v0.2.0. With proving, that release carries 1,270.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The client | One public client. An interceptor records each attempt and ends the call at `retry_timeout`; `WithFirstReplica` spreads the calls. | One client for each replica: each stays where it failed over to, so a partitioned or rejoined replica would get no writes. |
| The end-to-end figure | 512 closed-loop borrowers on unpinned processes: one run of 90 s | A search over rates needs several runs. Pinning 20 cores to replicas that use 5 would measure only the prover. |
| False claims there | The source proves the scope, and a claim that was cut beforehand is sent. | Leaving them out, which would leave out refutations |
| Aging | Commands applied to one state machine, whose tables are hard-linked into each replica: 170 s on a busy machine, 5.6 GB | Sending the claims: 10 min at 10,000/s, and an estimated 22 GB of bodies on each replica |
| Verdicts on aged wallets | The retained claims are on the run's wallets, but in ranges and filters that change no expected verdict. | Other wallets would hide the cost of a long history. Reading 12M decisions from five replicas would take longer than the run. |

The public client costs the generator more: it takes 3.4 cores at 9,600 claims/s.

## Results

32 cores of an AMD EPYC. Three alternating runs of `end-to-end.json`. 3c712b5 is v0.2.0 with this workload, without keepers.

| Commit | Claims/s | Source CPU for a claim | Replicas' CPU for a claim | Upload for a member |
|---|---|---|---|---|
| 3c712b5 | 1,287, 1,270, 1,224 | 14,300 to 14,800 µs | 3,900 to 4,050 µs | 350 bytes |
| c073f6f | 4,783, 5,110, 5,105 | 1,430 to 1,510 µs | 2,170 to 2,350 µs | 210 bytes |

One closed-loop run of `capacity.json` at c073f6f sealed 9,629 claims/s. Watchers and the generator used 11 of their 12 cores, and
the replicas 15 of their 20.

The first aged run showed the scrub using 0.4 cores of each replica, because it counted a scan of 4,096 claim records as one read.

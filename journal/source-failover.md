# One client for several sources

## Problem

At 4bd7c43, killing the first of two sources ended every `CLEAN`, because `bcr index serve` used only the first URL. So did `claim submit`, `refute` and
`policy check`. The keeper, the watcher and the header table each had their own failover. The watcher waited 5 s for a silent source, and neither it
nor the keeper returned to a source that had recovered.

## Design

`client.CallSources` (75813a4) starts the next source when a call fails, or after 250 ms plus 2 ms for each block that the call reads. The caller verifies
the answer inside the call, so a wrong answer is a failure. A source that loses to a later one is asked last for 1 s, which doubles up to 16 s.

| State of the first two of three sources | First call, on injected time | Next call |
|---|---|---|
| Dead, behind or wrong | 0 ms | 0 ms |
| Silent | 500 ms | 0 ms |

- **Failed calls are repeated while another is outstanding.** With plain hedging, a silent source hides one that was a moment behind until the whole call times out.
- **An index polls every source for checkpoints**, the first every 20 ms and the others every 200 ms. A source that is behind looks like a quiet chain, so no error would cause a failover.
- **A source asks an attestor that is behind again every 25 ms.** It used to wait 2 s for the silent ones, settle for a lower height and then pause for 500 ms.
- Background health probes were rejected without being built. Commands live for less than a probe interval, and a probe does not show that the answers are right.

## Wrong guess

One demotion time for every failure sent a watcher back to a source that withheld proofs after 1 s. A wrong answer now costs the full 16 s at once (b02822f).

## What is written once

Endpoint selection was counted six times in Go. Reading them again gave:

| Code | Decision |
|---|---|
| The client's loop for sources, and `parallel.CallHedged` for headers, builds and membership changes | Merged into `parallel.Hedge`. The callers of the second now start the next call after any failure, and not only that of the latest. |
| Gateways; a shard's calls of other shards | They already used the replicas' and the sources' code. |
| The failover between replicas | Kept. A write must not overlap with its repetition, so it probes a silent replica instead of hedging, and it tracks whether an attempt may have been applied. |
| The order of replicas, and that of sources | Kept apart. Replicas are equals, and one is avoided for a fixed 2 s. Sources are a ranking of trust, with a demotion that doubles. One type would be a switch between the two. |
| A gateway's choice of a replica | Kept. It uses the peer transport, learns readiness and the leader from its polls, and shares only the rule for a slow replica (`outlier`) with the client. |
| A watcher's indexes, and a certificate's signers | They select nothing: all indexes are asked, and a majority of the signers. |

### One rank

Packs and the signers' hedging then added two more rules, which made five. I had been wrong to look for one type that *owns* the endpoints: that would be a switch between their policies. What repeated was smaller.
Each rule compared the same things in the same order, and three stored the end of a demotion, in three ways. `internal/base/endpoint` now has that order and that record, and each caller states only its rank:

| Caller | Failure | Penalty | Load | Ties |
|---|---|---|---|---|
| A client's replica | Demoted or not, for 2 s, with one probe in each period | Slow | Attempts | From the current replica on |
| A source | The rest of a demotion that doubles from 1 to 16 s | | Only between the replicas of a shard, before the sort | The user's order |
| A gateway's replica | Attempts of this batch | Slow, then the leader | Candidates | Any |
| A pack's peer | The rest of 60 s, on the core's own clock | | Calls | The oldest last call |
| A signer | Demoted or not, for 10 s | Not this replica | | Random |

It saves no lines: the package has 71, and the callers kept their size. No failover test changed. A watcher also rotated its URLs by its payee, which did nothing, because the client then starts at a random one.

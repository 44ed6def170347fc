# One record for each wallet

## Problem

v0.3.0 merged a wallet's claims in a cache ([bounded-verdicts.md](bounded-verdicts.md)). An independent check found three faults in that design.

- At 6M claims, 21% of the verdicts still rescanned their wallet. The first verdicts after a restart had a p99 of 2.9 s, and one beside 250,000
  claims took up to 1.1 s.
- The cache ignored partial claims past a limit, which a third party could fill, so a borrower's later claims did not count.
- Streams encoded P6 a second time, as the conditions under which a cached verdict changes.

## Options

| Option | Outcome |
|---|---|
| A table of every wallet's spans in memory (6528c17) | Measured below. It reads fastest, but a third party can grow it, and each start loads it. |
| Merge a wallet's coverage in apply | Not built: it needs a read at each seal and finalization, and merges nothing if bonds, windows or filters differ. |
| An index for each term | Not built. It has no worst case, but multiplies the writes of a claim by its terms. |
| A tree of bounds over the spans in seal order, in Pebble | Chosen. A seal is one blind write, finalization writes nothing, and no claim is ever left out. |

A verdict is a best-first search of that tree for each of four selections of claims. `decideOutcome` turns their ends into the verdict, and `CLEAN` is one
explicit case of it. [verdict-monitoring.md](verdict-monitoring.md) describes streams.

All figures come from a 32-core virtual machine that other work shared, at a load average of 20 to 380, so they are indicative.

## On disk or in memory

`go test ./internal/registry -run '^$' -bench SealAndFinalize -benchtime 300000x -retained 6000000`, three runs with the variants side by side. The state has 6 GB
and the block cache 384 MiB, but the operating system's cache held the files. A state larger than the machine's memory was not measured. Times are thread CPU.

| Variant | Apply, µs a claim | Wallet reads, µs a verdict | Peak resident memory |
|---|---|---|---|
| v0.3.0's spans, with hot wallets assumed cached | 30 to 36 | 80 to 108 | 530 MiB |
| Those spans and the table in memory | 28 to 38 | 19 to 27 | 1,890 MiB |
| The record, with [claim files](claim-files.md) | 24 to 28 | 66 to 79 | 515 MiB |

The table reads about three times as fast. The record won on bounded memory and on its restart, not on speed. Two later runs of the record on a quieter machine,
which grouped half as often, took 15 and 16 µs for apply and 50 µs for the reads. Apply's gain over v0.3.0 includes that of the claim files.

On separate machines, the first seek into a wallet is 40% of a verdict, spread over Pebble's levels. Nothing short of the table would remove it.
Another 11% was the tracker of head confirmations, which sorted all heads after each confirmation. It now keeps its result until a lower one can exist.
That gain was not measured by itself.

Grouping reads a wallet for a sample of the seals, and most sampled wallets have too few claims for a group. At one seal in 32, that was 15% of the apply
thread. One in 64 halves those reads, and leaves a busy wallet's verdict 32 more spans to read on average.

## Beside a third party's claims

`go test ./internal/registry/verdict -run '^$' -bench 'Renewals|ThirdPartyClaims' -cpu 4 -benchtime 10x`, three or four runs. The target is 5 ms.

| Claims on the wallet | A verdict | Slowest first verdict |
|---|---|---|
| 1 | 8 to 10 µs | 0.5 ms |
| 366 renewals | 32 to 49 µs | 0.4 ms |
| 250,000 of one filter, in seven patterns of heights, bonds and windows | 0.02 to 1.0 ms | 5.0 ms |
| 250,000 of one height, each with its own filter | 0.02 to 3.7 ms | 4.2 ms |
| 250,000 nested ones that alternate between two partial filters | **200 to 610 ms** | **630 ms** |

The last row misses the target. A group with different filters has no bound on its terms, so the search opens each one that reaches beyond the frontier or has a higher bond.
A Bloom filter of terms in each group was not built: junk terms saturate it, and one long claim beside one claim with the missing term defeats even an exact set.
Such a verdict yields its worker, and [limits](../docs/limits.md#verdict-cost) bound its memory.

`go test ./cmd/bcr -run '^$' -bench 'ExpensiveStreams|ClaimedBook' -benchtime 1x`, three runs on three replicas that had all 32 processors. The target for an alert is 1 s.

| Load | Result | v0.3.0, with 4 processors a replica |
|---|---|---|
| 256 partial claims on each of 512 wallets, and 16 streams on each replica | Other wallets stay `CLEAN`. Slowest alert 0.13 to 0.17 s. | A follower prints nothing in 2 minutes. |
| 700 partial claims on each of 520 followed wallets, and 1,500 more a second | The follower starts in 0.06 to 0.10 s. Slowest alert 0.21 s. | The same. |

## Migration

Ticks copy the legacy spans in seal order, while verdicts read both formats. The state below has 6M claims and was written by v0.3.0.
`BenchmarkUpgradeAndRestart` makes the same measurement on claims of rules version 2 that the current code writes.

| Variant | Apply, µs a claim | Verdict p99 during it | After it and a restart | Disk |
|---|---|---|---|---|
| Delete each copied span | 8.8 to 11.0 | 41 to 46 ms | 23 to 55 ms, until a compaction | unchanged |
| Keep and ignore it (chosen) | 7.2 to 7.3 | 0.31 ms | 0.17 to 0.22 ms, and at most 9.5 ms | 35 to 50 bytes more a claim |

A busy wallet had hundreds of thousands of tombstones right after its events, and each verdict stepped over them. A tick of the migration takes 15 ms on
average, and the longest took 67 to 235 ms, for a reason that was not found. These runs preceded the move of grouping into ticks (db1361c).

## Mutation testing

A small generator made each of these changes once in the verdict package: disable a condition or one of its operands, move a comparison's boundary, change
an addition or subtraction, and remove a statement. Only that package's tests ran, and checks of `err` were left alone.

| Tests | Mutants | Killed or timed out | Survived |
|---|---|---|---|
| The models and the first directed tests | 633 | 461 | 172 |
| With tests for the survivors, on slightly larger code; mutants that were killed before did not run again | 654 | 562 | 92 |

Among the first survivors were wrong `CLEAN`s: a dropped `through_height`, a collision in the cache of filter overlaps, a head from before an unfreeze, a group's
minimum window, and a series of other terms for a low address. Tests now kill those. By inspection, none of the remaining 92 makes a wallet `CLEAN`. Most are equivalent, or change
only the amount of work. The others change the extent or the truncation flag of a gap, the choice between two reasons that are not clean, the claims that are named, or repeat an event at
the end of a history's page.

A second run had 449 mutants of conditions, boundaries and assignments in the ten files that decide a verdict or a stream's change. It left out gaps, coverage
and histories, and ran only a part of the slow tests for each file. 85 survived, and new tests kill 13 of those. One reported `CLEAN` from a slow search after a proven
event, and most of the others changed a reason or `needs_wallet_claim`. By a model's inspection, none of the remaining 72 gives a wrong `CLEAN`. Most are equivalent, or change only
work or memory. The others change the named claims, the time of a `STREAM_BEHIND`, or one of several overlapping conditions under which a stream checks a `PENDING` wallet's deadlines again.

## Failures and wrong guesses

- The first search read every claim of a wallet whose claims all had one partial filter. It now skips a group whose terms are covered that far.
- The limit on large searches refused the ninth at once, so a third party could keep a wallet's verdict refused. It now waits for a fairly shared worker.
- The random model sealed too few claims on a wallet to form a group. It now has a step that seals 64 renewals, and one that upgrades the rules.
- Smaller versions of the two cluster tests passed on v0.3.0, so they run at full size.
- A signer accepted any weaker verdict as an earlier read, so one replica with a wrong wall clock got a false `UNKNOWN` certified. Signers now accept that only if the clocks agree within 60 s.

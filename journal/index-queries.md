# Index queries

Two problems, both from profiles. Counting was 45% of a watcher's CPU at peak, and about 66% once the feed was cheaper.
And a 256-term filter with many matches took 33 to 209 µs, against a target of 10. The file format stayed as it is:
v0.1.0 shipped it, so another layout would have meant two query paths. [Format 3](index-groups.md) came later, with a migration.

The machine (AMD EPYC, family 26, 32 virtual cores) was shared, at load averages of 30 to 400. The same code ran up to twice as
fast on one core as on another. So each comparison below links both versions into one process, checks that their counts agree,
alternates them on one thread over 64 chunks of scopes each, and takes the median CPU time. Identical versions differed by up to 4%.
Compare figures only within a row.

## What the hardware allows

A C loop over a mapped segment, in ns for each random cache line:

| Mapping | Dependent loads | Independent loads | `PREFETCHT0` |
|---|---|---|---|
| 0.6 GB, huge pages | 250 to 530 | 9 to 32 | 4 to 15 |
| 0.6 GB, 4 KiB pages | 320 to 710 | 13 to 32 | 8 to 14 |
| 3 GB, huge pages | 430 to 470 | 21 to 34 | 11 to 15 |
| 3 GB, 4 KiB pages | 830 | 81 to 90 | 77 to 82 |
| 17 GB, huge pages | 465 | 39 to 40 | 36 to 38 |

A segment that `cp` wrote is mapped in 4 KiB pages until it leaves the page cache.

On the `full` chain (17 GB) the first line of a random 4 KiB page thus costs 37 ns, and each adjacent line cost another 4.2 ns. An
instrumented build counted the distinct pages and lines that a check reads. The roofline is their cost at those prices, with
free instructions. It is pessimistic where checks share pages, most of all without a subject, so the table also prices every line at 4.2 ns.

The times are three runs of `BenchmarkWarmCheck` (batches of 16) with both versions side by side on different cores, at load
averages of 3 to 19. All are in µs a check.

| Case | Lists | Pages | Lines | Lines only | Roofline | Before | After |
|---|---|---|---|---|---|---|---|
| Standard mix | 0.5 | 10 | 24 | 0.1 | 0.4 | 1.11, 1.26, 1.54 | 0.75, 0.65, 0.78 |
| 10,000 members | 2 | 17 | 38 | 0.2 | 0.7 | 1.6, 2.3, 1.7 | 0.51, 0.53, 0.91 |
| 256 terms, uniform wallets | 4 | 5 | 24 | 0.1 | 0.2 | 2.7, 4.5, 3.5 | 1.2, 1.2, 1.2 |
| 256 terms, wallets by activity | 56 | 107 | 520 | 2.2 | 5.7 | 25, 35, 43 | 11.9, 6.6, 6.8 |
| 256 tokens, full history | 261 | 169 | 899 | 3.8 | 9.3 | 78, 87, 75 | 21.2, 14.6, 11.0 |
| 256 tokens, any range | 263 | 330 | 1,609 | 6.8 | 17.6 | 150, 142, 144 | 28.8, 24.9, 35.1 |
| 256 tokens, no subject | 256 | 773 | 1,067 | 4.5 | 30 | 103, 80, 74 | 13.3, 16.3, 15.7 |

Alternating on one thread, the standard mix gains 1.6 to 1.9 times in batches of 16, and 2.2 times (0.98 to 0.44) in batches of 1,024,
which is what a watcher has at peak.

The last three cases miss 10 µs. With their data in the cache they take 5 to 9 µs on 6M blocks, and their cache misses come on top.
Shares of their profiles:

| Case | Key filter | Skip tables | Groups | Ranks | Of the total, at a prefetch or gather |
|---|---|---|---|---|---|
| Full history | 14% | 38% | 31% | | 43% |
| Any range | 8% | 26% | 21% | 32% | 52% |
| No subject | | | | 91% | 72% |

## The main steps

Microseconds a check on 1M blocks, in batches of 16:

| Case | Before | Prefetch instruction, scalar Go | AVX-512 (1295db2) |
|---|---|---|---|
| Standard mix | 0.91 | 0.78 | 0.69 |
| 10,000 members | 0.95 | 0.82 | 0.40 |
| 256 terms, wallets by activity | 11.8 | 8.1 | 3.2 |
| 256 tokens, full history | 38.7 | 22.4 | 9.4 |
| 256 tokens, any range | 79.0 | 47.0 | 18.0 |
| 256 tokens, no subject | 44.8 | 32.4 | 11.0 |

Wrong guess, in [the format's entry](index-format.md): that wide filters were bound by memory. With their data in the cache they
still took 25 to 38 µs, and the vector code takes 5 to 9. The vector functions handle only ordinary lists on verified
pages and leave the rest to the scalar code, which other processors use throughout. Without AVX-512 that is 1.15 to 1.5 times as fast
as before. Without a prefetch instruction (`-tags purego`) the standard mix is 20% slower than before, so arm64 has one. It was
tested under QEMU, and not timed.

## The standard mix in a watcher

The first vector version gained nothing in a real run: 2.0 µs a check, 42% of it in the prefetch instruction. Wrong guess: that a
prefetch is best issued as soon as its address is known. Each took about as long as a dependent load, which fits a prefetch that
retires only after its page walk. With some 200 instructions between two of them, the walks cannot overlap. A profile of that run also
showed that a live index has three segments, and that over half of the work was repeated for each.

Each change by itself, in batches of 1,024 with the standard workload's wallet skew:

| Change | Before | After |
|---|---|---|
| A step's prefetches in one tight loop | 0.73 | 0.59 |
| The same, and 13 slots scanned before a bisection in place of 8 (fcae330) | 0.80 | 0.62 |
| Hash, coverage and plan once for each stage; the verified-page bit prefetched | 0.80 | 0.72 |
| A Bloom filter in memory of a small segment's addresses (72eb1a0) | 0.63 | 0.57 |
| That filter probed for a whole stage; partition entries prefetched | 0.46 | 0.44 |

`CountEvents` in the CPU profile of a process with 100 of 300 watchers (`workloads/peak.json` for 10 s at 7,000 claims a second, three
segments), with only this package swapped, in four pairs of consecutive runs:

| Figure | Before | After |
|---|---|---|
| Microseconds a check | 2.17, 1.91, 1.88, 2.69 | 0.98, 0.93, 1.01, 1.08 |
| Cores of all watchers | 6.9, 6.5, 5.9, 8.2 | 5.1, 4.4, 4.5, 4.9 |

The rest of that profile is flat: no function has over 10% of the counting, and the hot instructions are loads.

## Smaller options

Change in time, on 6M blocks unless the row says otherwise:

| Option | Effect | Kept |
|---|---|---|
| Group prefetches 48 candidates ahead of the decoding | -8% full history, -6% any range | yes |
| Two low values from one gather | -6% no subject, -4% any range; with the row above, only -1% in a second run | yes |
| A new filter's terms bisected in lockstep (`BenchmarkNewFilter`) | 421 to 709 µs before, 376 to 431 after | yes |
| No key filter once 13 of the first 16 keys pass it | -5% full history and -11% any range, on 40M blocks | yes |
| Rank passes split into scan and select | -2% to -5% | no |
| Tight prefetch loops in the rank passes too | -4% to +3%; up to +19% on 1M blocks, with those of the groups | no |
| Both next probes of a bisection prefetched | -4% standard mix, +7% with 10,000 members | no |
| Eight scalar loads in place of `VPGATHERQQ` | +16% full history, +17% any range, -6% no subject | no |
| Skip tables prefetched whole up to 1 line a candidate, not 4 | +7% full history | no |
| 3 lines of slots prefetched, not 5; `PREFETCHT1`; stages of 256 scopes or 512 terms; 64 or 256 ranks a batch | no gain above noise | no |

Not built: a cache of resolved lists or counts, or a set of the subjects of each filter. They pay only when scopes repeat.

## Tests

`TestCorruptPageAmongVerifiedOnesNeverChangesACount` fails if any of the three page checks of the rank function, or those of the
group function, is removed. Its first two versions each missed one: lists were too short to have a sample on another page, and an
inverted page made groups too wide for the vector code, which then left them to the scalar code.

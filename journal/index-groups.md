# Index groups (format 3)

A check of a 256-term filter may cost 10 µs. With format 2, filters of the 256 busiest tokens took 12 to 30 µs, and
[its query code](index-queries.md) was near that layout's roofline: every matching term needed a skip table search, a group
and two ranks, 900 to 1,600 cache lines in all. A random page costs 37 ns and an adjacent line 4.2 ns, so a layout had to
replace random accesses with sequential ones, and share ranks between terms.

Format 3 meets the target for filters of busy contracts. **It is 1.3 to 3.1 times slower for 256 contracts from the long
tail**, several classes of which were at or under 10 µs before.

All figures are µs of CPU a check on the `full` chain in one segment, in batches of 16, on a shared AMD EPYC (family 26, 32 virtual
cores) at load averages of 4 to 35. The classes are those of `BenchmarkWarmCheck`.

## Layouts

Each was produced by migrating the same segment. One run each, at different times, so differences under 30% are noise.

| Class | Format 2 | A | B | C | D (kept) |
|---|---|---|---|---|---|
| Standard mix | 0.56 | 0.85 | 0.51 | 0.63 | 0.51 |
| Lending events and rare tokens, wallets by activity | 9.4 | 14.1 | 6.2 | 8.7 | 8.6 |
| Busiest tokens: full history; any range; no subject | 12; 29; 13 | 3.7; 4.9; 7.6 | 2.5; 2.9; 4.0 | 8.0; 9.3; 4.7 | 2.4; 2.7; 3.7 |
| Sampled from the busiest 4,000: the same three | 12; 19; 10 | 29; 31; 33 | 7.9; 9.6; 8.3 | 12; 22; 8.4 | 5.9; 9.2; 8.3 |
| Distinct signatures | 11 | 42 | 23 | 11 | 8.6 |
| Bytes an event | 5.79 | 5.78 | 5.83 | 5.85 | 5.86 |

- **A** (af21d24, reverted in a79a82c). Key ids in order of topic 0, mask and descending count. Up to 16 lists are merged by height,
  with 4-bit tags in bit planes. All but the ranks is scalar Go, which deleted 369 lines of assembly. It lost because a sampled
  filter has about one key in each group, and pays a tag scan on top of the ranks. Wrong guess: that scalar code would need
  about 130 ns a group. The sampled classes took over twice the estimate.
- **B**. The tag is the key id's offset, so a group spans up to 256 ids and has no key directory, and AVX-512 scans 64 tags at a time.
  Keys of different signatures stayed in hash order, where long and short lists alternate and break groups apart.
- **C**. All keys in order of count, and only the first 32,768 gathered by topic and mask and allowed in dense groups. The
  limit is for filters with one key in each group, which by estimate cost up to 90 µs in B. Wrong guess: that a term is one key. It also selects
  the key of self-transfers, which is far rarer and fell outside the limit. The key filter grew from 12 to 16 bits a list here,
  because a false positive can now cost a scan; that was not measured alone.
- **D** (bba9d18). All masks of a topic and contract are ordered by their largest count, and the limit is 65,536.

B and C were intermediate states of D, and have no commits. Estimated, not built: frequency order and a separate directory with
unmerged lists (9 to 11 µs, as 512 ranks remain), and a wavelet tree (fast only for contiguous ids).

## Format 2 against format 3

Both versions (a843f2b and bc42c27) were linked into one process, with both segments in huge pages. They agreed on the count of every scope, and
then alternated on one thread. Ranges are over three rounds. Portable is `-tags purego`, which also lacks the prefetch instruction.

| Class | Format 2 | Format 3 | Portable 2 | Portable 3 |
|---|---|---|---|---|
| Standard mix | 0.57 to 0.63 | 0.53 to 0.59 | 1.0 to 1.4 | 1.0 to 1.3 |
| 10,000 members | 0.55 to 0.80 | 0.56 to 0.81 | 1.7 to 2.3 | 1.7 to 2.2 |
| Lending events and rare tokens, uniform wallets | 0.8 to 1.0 | 0.8 to 0.9 | | |
| The same, wallets by activity | 7.2 to 7.9 | 7.8 to 8.0 | 32 to 40 | 28 to 33 |
| Busiest tokens, full history | 13 to 20 | 2.0 to 2.7 | 53 to 59 | 3.4 to 4.0 |
| Busiest tokens, any range | 22 to 25 | 2.5 to 2.6 | 154 to 163 | 9 to 11 |
| Busiest tokens, no subject | 13 to 15 | 4.3 to 4.7 | 114 to 135 | 14 to 19 |
| Sampled from 4,000, full history | 9.5 to 12 | 5.8 to 6.3 | 45 to 49 | 11 to 15 |
| Sampled from 4,000, any range | 17 to 26 | 8.0 to 9.8 | 80 to 105 | 23 to 30 |
| Sampled from 4,000, no subject | 11 to 14 | 8.3 to 9.1 | 92 to 94 | 41 to 43 |
| Distinct signatures | 16 | 8.7 to 9.0 | 74 to 79 | 30 to 34 |
| Every 256th token, any range | 12 to 13 | **17 to 18** | 42 to 57 | 56 to 67 |
| Every 256th token, no subject | 8.8 to 9.9 | **14 to 15** | 63 to 65 | 63 to 70 |
| One token of rank 100, any range | 0.43 to 0.50 | 0.69 to 0.79 | | |

In other runs, the lending class reached 11.8 and the sampled classes 10.5. The sampled classes were meant to be held out, but they
decided between the layouts. These were first run after the format was final, each with 256 tokens drawn uniformly:

| Drawn from the busiest | Full history | Any range | No subject | The 16 busiest wallets, long ranges |
|---|---|---|---|---|
| 1,000 | 18 → 3.7 | 23 → 4.7 | 10 → 5.3 | 47 → 9.1 |
| 20,000 | 9.5 → **14** | 16 → **25** | 9.1 → **27** | 32 → **70** |
| 160,000 | 6.8 → 9.2 | 6.3 → 8.9 | 11 → **18** | 12 → **21** |

They are medians of three rounds, format 2 → format 3. A sample of 20,000 is the worst case found: it has a few keys in every dense
group of tokens, and its other keys need a group each. Format 3 was kept on the assumption that real filters name popular
contracts. It also checks the hardest of those filters, on the 16 busiest wallets, in 6 to 7 µs instead of 39 to 58.

That sample is now the `rare-tokens` class. Its profile has no dominant part, and every large one loads from the segment:

| Case | Key filter | Skip tables | Sparse groups | Ranks | Tag scans | Prefetches |
|---|---|---|---|---|---|---|
| Any range | 15% | 17% | 12% | 13% | 11% | 5% |
| No subject | | | | 33% | 22% | 12% |

Two random pages for each of 256 unrelated lists cost 19 µs at this machine's 37 ns, so we know of no layout that meets 10 µs for every filter.

The main job did not lose. In three alternating runs of `peak.json --rate 9000 --duration 15s` on an idle machine, the 300 watchers used
6.12, 6.18 and 6.01 cores at a843f2b, and 5.63, 5.76 and 5.94 at 7c1beb7.

## Other costs

| Figure | Format 2 | Format 3 |
|---|---|---|
| Build of `full`, one run each: wall; CPU; resident memory | 6 min 45 s; 6,368 s; 10.3 GiB | 9 min 54 s beside test runs; 7,719 s; 11.2 GiB |
| Peak disk of that build | 39.7 GB (an earlier run) | 41.0 GB |
| Bytes an event on 1M blocks; on 6M | 8.4; 6.61 | 8.9; 6.74 |
| Median time until a reader covers a new block | 3.4 to 4.2 ms | 4.8 to 5.5 ms |
| First use of a 256-term filter | 0.28 to 0.36 ms | 0.38 to 0.41 ms |
| `ListHeights` of 10,000 events of one key in a dense group | 0.2 to 1.2 ms | 5.5 to 8.7 ms |
| Find and prove 10,000 members: token 0; token 200 | | 141 to 157 ms; 130 to 163 ms |
| Find and prove an omission: token 0; token 200 | | 115 to 123 µs; 122 to 132 µs |

Key ids differ between a merge's inputs and its output, so a merge now decodes and sorts each record again. The lists without
a subject moved from each contract's record to four records for each topic. A record is encoded on one core, and the slowest partition took 75 s
under load. The package grew by about 900 lines, a quarter of them the migration.

## Smaller options

Change against format 2 in the same process:

| Option | Effect | Kept |
|---|---|---|
| Three lines of a group prefetched, not two | about -6% lending, -9% every 256th token | yes |
| Skip table searched only up to the index of the key id (bc42c27) | about -3% standard mix and 10,000 members, near the noise | yes |
| The same with the plan's highest key id | none | no |
| Direct scans up to a row interval, not half | none | no |
| Only four lines of each scan prefetched | none, or slower | no |
| Stages of 4,096 or 512 terms, not 2,048 | none; +30% busiest tokens | no |

## Migration

A migration is a merge with one input, whose reader presents each list of format 2 as a group, so there is one query path. The
`full` segment took 225 s and 7.5 GiB of anonymous memory, and its data equals that of a build from blocks byte for byte. The first version
took 387 s: it bisected for each window of heights, with a rank in each of a wallet's million lists at every step.

`download` now parses another host's records, and a review found that malformed ones could cost far more than their size. Slots that
share a record turned 111 KiB into 125 MiB, one height with 2^26 postings took 1.25 GiB of heap, and 2^48 heights made each record
walk 65,536 empty windows. A merge now checks its total against the footer, bounds one height by the size of a block, and lengthens empty windows.

## A wrong size for filtermaps

The comparison gave filtermaps 14.54 bytes an event on 6M blocks, twice, and we reported the size target as met. It measured the directory
while the database was open, which a test exposed by failing on a file that Pebble had just deleted. After closing, the size is 13.45, as on 1M blocks.
Format 2 (6.61) was thus 2.03 times smaller, and format 3 (6.74) is 1.99 times smaller, which misses the target. The run before the fix built in
204 s against 1,525 s, and the one after it in 174 s against 1,748 s.

On 12M blocks, the largest comparison so far, the same format takes 6.34 bytes an event against 13.45, or 2.12 times less. The gain comes from the size of the chain alone.

# Index pages that change after they were read

## Problem

A process verified a page's checksum once. A bit that flipped later, in the page cache or on the disk behind an evicted page, changed
counts silently: with one flipped bit in a wallet's slot, a running watcher of v0.2.0 signs a watermark past a false empty claim
(`TestBitFlipInAPageThatWasReadPassesNoClaim`). The same bitmap of verified pages let a plan or an owner filter be compiled from a damaged
page and cached, and let a merge give damage a new checksum.

The budget: 300 watchers at 15,000 claims/s on 10 cores have 2.2 µs for each check, feed included.

## Options

| Option | Result |
|---|---|
| Copy verified pages to the heap | Not built. It never notices the damage, and processes stop sharing 17.6 GB. |
| Scrub in the background | Not built. A pass takes seconds, in which claims are passed. |
| Verify every page that a query has read, after the query | A check of the standard mix reads 5.6 pages. From memory that took it from 3.4 to 10.9 µs (unstaged engine, below). Too slow for all 300. |
| The same, but backups without a key accept a verification from the last 200 ms | 3.2 µs a check on `peak.json`, against 2.1 µs for v0.2.0; checksums were 26%. Backups that lagged by different times stopped sharing verifications, and so lagged more. |
| **The same, from 200 ms before the backup received the claim** | Chosen. Checksums fell to 10% of the profile. |

Whatever a watermark, a bond or an assigned refutation rests on is verified after it is read, and so is every answer of a served index.
Verifying afterwards leaves no time between the check and the use. It requires the reader to survive arbitrary bytes, which the fuzz tests already
demanded. A bisection tracks only the two entries around its result, so the busiest wallet's skip table costs one page.

`BenchmarkSharedCheck` counts each message 50 times, as backups do. CPU µs a check on the `medium` chain, five runs each on a busy machine:

| Engine | Range |
|---|---|
| v0.2.0, with and without AVX-512 | 0.39 to 0.40; 0.35 to 0.41 |
| Every page verified | 3.2 to 4.1 |
| Shared verifications, looked up after each stage | 0.80 to 0.85 |
| **Looked up at each read, so a trusted page is never listed** | 0.43 to 0.56 |

The budget is not shown to hold. With 300 watchers at 6,000 claims/s and a load average of 85, a whole check took 2.9 µs with the third row, and 1.9 µs
in v0.2.0. Two runs of the last row at 8,000 claims/s took 3.1 and 3.4 µs, against 1.6 in v0.2.0, but at a load average of 95 to 116 they sealed only 5,300 and 3,200
claims/s, and a lower rate makes each check dearer.

## What the query engine still needs

The targets of 2 µs a check and 10 µs for 256 terms were withdrawn, so I rewrote the engine as plain nested loops, expecting to delete all
of its assembly, stages and filters. That guess was wrong. CPU µs a check on the `full` chain, in batches of 1,024; single runs side by
side, on a machine with a load average above 45:

| Engine | Standard mix | Empty, uniform wallets | 256 busy tokens | 256 rare tokens | A new filter of 256 terms |
|---|---|---|---|---|---|
| v0.2.0: stages, prefetch instruction, AVX-512 | 0.59 | 0.44 | 3.0 | 27 | 395 |
| **Without AVX-512** | 1.09 | 0.52 | 5.2 | 79 | 628 |
| Also with loads in place of the prefetch instruction | 1.77 | 0.85 | 8.7 | 89 | 750 |
| Unstaged: one scope at a time, no prefetching | 3.4 | 2.6 | 16 | 195 | 1,020 |
| Unstaged, ignoring the key filters | 4.9 | 3.1 | 19 | 167 | 1,030 |

Stages, the prefetch instruction and the key filters each save 0.7 µs or more, which is 3 of 32 cores at the target rate, so they stay. The owner
filter stays on its [earlier figures](index-queries.md); this index has one segment, so I did not measure it again.

AVX-512 is deleted: 630 lines of assembly. On a quiet machine it had gained 0.09 µs on the standard mix (same page), or 1.3% of 32 cores; the
noisy run above shows more, and `BenchmarkSharedCheck` nothing. It also read pages without recording them, so it would have needed a rewrite. Filters of many rare terms are up to
three times slower for it. The lockstep search of the key table went too, since a filter is resolved once.

## Packages

`segment` has the layout and verified reads, `search` and `encode` build on it, and `index` has the directory. One package for all three jobs
would have exported a tenth as many names, but kept over 40 files together.

# The cost of a watcher's count

## Problem

300 watchers with local indexes used 690 to 1,100 µs of CPU time for a claim, against a roofline of 60 and a target of 120. An index server used 8.6 µs for each claim and
watcher, against a target of 1. In a process of 100 watchers at 6,000 claims a second, a check took 2.85 µs, of which 62% was the index's count.

That process flatters the old design. A backup trusted a page's checksum for 200 ms, which helps only if other watchers of the same process have just read the page.
A watcher in a process of its own verified nearly every page that it read.

## Options

`BenchmarkBackupCheck` is one backup that counts the standard mix on the `medium` chain. `BenchmarkServedCheck` is a server that 100 watchers ask about the same claims in different batches,
and checks every count. CPU time in µs for a check; three alternating runs on one core of a machine at a load average of 50 to 300.

| Variant | One backup | Server |
|---|---|---|
| a05afb7 | 1.75, 1.54, 1.64 | 5.98, 5.51, 5.56 |
| A filter of each plan's owners; every page verified, no count shared | 2.29, 1.97, 2.30 | 4.17, 3.72, 3.92 |
| No such filter; a bitmap of the pages verified in the last minute, and counts shared in the server | 0.99, 0.80, 0.86 | 1.45, 1.18, 1.26 |
| **All three** | 0.61, 0.61, 0.90 | 1.29, 1.25, 1.44 |

With every page verified, a05afb7 took 4.7 µs for the backup's count (one run), so the filter by itself about halves a designated watcher's. It gains nothing in a server that shares counts:
there each empty claim is looked up once, which pays for too little of the scan.

**The filter.** The prototype built a Bloom filter of the wallets with a liquidation from the simulated chain's list of wallets. An index has no such list: it maps an address to its keys, so the
filter takes a scan of every record. The options for when to scan:

| Option | Result |
|---|---|
| At build time, for the built-in policy | Not built. It changes the format, and ties the index to one version of one policy. |
| In a background goroutine, at a filter's first use | Not built. Any claim with a new filter would cost every watcher a scan of 17.6 GB, and the goroutine could outlive the mapping. |
| Inside the queries, one slot for each lookup that finds nothing | The scan had not ended after 3.4M empty lookups on the `medium` chain. A slot took 0.26 µs, about a third of a lookup. |
| **The same, with four slots** | Chosen. The scan at most doubles the cost of those lookups, and stops early for a filter that most wallets match. |

One watcher therefore needs millions of empty claims before the filter exists, which is more than one book on the full chain. The bitmap is the gain that an independent watcher gets at once.

**The bitmap** replaces a table of 65,536 timestamps, which held 1.5% of the full index's pages. A backup without a key can now miss damage for a minute. Assigned and designated watchers
still verify each page after they have read it.

**Shared counts** are kept for each segment, so coverage, suspension and checkpoints are still checked for every request, and a count is stored only after its pages were verified.
I did not share them between the watchers of one process. That would meet the target in the harness, and help no real watcher, each of which has its own machine.

## What remains

The whole process gained far less than its count. At 6,000 claims a second, 300 watchers went from 5.38 to 4.61 cores (one run each, with the scan unfinished). On a quiet machine, `end-to-end` has them at
730 to 790 µs for a claim, against 1,240 to 1,310 at a05afb7, but a higher rate spreads the cost of each message over more claims. The 30% of the claims that have members still need
their lookups and ranks, and decoding, copying and waking cost about as much again.

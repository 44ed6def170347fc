# Apply without disk reads

[format-5.md](format-5.md) has the commands and the migration. The notes of the first implementation were lost, so every figure here is either that of a prototype
(f30c26c8) or was measured again on the finished code. What the single steps of that implementation gained is not known.

## Problem

On separate machines, [apply took 70 to 79 µs a claim](whole-book-on-separate-machines.md), and every other stage waited for it. With an account for each borrower and conditional
seals, a claim looked up its id, its balance, its condition and its wallet in Pebble. At 50,000 claims a second the thread has 20 µs for each, and a replica that catches up
needs far less. The target was 6 µs, including ticks, refutations and settlement.

The limit, by estimate: six cache misses of 0.1 µs, which can overlap, 1.1 kB copied and checksummed, and a fiftieth of a refutation's 20 hashes. That is about 1.5 µs.

## Options

Prototypes, each by itself, with 6M claims and 2M wallets:

| Option | µs a claim on the serial thread |
|---|---|
| Apply of v0.5.0: with 256 accounts and unconditional seals; with own accounts and conditional seals | 16.5; 50 to 54 |
| Larger batches; four workers by subject | 54; 48 to 50 |
| Parallel decoding and prefetch | 20, and 33 to 35 of wall time |
| Balances and conditions in memory | 13 to 17 |
| File-mapped tables and an append-only wallet record, on one thread | 2.7, without match keys, refutations, snapshots, growth or recovery |

The last one was built, but without mapped files. These are its parts:

| Part | What apply no longer does |
|---|---|
| `addresstable`: one row for each address, in append-only deltas over a cache of fixed size | Read or write a key for each balance and wallet. A view is a length of the newest delta. |
| `walletrecord`: one immutable node for each claim | Read a wallet's spans. The node is written in the background. |
| `hashindex`: the newest entries in memory | Look up an id or a condition on disk. The proposer says from which commit index on it must look. |
| `recentclaims`: the terms of the open claims | Read a claim to settle it |
| The commit runs beside the next transaction | Insert into Pebble's skip list |
| Each 32 seals prefetch their rows and slots | Wait for one cache miss at a time |

## Results

`go test ./internal/registry -run '^$' -bench 'Apply$' -benchtime 1x -retained 6000000 -measured 500000` at 907a1807, on 8 cores of an AMD EPYC without other tenants, beside two other
benchmarks on further cores. Claims are conditional, have the standard mix and 2M accounts, and 2% are refuted. Ranges are of three runs, in µs a claim.

| Case, in batches of 100 | Serial | Wall | Background | Longest Apply, ms | Bytes written |
|---|---|---|---|---|---|
| Uniform wallets | **4.6 to 4.9** | 4.9 to 5.3 | 9.5 to 11.1 | 9 to 14 | 1,670 to 1,790 |
| Zipf exponent 0.8 | **4.7 to 5.0** | 5.6 to 5.8 | 12.9 to 15.8 | 6 to 9 | 2,200 to 2,400 |
| One account pays for 90% | **5.1 to 5.3** | 5.8 to 6.1 | 13.6 to 17.2 | 7 to 10 | 2,020 to 2,130 |
| Batches of 10 | 11.1 to 11.9 | 22 to 23 | 22 to 26 | 10 to 11 | 1,880 to 2,040 |

The state keeps about 1,100 of those bytes. On three cores of a machine at a load average of 60 to 90, the serial time was 6.0 to 8.2 µs, and one Apply took 169 ms.
Of a background of 15.5 µs there, compactions took 6.0, folding the deltas 2.5, flushes 1.9, the commit 1.6, the index 1.0 and the append-only files 0.8.

Small batches cost more, because each commit wakes a goroutine and takes a Pebble snapshot. A replica that falls behind applies larger ones.

### In a replica

The whole book on five replicas of 8 shared virtual cores, in µs a claim on each replica. Each column is one profile of 10 s on all five. The second has the changes below and
larger batches, and these runs cannot tell the two causes apart.

| Work | d7e49ac1, about 6,700 claims a second | 198de90d, about 30,000 |
|---|---|---|
| Apply | 14 | **8.7** |
| Pebble's flushes and compactions | 13 | 8.8 |
| The commit; the append-only files, the folds and the index | 4.5; 3.9 | 2.2; 6.8 |
| The proven set | 3.4 | 1.6 |
| A fifth of the reads: verdict; the proposer's checks; plan and omission check; refutations | 5.9; 5.2; 4.3; 1.4 | 3.3; 2.3; 2.2; 1.2 |
| **Sum** | **55** | **37** |
| The whole process | 260 | 100 |

A replica should need 70 µs for everything, and the state takes half of that. Over the whole run at 198de90d, the apply thread of a replica that was not restarted was busy for 10 to 20 µs a claim,
and for 26 on a host that withheld half of the CPU time. In the earlier run, one of a replica's 26,161 batches took over 0.1 s. Apply is no longer the stage that the others wait for.

## Later changes

The first two rows are three alternating runs with 2M retained claims on the busy machine, whose load moved the baseline between 6.1 and 8.3 µs.

| Change | Result | Kept |
|---|---|---|
| An omission's proof in binary form, and its API form only for the proposer | 0.1, 0.5 and 0.7 µs less, and 22 bytes of log. On the quiet machine the gain is within the noise. | Yes: it is 50 times that for a refutation |
| Huge pages for the address table (eaecfd9d) | 0.2, 0.4 and 0.9 µs less, of which the last is mostly a falling load. No gain in the background or in reads. | No: 5% does not pay for code that only Linux has |
| A view's readers share their idle iterators | In the replicas' profile, opening one was 60% of the lookup of a new id. The benchmark's check went from 8.1 to 8.4 µs to 7.3 to 8.3. | Yes |
| A wallet's first claim needs no seek in the proven set | That seek was half of its upkeep in the profile. Not timed again. | Yes |
| Uncached rows are read through Bloom filters | With 3M addresses for 2M slots, one run each: a new wallet 21.9 to 14.7 µs, a known one 12.5 to 11.4 | Yes |

## Memory

| Replica | Peak resident |
|---|---|
| The benchmark, with its generator: 8M claims, 2M addresses | 1.6 to 1.8 GiB |
| One replica with 9M claims on 8.6M wallets, which fill the cache, under more claims and transfers than it could take | 2.1 GiB |
| The five above, with 2M genesis balances, at the end of the book | 2.4 to 3.0 GiB, at that moment |

The tables have fixed limits, but Go lets the heap grow to twice its live size. The last row had a heap goal of 2.6 GiB with half of the cache, so a full one would take it to 3.5 GiB resident, and to 4 while the cache grows.
A replica now sets a soft limit of 3 GiB, which rises if the live heap exceeds three quarters of it: a fixed limit would make collections continuous. No run has reached that limit yet.

## Limits and wrong guesses

- **Beyond 8M addresses, apply reads Pebble again.** After a restart with more rows than slots, the cache cannot rule out any address. The replica with 8.6M wallets took **66 µs** a claim
  at 2,500 a second, in very small batches on shared cores. I expected the Bloom filters to fix that, and they did not: 60% of such a read is the search of the memtable's skip list, with cold caches.
  A filter of all addresses would need a scan at each start, or a stored form. A third party needs 8M bonded claims or transfers to get there.
- 100,000 verdicts a second beside claims were not measured. One replica that shared three cores with its client answered 52,800 single verdicts a second without claims, in one run.
- A third of the time of a verdict on a wallet with one claim is two `pread` calls for its node. Mapping the files would turn a read error into a signal.
- Overlapping claims whose packs are only in the archive stay pending in the proven set, so a query reads the positions of each.

## The whole book's cost

### Problem

On separate machines, apply took [10.5 to 15 µs a claim](whole-book-with-packs.md#what-stands-in-the-way-1), 17 on a replica that had just started, and 28 on a host that withheld half of its time.
Its speed bounds a catch-up, and the slowest replicas set the cluster's pace.

I had suspected the fixed cost of a batch. But a loaded replica applied 280 to 1,400 claims in one call. The benchmark flattered in other ways: the subject bonded its own claim, which is one row and not two, a claim with members had
two small events and not five, and nothing read beside it. With those, it writes the real 1,170 bytes of log, and its 35 µs of CPU time in all are near the 37 of the table above. Its serial time is still half of a real replica's wall time.

### Result

`go test ./internal/registry -run '^$' -bench 'Apply$/(book|reads|restart)' -benchtime 1x -retained 0 -measured 2000000`, on 4 cores of a machine at a load average of 45 to 60. Three alternating runs, in µs a claim:

| | Before | After |
|---|---|---|
| Serial; wall | 6.8 to 7.5; 7.8 to 8.3 | **4.1 to 4.4**; 4.5 to 4.9 |
| Background | 23.9 to 29.0 | **12.0 to 12.5** |
| A fifth of the checks and verdicts | 6.3 to 7.2 | 3.3 to 3.5 |
| One verdict on a recent claim; a proposer's check | 20 to 38; 8.8 to 16.6 | 8.3 to 10.9; 8.3 to 8.9 |
| The first window after a start: serial; wall | 7.1 to 9.1; 8.6 to 10.5 | 4.5 to 5.2; 6.3 to 6.5 |
| Its longest Apply, ms; the opening of the state, s | 60 to 77; 1.6 to 2.5 | **264 to 298**; 1.4 to 1.7 |
| Bytes written; peak memory, MiB | 2,610 to 2,630; 2,690 to 2,730 | 1,650; 2,180 to 2,190 |

At a lower load, the serial time went from 5.7 to between 3.3 and 3.7. The prototype's 2.7 had no events, refutations or index by address.

### Each change

One run before and one after, unless it says otherwise. Equal runs differed by up to 15%, so the small gains are uncertain.

| Change | Gain by itself |
|---|---|
| [Shorter seals](log-size.md), whose forms the state keeps | 190 fewer bytes written. Their effect on the times was not measured alone. |
| **A wallet's first node holds that claim's events,** in place of a key in Pebble for each, and a value. Readers merge them with the keys of later claims. | Against the final code without it: background 18.7 to 12.2, a verdict 28 to 10, 780 fewer bytes written. The keys lie at random positions, so each compaction rewrote their whole table. |
| A fold prefetches its rows and slots; the tables are in huge pages | Background 12.3 to 9.8, serial 5.4 to 5.0. Huge pages alone: 11.1 to 9.8, and 5.5 to 5.0. They were rejected above, for a gain of 5%. |
| The address cache grows fourfold, and is written before it is read | Not timed alone. It reaches its full size at 1.3M rows, so the book's 2M accounts need no growth under load. That growth had been 4.9 s of page faults on a returning replica. |
| **Other goroutines append and index the claims,** 512 at a time. With it: the last two rows and the filter id are remembered, and the commit encodes the change log. | Serial 5.0 to 3.6, for 1.4 more in the background. The three small changes were 0.1 of that. |
| A start loads the terms of the open claims on all cores | After a start: serial 4.9 to 3.7, wall 5.7 to 4.9. The first Apply waits 0.2 s for it. |
| The fingerprint of the genesis is computed while the state opens; a start counts only the rows that decide the cache's size | Not timed alone. The first had been 0.5 s of CPU time. |
| A commit of up to about 35 claims runs on the apply thread, and not only one of 8 | In batches of 10, two runs: wall 21.2 and 15.4 to 7.3 and 9.0; all CPU time 27.7 and 20.6 to 13.0 and 14.8 |
| Beyond the cache, all cores read the rows of a batch or a tick | With 2.5M addresses for 0.5M slots, two runs: wall 26.7 and 22.0 to 13.6 and 15.1. After a start, 43.8 to 29.0. All CPU time is about the same. |
| A plan lists open claims only through the wallet's last one | Not timed. A new wallet needs no lookup in the index. |

The appender does not wait for the commit. A replica that catches up applies a claim and its refutation in one transaction, and would else have written the claims between them on the apply thread.

### Rejected, or not built

| Option | Result |
|---|---|
| Profile-guided optimization | Serial 3.7 to 4.0, background 11.4 to 10.7: within the noise |
| Clearing the cache's pages at a start | One core then took the faults that the load spreads over all: 0.34 s |
| Decoding the seals on another thread | Not built. With sequential reads, decoding is 0.3 µs. |
| A cache of resolved policies | Not built: 1.2% of a replica, spread over cache misses |
| Sorted runs of our own for the rows | Not built. Their flushes and compactions are now about 2 µs of 17. |
| Reusing the files of the Raft log | Not built. Its writes were 3% of a replica, and stale records would complicate the detection of damage. |

### What stands in the way

- **Nothing here has run on separate machines.** If the ratio to the benchmark holds, apply takes 6.5 to 9 µs there, against a target of 6.
- **The serial profile is flat.** Of 3.6 µs, rows and their prefetch take 1.2, the rest of a tick 0.2, refutations 0.3, the lookup of the id 0.25, encoding the record 0.25, and events 0.2.
- **A claim still writes three rows to Pebble,** and their change log.
- **Busy wallets wait for the background.** With a Zipf exponent of 0.8 in batches of 100, the serial time fell from 5.6 to 3.2 µs, but the wall time only from 6.7 to 5.5. Later claims on a wallet still have a key for each event.

# One verdict for several chains

A lender with borrowers on four chains needed four genesis files, books, certificates and followers, and a merge of their own. The example contract lent to a wallet
that was liquidated on Base. Each chain keeps its own registry, so the combining is a client's job, and a replica does it for HTTP callers as one more client.

## What says which chains are required

| Option | Outcome |
|---|---|
| The chains that a replica lists | Not built: a response could remove one. |
| The lender's copy of `chains.json` | The default. The operator replaces that file after each unfreeze, so it is not enough by itself. |
| A second kind of file beside the policy | Not built: it would repeat every key of a policy file. |
| A key `chains` in the policy file, with each registry id | Chosen. `Load` and `Parse` refuse such a file, so a program for one chain cannot take its verdict for that of all. |

Heights belong to one chain. `--first-height 200000000`, meant for Arbitrum, would have ignored all of Ethereum's history, so several chains refuse it.
`BCR_CHAIN` never narrows a verdict. The independent check found that it still narrowed `bcr history`, which now needs `--chain`.
`never-liquidated@2027-01-10` did not exist on Base, whose terms last changed earlier, so `NAME@DATE` now accepts the date of any release.

## The certificate

It is a list of today's certificates, and nothing signs the list. A signature over all chains would need signers that read all of them, and one chain's outage would then stop
the others' certificates. The digest already has the registry and the chain, so a part cannot stand in for another, even with shared keys. The contract deploys one verifier for each chain:
two chains cost 104,217 gas, and one 53,006.

## Failures

A chain's error becomes an `UNKNOWN` part, since failing the call would hide another chain's event. A part's age runs from its arrival. From the start of its request, a `max_lag` below one
round trip could never be met. After three rounds a part that is still too old is `UNKNOWN`.

Without a circuit breaker, each of a book's 1,000 batches would wait 15 s for a silent chain. After one failure a probe runs in the background, and reads wait for it for at most 1 s.

## One cursor

| Option | Outcome |
|---|---|
| A cursor for each chain in the file | Not built. After a restart, one chain's new `CLEAN` would be combined with another's stored `CLEAN`, which may have ended meanwhile. It also needs a second file format. |
| One cursor: a hash of the deciding part, or of each chain's latest event | Chosen. The cursor file, its crash safety and the outage rows are unchanged. Every restart reads all parts anew, and can repeat the events of a wallet that was already `EVENTS_FOUND`. |

Following 2M wallets on four chains, all on 3 cores, showed two mistakes. While one stream was starting, each response of the others combined the whole shard again: 16 of the follower's 27 s
of CPU time, and no row within 45 s. And a start that took over 15 s counted as silence, which wrote 2M `UNKNOWN` rows. With both fixed, every wallet had a row after 32 s. 220,000 stayed
`CHAIN_UNAVAILABLE`; in a second run the cause was mostly the admission limit of a chain's only replica, so that size needs more replicas. 500,000 wallets were all `CLEAN` within 8 s, and on one chain within 4 s.

Over HTTP, a replica runs the same follower as one more client, and passes on its responses. A stream ends with that replica's shutdown, and not with its chain's quorum, since it must still report the other chains' events.
On two chains, the first verdicts of 10,000 wallets arrive within 53 to 63 ms.

## Time against the slowest chain

The target is 1.2. `test/web/combined.benchmark.js` alternates both calls; the first Go rows are from a throwaway program of the same shape. Each chain has one replica and a series from height 0.
The machine was shared, with a load of 60 to 150 on 32 cores. Medians, with the range of the combined runs for books (three runs, 2M wallets).

| | Two chains, a core each, and one for the lender | Four chains and the lender on 3 cores |
|---|---|---|
| One wallet, 20 ms away: CLI | 102 / 100 ms = 1.02 | 121 / 104 = 1.16 |
| HTTP | 25.3 / 24.0 = 1.06 | 26.9 / 24.6 = 1.09 |
| Go | 21.0 / 20.9 = 1.01 | 22.2 / 21.3 = 1.04 |
| TypeScript | 28.7 / 25.4 = 1.13 | 34.3 / 26.0 = **1.32** |
| One wallet, loopback: CLI | 53 / 51 = 1.03 | 61 / 59 = 1.04 |
| HTTP | 3.4 / 2.2 = **1.50** | 4.5 / 2.3 = **2.00** |
| Go | 1.6 / 0.7 = **2.21** | 1.8 / 0.8 = **2.24** |
| TypeScript | 5.2 / 3.4 = **1.54** | 8.2 / 3.1 = **2.64** |
| Book: CLI, CSV | 6.7 (6.6 to 6.9) / 8.6 s = 0.77 | 12.0 (11.2 to 12.2) / 7.5 = **1.60** |
| CLI, JSON Lines | 9.0 (8.9 to 9.7) / 11.6 = 0.78 | 14.2 (13.2 to 16.5) / 9.7 = **1.47** |
| HTTP, outlines on both sides | 9.3 (8.3 to 10.3) / 5.8 = **1.59** | 9.9 (9.7 to 10.8) / 4.1 = **2.40** |
| Go, outlines on both sides | 3.9 (3.7 to 4.0) / 3.0 = **1.33** | 8.0 (8.0 to 8.5) / 3.2 = **2.52** |
| Go, whole verdicts | 7.8 (7.7 to 7.9) / 5.2 = **1.51** | 15.9 (14.7 to 16.0) / 6.0 = **2.66** |
| TypeScript, `getOutlines` against `getVerdicts` | 14.9 (14.7 to 16.4) / 28.4 = 0.52 | 23.7 (19.5 to 25.1) / 22.8 = 1.04 |

The ratios below 1 are not like for like: a book of one chain has each wallet's coverage, and a combined one has outlines.

The worst gap was the CLI's book: 17.5 s for four chains against 6.6 to 7.2 s. A third of the lender's CPU time decoded verdicts that differ only in their wallet. *Outlines* send each distinct
verdict once, without wallet and coverage. By themselves they cut the lender's CPU time from 19.6 to 8.6 s, where one chain's book takes 7.7 to 9.2, and the four replicas' from 20.6 to 17.3 s.

### Outlines without whole verdicts

Each replica still needed about 2 µs for a wallet. 38% of that was evaluation, and 16% found the distinct outlines by their encoding. Comparing chosen fields would merge different verdicts once a field is added. So the evaluator
shares an outline by its *inputs*, the frontiers, and builds no coverage. Parsing the addresses as text was then a quarter of a replica's time, and encoding them for each chain a quarter of the lender's.

Four chains and the lender on four cores, 2M wallets without claims, at a load of 70 to 90. Three runs each, in seconds; the versions were not alternated.

| | Go, `GetOutlines` | The four replicas' CPU time | The lender's | CLI, four chains / one |
|---|---|---|---|---|
| Before | 4.7 to 5.9 | 14.2 to 15.3 | 2.2 to 2.8 | 1.2 to 1.7 |
| `EvaluateOutlines`, in tasks of 512 wallets | 3.6 to 4.5 | 9.0 | 2.3 to 2.8 | |
| Also `packed_wallets`, and no large key for a wallet without claims | 1.6 to 1.8 | 3.8 | 1.2 to 1.4 | 0.80 to 0.92 |

One chain takes 2.1 to 3.5 s in Go for whole verdicts, and 0.8 to 1.0 s for outlines. Against the latter the ratio is still 1.6 to 2.3, because one chain's outlines became faster too.

The benchmark again, with 1M wallets:

| | Two chains, a core each | Four chains on 3 cores |
|---|---|---|
| CLI, CSV | 2.6 (2.4 to 2.7) / 4.0 s = 0.65 | 3.4 (2.6 to 3.5) / 3.8 = 0.90 |
| CLI, JSON Lines | 3.6 (3.0 to 3.7) / 5.0 = 0.71 | 5.5 (4.0 to 6.2) / 5.0 = 1.10 |
| HTTP, outlines on both sides | 3.2 (2.6 to 3.4) / 2.6 = **1.23** | 3.1 (2.9 to 3.9) / 1.8 = **1.69** |
| TypeScript, `getOutlines` against `getVerdicts` | 5.1 (3.3 to 5.6) / 14.0 = 0.36 | 6.7 (4.6 to 9.1) / 10.7 = 0.63 |

### The same fields, and cores for each chain

Those runs had fewer cores than chains, and three flaws. The delay proxy ran on the TypeScript lender's thread. The hooks of Node's test runner slowed every promise. And the CLI and TypeScript got more fields of one chain than of four.
The benchmark now has a Go lender, compares with a combined verdict that requires one chain, liquidates every hundredth wallet, and checks each answer.

| Change | Cost that it removes | Gain by itself |
|---|---|---|
| Go combines outlines by their indexes, and reads one chain on the caller's goroutine | For each wallet and chain a pointer and a check of the chain id, and for each wallet a lookup of a 128-byte key | None that shows: 605 to 867 ms for 2M wallets before, 588 to 615 after. The replicas set the pace. |
| TypeScript packs the wallets once, and overlaps up to four batches of up to 10,000 | Text encoded for each chain, a regular expression for each wallet, and an idle thread during each batch | 8.7 to 9.0 s before, 1.6 to 2.4 s after |
| TypeScript sends the filter encoded | Its clauses as text, in each request | One wallet: 3.5 to 5.3 ms before, 2.5 to 3.2 after |
| The CLI encodes the parts' CSV cells once for each outline | 16 cells of each row | User time for 1M wallets: 1.8 to 2.5 s before, 1.4 to 2.2 after. That is within the noise, so it was not kept (8215736b). |
| 10,000 wallets in an HTTP request | Four fifths of the forwarded requests | Not built. A request would reserve 40 MB of a budget of 256 MiB. |

TypeScript's batches grow only while they take under 250 ms, because on a slow link they would time out together. A batch with a checksummed address stays text, since the replicas must verify that checksum, so such a book gains less.

Four chains of one replica with 4 cores each, and a lender with 16, on an otherwise idle virtual machine of 32 cores (AMD EPYC). Three runs, alternated with the code before these changes. In two of the six, the cores together waited 60 and 75 s for their host.
Times are the range of the runs' medians, in ms. A book has 2M wallets, and the CLI's has one sample in each run, which includes an fsync of its output.

| | Combined | Slowest chain | Ratio in each run | Before |
|---|---|---|---|---|
| One wallet, 20 ms away: CLI | 89 to 92 | 90 to 95 | 1.00, 0.98, 0.97 | |
| HTTP | 23.3 to 23.5 | 22.3 to 22.6 | 1.04, 1.04, 1.05 | |
| Go | 22.1 | 21.5 to 21.7 | 1.02, 1.02, 1.02 | |
| TypeScript | 24.8 to 25.7 | 22.7 to 23.0 | 1.09, 1.11, 1.12 | 1.12 to 1.14 |
| One wallet, loopback: CLI | 44 to 52 | 46 to 51 | 0.97, 1.02, 1.10 | |
| HTTP | 1.8 to 2.2 | 1.0 to 1.1 | **1.85, 1.99, 1.89** | |
| Go | 1.7 to 1.8 | 0.5 to 0.6 | **3.49, 2.91, 2.76** | 1.70 to 2.83 |
| TypeScript | 2.5 to 3.2 | 1.0 to 1.3 | **2.40, 2.64, 2.55** | 2.03 to 2.27 |
| Book: CLI, CSV | 2,974 to 3,546 | 2,445 to 4,472 | **1.45**, 0.70, 0.72 | |
| The same against `--chain`, which has more fields | 2,622 to 4,957 | 3,587 to 4,865 | 0.54, 1.18, 1.06 | |
| CLI, JSON Lines | 5,338 to 9,385 | 4,957 to 5,109 | **1.85**, 1.08, 1.08 | |
| HTTP, spread over the chains' replicas | 1,397 to 1,462 | 1,234 to 1,358 | 1.03, 1.15, 1.15 | |
| HTTP, all through one replica | 1,638 to 1,794 | 1,224 to 1,297 | **1.45, 1.32, 1.38** | 1.34 to 1.39 |
| Go, outlines | 588 to 615 | 507 to 591 | 1.04, 1.16, 1.13 | 1.16 to 1.46 |
| Go, whole verdicts | 2,153 to 2,392 | 1,585 to 1,928 | **1.36, 1.24, 1.27** | |
| TypeScript, outlines | 1,555 to 2,369 | 819 to 1,075 | **1.90, 2.16, 2.20** | 1.58 to 1.71, at 5,228 to 5,689 for one chain |

I expected Go's loopback row to show the cost of goroutines. But its times had two modes, 1.1 ms apart. A replica confirms linearizable reads once a millisecond, and only the combined call followed a read of one of its own replicas that closely.
So that row, and perhaps those of HTTP and TypeScript, charge the combined call a wait that a lender's isolated call does not have. The benchmark now pauses for 2 ms before each read. That version ran only on a machine at a load of 50 to 90, with three chains on a core each:

| One wallet, loopback, ms | Combined | Slowest chain | Ratio in each run |
|---|---|---|---|
| HTTP | 4.2 to 4.8 | 2.4 to 3.0 | **1.70, 1.80, 1.60** |
| Go | 1.3 to 1.6 | 1.1 to 1.4 | **1.28, 1.24**, 1.17 |
| TypeScript | 3.9 to 5.0 | 2.4 to 3.1 | **1.65, 1.59, 1.60** |

What stands in the way:

- On loopback, an HTTP call is two round trips in place of one, and TypeScript builds each chain's request on one thread. Either adds 1 to 2 ms, which is below a fifth of any round trip over 10 ms.
- TypeScript writes 40 MB to each chain's socket from that thread. In a profile, `writev` was the largest part that grows with the chains, and then garbage collection and the decoding of the indexes.
- A replica that serves a whole book over HTTP decodes its JSON, forwards it four times, and still evaluates its own chain. The benchmark's HTTP lender is one thread of Node, which may itself limit the faster HTTP rows.
- Whole verdicts of four chains are four times the bytes to decode.

### What a further chain costs the lender

Each row that missed was profiled. For a TypeScript book of four chains, the thread spent 360 ms on packing the wallets, 140 in `writev`, 120 in garbage collection, about 100 on copies of request bodies and
about 90 on outline indexes. A book of checksummed addresses, as most exports have, was never measured, and took over twice as long: each batch was encoded as text for each chain.

Gains by themselves, for 2M wallets, with everything on four cores at a load of 45 to 65. They are CPU times, and vary by a third between runs.

| Change | Gain by itself |
|---|---|
| `packed_checksums`: a bit for the case of each digit, which the replicas verify | With the next three, a checksummed book's thread: 4.3 to 5.1 s before, 2.0 to 2.6 after |
| Packing from UTF-8, two digits a lookup, 256 wallets at a time | 290 to 390 ms before, 200 to 240 after. One buffer for a whole batch gained little (290 to 310), and one joined string nothing. |
| Batches of 40,000 | None. I expected a quarter of the requests to show, but decoding the longer arrays of indexes rose from about 60 to 180 ms, and garbage collection doubled. |
| `packed_outline_indexes`: 2 bytes for each wallet | None that shows with batches of 10,000 |
| Both | 1.8 to 2.5 s before, 1.5 to 2.2 after. The limit is 32,000, so that checksums and the largest filter still fit in 1 MiB. |
| The CLI reuses the buffers of encoded batches | User time, CSV: 5.8 to 6.3 s before, 5.1 to 5.4 after. JSON Lines: 7.7 to 9.0, and 5.6 to 6.6. |

| Not built | Why |
|---|---|
| TypeScript sends each batch once, to `CombinedService` | It would divide the upload by four, but one chain's replica could then state another chain's part. |
| `node:http` in place of `fetch` | Sending four chains' encoded batches took 210 to 370 ms of the thread, and 700 to 820 with `fetch` (1,530 in a first run). But browsers and the option `fetch` would need a second transport, and the rest of the work would still exceed the target. |
| Only one chain gets checksummed text | Its outage would leave the checksums unverified, or repeat the batch. |
| A parser for the JSON array of wallets, in front of `protojson` | It is 20% of a forwarding replica's time, but a second parser of untrusted input. |
| A replica calls its own chain in memory | Forwarding is about 18% of its time, and its own chain a quarter of that. Failover would need a second path. |
| Writeback of the CLI's output while it runs | The final `fsync` took 0.11 s for four chains and 0.09 for one; in JSON Lines, 0.63 and 0.41. |

Four chains of 4 cores and a lender with 16, as above, in three runs that alternate with the code before (4564387f). Each figure is a median of three books or 301 reads, in ms, as combined / slowest chain.
The host was busy: the cores together waited 262, 15 and 121 s for it in the runs before, and 297, 1 and 58 s after. So the second run is the one to compare. Rows without a "before" ran only after.

| | | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| TypeScript book | Before | 2,628 / 1,296 = 2.03 | 1,608 / 779 = 2.06 | 2,610 / 1,265 = 2.06 |
| | After | 1,746 / 871 = **2.00** | 1,270 / 653 = **1.94** | 1,366 / 684 = **2.00** |
| The same, checksummed | Before | 5,441 / 2,072 = 2.63 | 3,421 / 1,337 = 2.56 | 5,503 / 2,038 = 2.70 |
| | After | 2,737 / 1,562 = **1.75** | 2,256 / 1,256 = **1.80** | 2,058 / 1,282 = **1.60** |
| `fetch` alone: batches of 10,000 that are already encoded, without events | | 950 / 335 = 2.83 | 763 / 339 = 2.25 | 662 / 432 = 1.53 |
| CLI book, CSV | Before | 7,768 / 3,831 = 2.03 | 4,797 / 4,060 = 1.18 | 4,899 / 4,083 = 1.20 |
| | After | 4,538 / 3,610 = **1.26** | 3,704 / 2,268 = **1.63** | 3,947 / 3,024 = **1.31** |
| CLI book, JSON Lines | | 6,879 / 4,678 = **1.47** | 3,047 / 3,794 = 0.80 | 4,453 / 4,241 = 1.05 |
| Go book | Before | 1,140 / 664 = 1.72 | 477 / 401 = 1.19 | 742 / 547 = 1.36 |
| | After | 828 / 591 = **1.40** | 499 / 377 = **1.32** | 638 / 464 = **1.37** |
| HTTP book, through one replica | | 2,189 / 1,565 = **1.40** | 1,441 / 1,121 = **1.29** | 2,135 / 1,480 = **1.44** |
| One wallet on loopback: Go | | 1.67 / 1.03 = **1.62** | 0.86 / 0.51 = **1.69** | 1.51 / 1.08 = **1.40** |
| HTTP | | 4.18 / 2.07 = **2.02** | 1.92 / 1.00 = **1.93** | 3.75 / 2.19 = **1.72** |
| TypeScript | | 5.44 / 2.35 = **2.32** | 2.67 / 1.10 = **2.43** | 4.54 / 1.89 = **2.41** |
| `fetch` alone | | 3.11 / 1.58 = 1.97 | 1.65 / 0.79 = 2.08 | 2.34 / 1.24 = 1.88 |

The TypeScript and CLI books became faster, but one chain gained too, so no ratio reached 1.2. What stands in the way:

- **TypeScript:** `fetch` by itself takes twice as long for four chains as for one, with one wallet or 2M. It copies each body, and has one thread. For the book, its 763 ms are already 1.17 times one chain's whole time, before any wallet is packed.
- **One wallet over HTTP** is one chain's call and then Go's combined read: 1.00 + 0.86 ms, against 1.92 measured. The other chains are other processes, so that hop stays.
- **One wallet in Go** adds 0.35 ms on a quiet host, where a fifth of one chain's time is 0.1 ms. It waits for the slowest of four reads, each of which took 0.34 to 2.4 ms. With 0.35 to 1.6 ms added in Go, HTTP and TypeScript, the target holds from a round trip of about 7 ms.
- **A book through one replica** costs that replica 5.1 to 5.5 s of CPU time, and one chain's book 3.0 to 4.1 s (four busy cores).
- **The CLI** writes 283 MB of CSV for four chains and 181 MB for one; as JSON Lines, 2,445 and 845 MB. Its `write` calls took 0.86 and 0.48 s, and 2.4 and 0.6 s (busy). That does not explain run 2, where four chains' CSV took longer than their JSON Lines.
- **Go's book** met the target in the earlier runs, when one chain took 507 to 591 ms. One chain now takes 377 ms, and four add 120 ms. The cause was not profiled. A guess: each of the 16 batches in flight waits for its slowest chain, while the others idle.

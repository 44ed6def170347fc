# The omission check and histories, from a set of proven events

## Problem

Before it signs, a client checks that its claim lists every event that the registry holds in its scope. It read `GetHistory` for that, which took 42% of the
replicas' time in the main job. The state indexes only the last members of a claim on a wallet, so each page also decoded every overlapping body. A wallet of 9,662
events took 0.11 s with one claim and 2.9 s with 365, and failed with 1,500. Anyone can add such claims.

## Options

Upkeep is CPU time on each replica, for a claim of the standard mix, which has 152 members on average. The first four rows come from prototypes whose positions
were already sorted by kind, so they read no body, and had no attestor epochs.

| Option | Result |
|---|---|
| Compare counts | Misses 43% of the omissions |
| A Pebble key for each member | 160 µs of upkeep |
| Sorted chunks of every member in Pebble | 41 µs |
| The same chunks in an append-only file | 7 to 11 µs and 0.8 kB. A check of 10,000 members takes 0.11 to 0.16 ms. |
| Chunks of every member, with the kinds read from the body, as seals require today | Not built as a whole. Merging costs 0.19 µs a member and 10 µs a claim, which gives about 32 µs; up to 2.5 times that on a saturated machine. 40% of it is decompression. |
| **Chunks only where claims overlap or are small** | **About 2.6 µs**, from a 10 s profile of a replica and the mean rate of its run of 2M claims. 0.66 MB beside 148 MB of bodies after 40,000 claims. |
| Merge only when a query comes | Not built: the first check after 1,500 claims of a third party would pay for all of them, on each replica |
| Check at the seal, without a call | Not built: the false claim would already be signed, and a gateway would have seen it |

Nearly all members of a real book are in a wallet's first claim, or in renewals and splits that do not overlap it. Their positions are already sorted and local,
in the state. Copying them buys nothing, and would make every replica read every body, also during a rebuild and once bodies live in an archive. So such a claim
stays *separate*: the set stores only its range. A claim is merged if it overlaps a separate one, or has under 128 members and is not the wallet's first.
With so few members left to merge, the chunks stay in Pebble, which supplies checksums, snapshots and crash consistency. The append-only file would save little.

## Design

- **The answer depends only on the view.** A query unites the match index, the chunks, the separate and pending claims, and the claims that the set has not reached,
  which it finds by address. Each entry has the lowest sequence that proved it, so a set that is ahead of the view is exact too. A failed, foreign or absent set is the
  case in which it has reached no claim. So lag, damage and rebuilds need no protocol of their own.
- **Most queries never reach the set.** The match index has each claim's last member of each kind, so one lookup shows that a wallet has nothing from some height on.
- **A body is needed only to tell kinds.** If a claim's filter is a subset of the query's, its local positions are the answer. Otherwise the query loads the body, or fails with
  `UNAVAILABLE`, and asks for that claim to be merged.
- **Revocation** is by stream: a chunk's key has the epoch of the latest unfreeze before the claim, which every rotation shares.
- **Histories need the events.** 1,500 claims that each add six events would still cost 1,500 bodies. A claim of whose members under half are new therefore also stores those, as an extract.
- **`ListRequiredMembers` returns positions,** and does not take them. The answer for a new wallet is empty, so the request fits a batch, and the client need not decompress its claim.

## Results

`go test ./internal/node -run '^$' -bench OverlappingClaims -benchtime 10x`, on three cores of a machine at a load average of 130 to 530. Old and new alternated, three runs each.
The wallet has 9,662 events of 256 random bytes of data.

| Claims | All pages of `GetHistory` before, ms | Now | The replica's CPU time before | Now | `ListRequiredMembers`, ms |
|---|---|---|---|---|---|
| 1 | 110 to 143 | 88 to 99 | 103 to 119 | 76 to 84 | 1.6 to 2.8 |
| 365 | The call failed, in one run | 52 to 74 | | 42 to 49 | 2.2 to 2.7 |
| 1,500 | The call failed, in one run | 71 to 77 | | 49 to 57 | 2.9 to 3.9 |

An earlier run on a more contended machine took 386, 128 and 313 ms, beside 288 ms for the old code with one claim. Many claims are faster than one, because each page then decodes small extracts
in place of the whole body.

`./internal/registry/provenset`, `Rebuild`, gives µs of CPU time for a wallet. It includes opening and flushing the database.

| Members of each claim | One claim | Two equal claims | Three |
|---|---|---|---|
| 0 | 0.6 | 1.0 | 1.4 |
| 20 | 1.7 | 15 | 16 |
| 2,000 | 5.2 | 386 | 330 |

The third claim is free because the set remembers the roots that it has merged. The workload `end-to-end` repeats its bodies, and would otherwise pay for a merge of each.

In the run of 2M claims on separate machines, a profile of one replica had 1.9% in the check and 1.2% in the upkeep, without their HTTP requests.

## Overlapping claims

`end-to-end` no longer repeats its bodies. Its claims are random ranges of a limited number of wallets, so the merges were [a fifth of the replicas' CPU time](replica-cpu.md). The set now first looks up a claim's positions, which are
local, in the wallet's chunks. A claim without a new member needs no body, and of any other only the new members are grouped and merged.

| Share of the replicas' CPU time, on four busy cores; one run each | Upkeep | Of which the comparison |
|---|---|---|
| Before, 10,000 to 25,000 claims into the run | 14.5% | |
| Skipping only claims without a new member, likewise | 15.0% | 2.6% |
| Also skipping the held members of the others, 15,000 to 40,000 claims into the run | 12.6% | |
| The same 80,000 claims into the run, before its buffer was reused | 10.0% | 3.5% |

I expected most claims to have no new member from the start. That holds only once the wallets are covered. About half of what then remains is the seeks and the read of a pack for each small claim. Leaving up to eight of those
unmerged was not built: after an eviction, each would cost every query a read from the archive.

I also removed the table of merged roots, as redundant. In `surge.json`, which repeats its bodies, the upkeep then rose from 1.6 to 4.1 of 43 CPU seconds, so claims of 128 members or more use it again.

## Wrong guesses and limits

- I expected the model test to cover everything. Three of six mutations survived it: keeping the later of two sequences, a root without its epoch, and no second search after damage.
  Each now has a test of its own.
- The first query with a narrower filter than a wallet's separate claims loads each of them that it overlaps. That is bounded by the wallet's distinct events, and happens once on each replica.
- A page of a history loads one body for each claim that first proved one of its events. False claims with interleaved members on a wallet of a million events can make that 100.
- While the set is rebuilt, the cost again grows with the wallet's claims, by their positions and not their bodies.
- A verdict also uses the set, [after an unfreeze](bug-unfreeze-uncovers-older-event.md).
- If a seal carried its members' kinds, neither a merge nor a check would need a body. A count of events for a credit summary would still have to read the separate claims' positions.

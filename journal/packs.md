# Packs

## Problem

On five replicas of 8 cores the rate stopped at 15,500 claims a second with idle processors. The leader sent 12.4 kB for a claim, and its link carries 335 MB/s.
Bodies up to 4 KiB went through the log, and each larger one through one replica, which made four calls and had it synced five times. Either way a replica sent every byte four times.

## Design

Whoever verifies claims asks a follower which of them it would seal, groups those bodies into a pack, sends the pack to the voters or to the archive, and then commits all seals in one command.
The first accepted seal gives the pack a number. Each replica follows that table with a cursor.

| Question | Chosen | Rejected, and why. None of these was built. |
|---|---|---|
| Check before the write | One more call for each batch | Writing first and charging a quota: an unfunded account or a resend would store bytes, which it cannot today. |
| Who sends the copies | The verifier, to every voter | A majority only, with the others fetching: two of five copies would leave the replicas' links, and gateways are what one can add. |
| The leader's copy | Sent at once, but it waits up to 20 ms to share an fsync, and still counts | Sending it after the others, which needs a timer to hedge |
| Files | Segments of 128 MiB with a Pebble index | A file for each pack: one claim in two seconds is 110M packs in seven years. [body-storage.md](body-storage.md) measured ten times the CPU time. |
| Old bodies | Each is a pack of its own, named by its claim id and verified by its members root | Rewriting them: apply cannot read bodies to agree on a hash, and a v0.1.0 body has other bytes on a restored replica. Nothing is rewritten, so a kill loses nothing. |
| What is sealed | A mark in the local index, set as the cursor passes | A lookup by name in the state, which apply would have to maintain |
| Hidden copies | The index lists every copy, and marks those that it does not trust | The old search of all segments, which peers started and backups and audits had to drive |
| Damage | A pack is merged from the intact entries of its copies | A whole intact copy only: five flipped bits in five different bodies would lose 1 MiB. |
| Backlog | Claims with members are refused while two healthy voters each lack 1 GiB | Refusing for one, which would let a slow replica set the pace |

The protocol's decisions are in `packcore`, which has no goroutine, clock or socket. It sees a hung disk by the age of its jobs, which ends the known issue of a membership change that waited for ever on a hung
`bodies/`. The other known issue remains, and I believe that no protocol removes it: a copy that is damaged after it was read still counts.

## Results

The first measurements were lost with their machine. These were taken afterwards, with the changes of [path-pacing.md](path-pacing.md).

### The routes

One gateway, five replicas and the archive on six cores of a busy machine, with 24,000 prebuilt claims of the standard mix at 2,000 a second: `bcr-harness run --gateways 1 --archive URL`.
Each range is three runs. Bytes are those of system calls, for each claim, and include the start of the cluster: 17 kB read and 9 kB on disk for the replicas.

| | To the replicas | To a directory | To SeaweedFS |
|---|---|---|---|
| Five replicas read, kB | 51 to 55 | 25 to 26 | 25 to 27 |
| Five replicas write to disk, kB | 39 to 40 | 20 to 21 | 19 to 20 |
| The gateway writes, kB | 22 to 24 | 7.4 to 7.8 | 7.4 to 8.0 |
| Five replicas' CPU time, µs | 1,157 to 1,453 | 1,375 to 1,463 | 1,122 to 1,432 |
| The gateway's cores | 0.86 to 0.88 | 0.86 to 0.90 | 0.83 to 0.88 |
| The archive's CPU time, µs | | In the gateway's | 161 to 176, or 0.33 cores |
| Seal p50, ms | 43 to 88 | 36 to 41 | 40 to 86 |
| Seal p99, ms | 122 to 903 | 102 to 291 | 122 to 352 |

The archive takes the packs off the replicas: each receives and stores about 4 kB less for a claim. At this rate their CPU time is that of [messages](path-pacing.md), and the other work on the machine hides the difference.
In profiles of `full-book`, storing packs fell from 41 to 5 µs a claim, and the archive spent more than that. So the route saves the replicas' disks and links, and not processors in all.

On [separate machines](whole-book-with-packs.md), in one run of each route at 14,100 and 11,900 claims a second, a replica received about 98 and 36 MB/s, and wrote 128 and 60. A gateway sent 33 and 9.
At 198de90d, profiles of ten seconds gave the five replicas 500 µs a claim at 30,000 a second with every pack, and about 410 at 40,000 to 45,000 through the archive, which took 93% of the bytes of four sampled gateways.

### Against the release without packs

32 otherwise idle cores, no gateway, three alternating runs. The later build also has state format 5 and the cheaper proofs. The first run of a05afb7 was disturbed by its host.

| | a05afb7 | With packs |
|---|---|---|
| A lone empty claim: p50; p99, ms | 7.2, 3.3, 3.4; 33.4, 5.3, 5.2 | 3.7, 3.5, 3.2; 4.6, 4.6, 4.6 |
| A lone claim of 1 to 20 members: p50; p99, ms | 3.9, 3.4, 3.1; 5.1, 4.8, 4.7 | 5.0, 4.4, 4.4; 6.4, 5.8, 6.3 |
| `end-to-end` for 15 s, claims a second | 3,021, 3,257, 3,384 | 7,038, 7,502, 7,589 |
| Its five replicas' CPU time, µs | 4,110, 4,074, 3,938 | 1,779, 1,693, 1,670 |

The lone claims are 350 at 50 a second. A small body used to travel in the log, and now pays 1.1 ms for a round trip and an fsync of its own.

## The simulation

`TestPacksSurviveRandomFaults` runs the real core and store beside the real Raft core. It replaces three replicas in turn and destroys their disks, under kills, power losses, partitions, failing, old, empty and
corrupt disks. Gateways often reach a bare majority, and pause or die before they propose. Ten times a simulated second, an oracle that shares no code with the store parses what a power loss would leave on each disk.

300 seeds passed: 48,183 sealed packs, 18,038 stale ones, 30,448 whose gateway died, 997 old or empty disks and 1,069 corruptions. The archive route is not simulated.

| Planted bug | Caught by |
|---|---|
| A minority suffices; no fsync; the term is taken after the writes; ready without packs; a membership change without packs | The first random seed |
| The collection ignores the expiry index | The second random seed |
| A removal does not read the packs | The 57th random seed, and at once by a directed scenario |
| A seal outlasts its expiry | None of 60 random seeds, because an election makes it stale first. A scenario without faults catches it at once. |

## What failed

- **A deleted segment.** The simulation's sixth seed deleted the active segment. The replica went on acknowledging packs into the unlinked file, as by its code the old store did until its next check. The writer now compares the file's size before each group.
- **A collected segment returned** after a power loss, because its directory was not synced. That cost only space.
- **A slow disk never finished.** A completion failed whenever a job took 10 s, and its repetition started again. The limit now doubles after each such job that ends.
- **Planted bugs "caught" by a wrong oracle.** It first counted unsealed packs as lost, and so reported violations with and without a bug. I only trusted the table above once the clean runs passed.
- **The first comparison measured replicas, not gateways.** On three saturated cores, claims of 140 to 260 kB waited 3 s behind small ones, and the client then bypassed the gateway for 60% of the members.
  The old build did the same. [large-claim-starvation.md](large-claim-starvation.md) has the cause and the fix.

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

RESULTS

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
  The runs above use a client with a longer timeout. The wait was not traced, and the old build shows the same low use of its gateway.

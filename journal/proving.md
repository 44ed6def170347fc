# Proving and uploading members

[The source's CPU time for a claim](proving-cost.md) has the format of the tables that replaced this one.

## Problem

In `end-to-end.json`, v0.2.0's source spent 14,340 µs of CPU on a claim, because it read and hashed each member's whole block.
The index gives a height and a count, but no log index.

## Roofline

Arithmetic, not measurement. Whole stored trees need about 8 cache misses and one event for a member, near 1 µs, but take 68 bytes an
event: 204 GB for the `full` chain, against a limit of 60. Groups of 8 need 8 events read (0.6 µs), 8 leaves and about 25 nodes hashed
(0.8 µs), and three random reads (0.4 µs): about 2 µs. The prover takes 4.6 to 6.6 µs.

## Design

Each block has a table of 64 bytes for each 8 events: their tree node, a Bloom filter that locates the members, and a cursor with
which the chain reads only those events. The simulated chain's cursor is an offset in its pseudorandom stream. An EVM chain's is that
of a compressed frame, so its blocks moved from Pebble to an append-only file. The levels above the groups are recomputed, which
halves the stored nodes and checks each proof against its header. So tables need no checksum, and a missing or corrupt one only costs time.

## Options

Milliseconds for 10,000 members on one core of a quiet AMD EPYC, three runs, each option by itself:
`go test ./internal/source/simulated ./internal/source/evm -run '^$' -bench Prover -cpu 1`. Each is a one-line change of 75dde22.

| Option | `small` chain | Real blocks of 480 logs | Disk for 10,000 real blocks: blocks + tables |
|---|---|---|---|
| Whole blocks (caf9c1d) | 222 to 231 | 1,711 (one run, busy machine) | 241 MiB |
| **Groups of 8, frames of 64, mapped files, 128 blocks a task** | 46 to 48 | 133 to 139 | 263 + 37 |
| `groupDepth` 2 | 33 to 44 | 162 to 182 | 263 + 74 |
| `groupDepth` 4 | 73 to 74 | 176 to 202 | 263 + 19 |
| `eventsPerFrame` 16 | | 85 to 98 | 315 + 37 |
| `eventsPerFrame` 256 | | 287 to 301 | 236 + 37 |
| `ReadAt` in `ReadMapped` | 65 to 71 | 189 to 238 | |
| `blocksPerTask` 1 | 82 to 85 | 202 to 275 | |

Groups of 4 would take the `full` chain past 60 GB. Frames of 16 are faster, but blocks dominate a real source's disk.

On the `full` chain, 1,014 to 1,052 ms became 66 to 69. It builds in 668 s, of which the tables take 126, and peaks at its final 46.4 GB,
of which they take 25.6. `end-to-end.json` went from 1,270 claims/s (1,224 to 1,287) to 5,105 (4,783 to 5,110) at c073f6f, and the
source to 1,450 µs a claim; that commit also has other changes.

## Cold reads

Repeating one claim hides page faults. A new process's first claim on the `full` chain, in tmpfs, takes 517 to 569 ms (1,046 to 1,079
before). With an empty page cache, the claim on real blocks reads 110 MiB instead of 241, in 3.4 s instead of 4.5 on one core and
0.73 s instead of 0.83 on eight (one run, busy machine). Prefetching was not tried.

## Uploads

The compressed form carries the body in place of packed events: 350 to 210 bytes a member in `end-to-end.json`. With one member in each
block of 50 to 150 events it is 393 to 232, of which 220 are sibling hashes that no encoding shrinks.

It was expected to save the replica its compression, but the only simple check that a body is canonical is to compress it again. So it
costs more: 0.60 to 0.67 µs a member (`BenchmarkVerifyMembers`, busy machine). The replica charges the decompressed size to the upload
budget. At first a large claim could fill a small budget by itself, and was then refused on every retry.

## Left alone

`omit_typed_data` takes the handler of an empty claim from 23.5 to 4.2 µs; decoded filters were cached already. In a profile of the
source under `end-to-end.json`, `ListHeights` is 2.5%, matching 7%, reading tables 9%, generating events 15% and hashing 16%. The source is
a quarter of all CPU, so halving any of them would gain under 3%.

## Backfill

Hashing each block twice was the suspect, and it is now hashed three times. Replacing Pebble, and splitting receipts without reflection
(15% of the CPU), took `BenchmarkBackfill/source/raw` on 8 cores from 863 to 1,050 blocks/s to 1,175 to 1,330. They were not timed separately.

# The header table

## Problem

Verifying a member needs its block's events root. The table of 40M roots must fill in 2 minutes, be usable at once after a
restart, detect corruption, be repairable while the source is down, and forget the heights that an unfreeze discards.

## Options

| Option | Size at 40M blocks | Outcome |
|---|---|---|
| A checksum for each chunk, verified at first use | 1.60 GB | Not built. It misses damage after that first use, needs ordered writes for the growing last chunk, and a durable truncation. |
| Whole headers, so that a peer's chunk can be proven | 2.88 GB | Not built. Replicas do not lie, so the proof adds nothing to a checksum. |
| **A checksum for each entry, verified on every read** | 1.76 GB | Chosen |

The checksum also covers the source id, the height and the number of the last unfreeze that discarded the height. That
removed all metadata, every fsync and the truncation: an entry that is absent, torn, misplaced or discarded fails the same
check and is fetched again. It also stops a peer that has not applied an unfreeze from supplying discarded roots.

A zero entry is rejected explicitly. With 32-bit checksums and 40M heights, about one source in a hundred would otherwise
have a height at which an unwritten entry is valid.

## Measurements

One replica with an empty table, and the full chain served on loopback, on a 32-core machine at a load average near 135.
Times run from the start of `bcr node` until `bcr_headers_verified` reaches 40M.

| | Three runs | Replica CPU | Source CPU | Peak resident memory |
|---|---|---|---|---|
| Fill from the source | 10.3, 9.2, 10.8 s | 25 to 26 s | 10 to 11 s | 181 to 217 MiB |
| Check of a full table after a restart, warm cache | 1.2, 1.2, 1.5 s | 2.5 to 2.7 s | | 66 to 104 MiB |

Lookups do not wait for that check. The fill is eleven times faster than its target with six workers, so it was not tuned.
The fill from peers was not timed at this size.

## Batched lookups

Lookups were a quarter of verifying a claim. Each misses the CPU cache, and the checksum between two lookups kept the misses
from overlapping. Copying 32 entries first, and then checking them, costs 103 to 166 ns for each of 1M random heights,
against 292 to 387 ns (three runs on a busy machine).

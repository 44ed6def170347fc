# The header log and the attestor's state

## Problem

A refutation proves a header against its claim's checkpoint, which can be any earlier one. So the source needs every
node of an RFC 6962 tree over 40M headers, within a disk budget that it shares with the index.

## Stored levels

A record is the block hash, timestamp and events root with a checksum: 76 bytes, against 144 for a whole header. Nodes
below `tileLevel` are recomputed from the records. Times are of a whole omission proof on the small chain
(`BenchmarkProver/omission`, three alternating runs, load average 38 on 32 cores); sizes are calculated.

| `tileLevel` | Bytes per header | At 40M | Omission proof |
|---|---|---|---|
| 0 (every node) | 148 | 5.9 GB | 51, 52, 58 µs |
| **4** | 80.5 | 3.2 GB | 77, 81, 85 µs |
| 8 | 76.3 | 3.1 GB | 98, 94, 88 µs |

Level 4 saves 2.7 GB for 30 µs, against a budget of 2 s. Level 8 saves little more.

## One pass or two

The index's scan could also compute the headers, which would generate and hash each block once. But its ranges finish
out of order, so the log would need holes and a recovery of its own. Instead the headers are built first, and the scan
checks each block against its header. That keeps the log append-only and gives the source the same check as a remote
index builder. The header pass took about 3 s of the 16 s in which the medium chain was built.

## Never signing twice

A log that shows only durable headers covers crashes. It does not cover an operator who deletes a corrupt log and
rebuilds it from another endpoint. So the highest signed checkpoint is stored beside the log before its signature exists,
and every signature requires the log to reproduce it. Signing any lower height is then safe, which lets a source ask
attestors with different heads for one common height.

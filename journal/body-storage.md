# Storing and replicating bodies

[packs.md](packs.md) has the current design, which keeps these segments.

## Problem

At 10,000 claims a second, the standard mix gives each replica up to 3,000 bodies and about 80 MB a second. Each body
must be durable before its seal is proposed, on the disk that the Raft log also syncs. Bodies are never pruned, and a
restart may take 5 s.

## Options

64 writers stored 25,600 random bodies of 27,000 bytes, each durable before the next. The three designs ran in turn, three
times, on a 32-core machine at a load average near 145, so the rates are noisy. The bytes written are not.

| Design | Bodies/s | p99 | CPU per body | Bytes written per byte |
|---|---|---|---|---|
| One file per body, with fsync of file and directory | 3,130, 2,940, 3,968 | 66, 182, 51 ms | 829 to 1,386 µs | 1.00, plus file system metadata |
| Pebble values (64 MiB memtable, no value separation) | 5,673, 6,124, 6,429 | 124, 210, 128 ms | 287 to 296 µs | 2.96 to 3.09 |
| **Append-only segments, with a Pebble index** | 4,322, 7,933, 9,299 | 103, 21, 17 ms | 72 to 91 µs | 1.01 |

Pebble was faster in the first round. Segments win on CPU and on bytes written, and Pebble's factor of 3 was reached with
only 0.7 GB stored. The first two designs were a few lines each in a scratch program, and were not committed.

An index in memory was not built: 16 bytes for each of 30M bodies is 480 MB, to be loaded at every start. With the Pebble
index, a store of 20M bodies of 16 bytes opens in 0.40 s (one run, warm cache):

```sh
go test ./internal/node/bodies/bodystore -run '^$' -bench 'Put/bytes=16$' -benchtime 20000000x -cpu 4
```

[body-compression.md](body-compression.md) has the encoding of a body, and [bulk-refutation.md](bulk-refutation.md) the size
of a write.

## Transport

`crypto/tls` makes a system call for each record of 16 KiB, so the transport buffers 64 KiB below it. For 3,000 calls of
256 KiB (`BenchmarkCall`, alternating, on a busy machine), the CPU fell from 6.45, 5.63 and 5.44 s to 5.06, 4.71 and 5.39 s.

## Retention

The design extends each body's `keep_until_index` on every write, which needs a lookup and a second record type. Instead,
a retry appends the body again, and each record carries the maximum index of all records so far. Retention can then only
grow, segments expire in order, and deletion needs one comparison: does the index still point at this record? The cost is
that orphans stay until their segment is closed, and for ever in a segment with under 20% garbage.

## What failed

- **Retrying the index's writes.** Pebble ends the process on a manifest error, so the first version blocked each failed
  write until it succeeded. That cannot cover `Open`, so a replica could not start on a full disk. The index now shares
  `internal/base/failstop` with the state, and is reopened and replayed after an error.
- **Repairing into a deleted segment.** A test replaced the active segment's file. The repair was appended to the unlinked
  file and was lost again. The writer now leaves a segment after any failed read of it.
- **One rule for "complete".** A starting replica skips a body that no reachable peer has, or one lost body would keep it
  down for ever. Membership changes used the same rule, so removing two disconnected replicas could remove the only
  copies. A review found this; no fault run did. A membership change now skips a body only if every replica lacks it.

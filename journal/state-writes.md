# The cost of a claim in an aged state

## Problem

A replica's state cost 54 µs a claim when empty and 121 µs at 6M claims, on each of five replicas. In a profile at that size,
half was compaction and a quarter apply. Of about 12 keys for a claim, four only wrote and then cancelled an entry.

The roofline is about 15 µs without reads, by estimate: 1,100 bytes through four passes at 1.5 GB/s, and three keys at random
positions, each with one skip-list search of 1.5 µs and eight rewrites of 0.3 µs.

## Result

`go test ./internal/registry -run '^$' -bench SealAndFinalize -retained 5000000 -benchtime 1000000x`, in µs of CPU for a claim on
one replica. One run each, at the same time, on tmpfs and 32 cores with a load average of 80. Reads are a fifth of those of
a claim, and the background includes the garbage collection of the benchmark's own entries.

| Commit | Seal | Tick | Background | Reads before a seal | Reads of a verdict | Sum |
|---|---|---|---|---|---|---|
| 6968553 | 23.0 | 11.3 | 80.4 | 6.3 | 16.4 | 137 |
| The parent of a2b5658 | 24.1 | 4.8 | 37.9 | 5.4 | 15.3 | 88 |
| a2b5658, which writes the same | 22.8 | 4.5 | 30.3 | 4.8 | 14.4 | 77 |

A claim now writes about 7.6 keys, counted from the code. What remains is flat: skip-list searches, Pebble's merging and
table writing, and one iterator for each level in every read.

## Each change

These runs use a model at a quarter of the size: 1M retained claims, and a quarter of every Pebble size. It gave 121 µs
for the old code. The variants of a run ran together; identical ones differ by up to 3 µs. An option was kept if it saves about 5 µs,
which is 3% of the target of 800 µs for five replicas.

| Change | µs saved, by run | Kept |
|---|---|---|
| Base level of 64 MiB in place of 256 | 22 | yes; 32 MiB is no better |
| The seal writes the span, and a read derives its stage | 15, 14, 10; 4 before the tuning | yes |
| Consecutive claims with one deadline share a queue key | 15, 13, 13 | yes |
| They share a settlement key | 9, 7, 9; 2 before the tuning | yes |
| Memtables of 48 MiB, so that the log's sync interval causes the flushes | 4 | yes: a constant |
| Files of 64 MiB below level 0 | 5 | yes |
| Five more file boundaries between tables | 2, 1, 1 | yes: 12% fewer bytes compacted |
| vtprotobuf | 7, 6, 4; 2 on a quieter machine | yes, narrowly: half of it is on the apply thread |
| Buffered files | 2, 1, 2 | deleted |
| Reuse of wallet iterators | 0.7 | deleted |
| Remembering that a wallet with many claims has no match (a2b5658) | 0.4, at 2M claims and with a query that matches nothing | reverted |
| No claim id in a span | 1 | no |
| MinLZ; no compression; blocks of 16 KiB; one-level indexes; a level multiplier of 6 | 0 to -5 | no |
| A level-0 threshold of 4 | -7 | no |
| One file for a flush, without boundaries | -4 | no |

Claim records in an append-only file were not built. They need their own snapshot, hash, truncation and migration, and
the append-only tables are now compacted about once.

## Migration

| Option | Result |
|---|---|
| Rewrite the state into a smaller layout at the upgrade | Not built. It needs twice the disk and minutes of downtime, for an estimated 7 µs from merging two wallet keys. |
| Make each new encoding an extension of the old one, which old entries still write (chosen) | Three conditions on the rules version. The hashes of v0.1.0 and v0.2.0 stay pinned. |

v0.2.0 would take the span of an open claim for a final one, so the state's directory is renamed to format 2. A state of 20M
claims and 4.9 GB that the code of v0.2.0 wrote opened in 2.4 s. Its 2M open claims then became final in 27 s of back-to-back ticks.

## Costs and wrong guesses

- We expected the layout of the surviving keys to matter most. It hardly does: each compaction of level 0 rewrites the whole
  base level, whatever that holds.
- With the new keys and a base level of 256 MiB, a claim cost 165 µs. Level 0 kept the files of the append-only tables. By
  Pebble's source, they join a compaction only below 25 times the file size, and their count then triggers one after each flush. Hence the larger files.
- While an older claim is open, a span's stage needs its settlement. A seek for each made the first scan of 250,000 spans take
  0.4 s in place of 0.12 s, and 1.3 s with mixed windows. With a bitmap it takes 0.13 and 0.38 s.
- Claims with different windows that alternate share no keys, and cost about 20 µs more.
- A mass expiry now writes too little to fill a memtable, so apply starts a flush whenever the open claims fall by 131,072.
- In a profile of the first 20 s of an overloaded cluster on 6M claims, apply, flushes and compactions were 8% of the replicas'
  CPU, id lookups 3% and verdicts 30%. Two fifths of the last were full scans of wallets whose summary was not yet cached.

## An edited genesis file

| Option | Result |
|---|---|
| A hash of the genesis in the state | No: it changes the hashes of released rules, and a wiped replica has none. |
| A hash in the TLS protocol name | No: the error names no field, and the chain id could not be added to one replica at a time. |
| A hash of each field beside the state, which peers also compare (chosen) | A state of v0.2.0 has none, so its source and balances are compared with the file instead. Its first limits and sweep quorum are unknown. |

# Compressing bodies

## Problem

In a profile of the standard mix at 7,000 claims/s, zstd was 8% of the replicas' CPU (145 µs a claim), as much as
verifying the proofs. Its fixed cost of about 14 µs also fell on each claim with one member.

## Options

Token transfers of the 60 busiest wallets in 60,000 blocks of the `medium` chain: 500 member sets for each size, and 12 of
10,000 members. One run on one core of a busy machine. A packed member has 169 bytes. Each cell is per member.

| Members | zstd, fastest level | S2 | **Field by field** (e16a67a) |
|---|---|---|---|
| 1 | 14,658 ns, 146 bytes | 887 ns, 136 bytes | 441 ns, 115 bytes |
| 10 | 2,199 ns, 51 bytes | 355 ns, 55 bytes | 240 ns, 41 bytes |
| 100 | 676 ns, 34 bytes | 505 ns, 42 bytes | 141 ns, 30 bytes |
| 10,000 | 581 ns, 27 bytes | 552 ns, 35 bytes | 137 ns, 24 bytes |

A general compressor spends its time searching for matches at every byte. Members are 32-byte words, and a word repeats that
of the previous event, repeats an earlier one, or is a number with leading zeros. So one comparison and one hash lookup for
each word find nearly everything. I expected to lose some size without entropy coding, but what remains is addresses and
amounts, and delta-coded positions gain more.

The simulated amounts are random. Round amounts of a real chain, and data that is not aligned to words, may favor zstd;
that was not measured. zstd remains only to read the bodies of v0.1.0.

`go test ./internal/node/packs/packcodec -run '^$' -bench Compress` measures the chosen encoding.

Comparing and copying repeated words inline, without a call (9f391cea), was not kept. In three rounds on one busy core, compression went from 102, 107 and 112 ns a member to 95, 97 and 108, and decompression from 128, 136 and 150 to 122, 129 and 130.

# Hashing members

## Problem

Verifying members is most of the work on a large claim. A member alone in a block of about 100 events needs one leaf of three
SHA-256 blocks and about 8.6 inner nodes of two: 6.6 for its path, one for the block's leaf count, and one for the members tree.
The goal was 0.7 µs a member. The first version took 2 µs.

## Options

`go test ./claim ./ledger -run '^$' -bench 'VerifyMembers|EventsRoot' -cpu 1` on one core of an AMD EPYC (family 26) with SHA-NI
and AVX-512. The four binaries ran alternately, six times each, while other work kept the load average between 20 and 160 on 32
cores. Ranges are the best and the worst run, in ns. Each row adds one change to the row above.

| Commit | Change | Member of 10,000 | Member of 100 | Member of 10 | Single member | Event of a 75-event root |
|---|---|---|---|---|---|---|
| `645c4b6` | `crypto/sha256`, one hash at a time | 1,897 to 2,587 | 1,488 to 2,232 | 1,615 to 2,249 | 2,520 to 3,520 | 335 to 474 |
| `094ada9` | Inner nodes with gohashtree | 919 to 1,386 | 840 to 1,127 | 947 to 1,314 | 1,548 to 2,977 | 268 to 370 |
| `2d5d0aa` | Own 16-lane AVX-512 kernel, also for leaves | 666 to 1,051 | 479 to 735 | 691 to 1,174 | 1,787 to 2,872 | 112 to 186 |
| `066cf2a` | Event counts ahead of the multiproofs (kept) | 520 to 673 | 444 to 529 | 659 to 939 | 1,864 to 2,525 | unchanged |

## What we learned

- We expected gohashtree to be enough, and chose 64-byte inner nodes for it. But it uses SHA-NI wherever that exists, even if
  AVX-512 does too, and it cannot hash leaves, which dominate an events root. It remains the path for fewer than 16 nodes and
  for CPUs without AVX-512, where the second row is the figure to expect.
- Leaves differ in length, so `LeafHasher` queues them by padded size and hashes a queue when it has 16.
- With the kernel in place, the profile put 16% of the time in the loop that reads each block's event count. The count stood before
  the block's multiproof and determined its length, so each read waited for the previous one, through a 4 MB request. That was the
  reason to move the counts into a section of their own. It matters only for large claims.
- In the same profile the hash instructions were 40%, and gathering and scattering nodes around them 12%. So the floor with this
  kernel is near 0.3 µs a member. Reading through pointers in the kernel could save part of the 12%; we did not try it.
- A claim with one member gains little, since its hashes depend on each other. Its signature costs 50 µs anyway.

## Filters

Parsing 53 terms, as many as `never-liquidated` has, from clauses takes 63 to 109 µs, more than the signature. So the Go client sends the
canonical encoding, which a cache of 256 filters resolves in 0.17 to 0.28 µs.

The same cost surfaced in `bcr claim list`, which parsed every claim's filter to name it. Comparing the clauses instead took 1,000
claims from between 118 and 160 ms of CPU to between 47 and 85 ms.

## Without AVX-512

A profile of a source on such a processor had 17% in `crypto/sha256`, for leaves. With the SHA extensions, one message waits for the latency of each round, and the call's padding and copying took another third.
A second kernel interleaves two padded messages from the same queues. It also takes a queue's remainder of up to 8 leaves where there is AVX-512. That bound is from arithmetic, and was not tuned.

With `GODEBUG=cpu.avx512f=off`, [proving a member](proving-cost.md#format-4-and-packed-groups) fell from 4,055, 2,589 and 3,321 ns to 3,726, 2,226 and 2,929. With AVX-512 it fell by 1 to 2%. Verification uses the same code, and was not timed.
Inner nodes stay with gohashtree, which took about 37 ns for the two blocks of one.

## The rest of a verification

On separate machines, verifying members was 41% of a gateway. Of that, hashing was 29%, decompressing into a new buffer 20%, compressing again to check that the body is canonical 12%, and reading the events roots 11%.

`VerifyMembers/10000/compressed`, with two versions on one core at the same time, three times:

| Change | Gain by itself |
|---|---|
| **The verifier uses the prover's loop,** which schedules no pointers, and a closed form for the number of siblings | 2 to 4% |
| **Matching by the last 8 bytes of each slot** | 2 to 3% |
| **`VerifyForSeal` decompresses into reused memory,** and copies only the last matches | 1 to 4% |
| Queues of 128 leaves, which [the source needs](proving-cost.md#local-changes-and-their-limit) | None |
| Reading a position's three varints without branches | None |

Together, a member went from 707, 1,040 and 872 ns to 655, 979 and 793, and without AVX-512 from 1,180, 1,057 and 1,092 to 1,107, 988 and 995. The reused memory should gain more on a gateway, whose new buffers are cold; that was not measured.

The roofline of 60 µs a claim is the hashing alone without AVX-512: 21 blocks a member at 18 ns. Checking the canonical form during decompression could save about a tenth more, but would state its rules twice.

# The client's CPU time for a claim

## Problem

A claim of the standard mix cost the Go client 410 µs, against a roofline of 64 and a target of 150. In the first run of 2M claims on separate machines, a generator spent 900 µs, with its verdicts.
Its profile had net/http throughout, and a replica's had 31% in `conn.serve` against 4% in multiplexed calls.

[Multiplexing](multiplexing.md) formed a batch from a third of the calls in progress with one method on one replica. A claim spends 50 ms in its commit and 2 ms in each read, and the reads were spread over five
replicas. So about two overlapped on each, and nearly every one had its own request. Calls of a source were never batched.

## Changes

`go test ./client -run '^$' -bench ClaimHistory -benchtime 12000x` runs 1,024 borrowers over TLS against stubs in another process, on three cores. Figures are µs of the client's CPU time for a claim.
Other work on the machine changed them by a factor of two between rounds, so compare within a column. Each row includes those above it, and the first already has [one call for the plan](planning.md).

| Change | Unlimited rate, four rounds | 2,000 a second, the same rounds |
|---|---|---|
| None | 1,044; 462; 543; 1,118 | 931; 670; 799; 1,099 |
| `BatchPrepareClaims` | 577; 362; 788; 752 | 765; 634; 1,159; 781 |
| A batch's size also follows all calls in progress | 442; 276; 650; 394 | 742; 513; 731; 535 |
| A call joins an open batch before the load selects a replica | 411; 288; 644; 392 | 582; 484; 745; 497 |
| The first call of a source runs on the caller's goroutine | 371; 299; 689; 289 | 525; 564; 781; 431 |

The first two changes are clear gains. The last two are within the noise, apart from 13 and 18 fewer allocations at the unlimited rate. The first and the final code, alternately, three times on a steadier machine:

| | Before | After |
|---|---|---|
| Empty claims | 270 to 295 | 175 to 183 |
| Standard mix | 365 to 394 | 237 to 240 |
| Standard mix at 2,000 a second | 555 to 608 | 384 to 432 |

**The target of 150 µs is missed.** The profile of the mix is now flat: system calls 16%, allocation 14%, the signature 12%, copying and clearing memory 12%, TLS encryption 8%. An average claim is about 36 kB,
which the client downloads, decodes, encodes and uploads. The next step would be to pass those bytes through without a copy, or to let the source send them to a gateway itself.

A later profile was as flat. Passing the bytes through would save at most the two copies in Connect's codec, about 6% of it, and was not built. With a sharded source the client also [merges the parts](claim-parts.md), which adds about 180 µs
on a busy machine. On separate machines, receiving and sending 35 kB takes 260 µs by itself, so the target is out of reach there while proofs pass through the client.

## Rejected

- **Counting the calls of the whole process** gave the third row. But unrelated clients in one process would then delay each other's calls, so a client now counts its own claims. That version was not kept.
- **Streaming all results of a source's batch,** as `Multiplex` does, was not built. A proof of 3 MB would hold its batch's slots and need a second copy. A batch instead answers claims of up to 100 members, which
  are 95% of the mix. The source refuses a larger one after counting it, and the client repeats that one alone.

## One claim through each interface

`go test ./cmd/bcr -run '^$' -bench 'Features/.*/submit' -benchtime 9x`, in ms: the medians of three alternating runs on three busy cores. Each repetition has a higher bond, so the registry already holds its members.

| Interface | Empty, v0.5.0 | Now | 10,000 members, v0.5.0 | Now |
|---|---|---|---|---|
| Go over gRPC | 4.9 to 7.1 | 3.4 to 7.4 | 151 to 163 | 56 to 61 |
| Go over JSON | 8.3 to 13 | 4.8 to 21 | 300 to 351 | 101 to 107 |
| Command line | 34 to 41 | 35 to 52 | 244 to 260 | 97 to 140 |

The gain is the [omission check](proven-set.md). Empty claims show only noise, and two of the three new JSON runs were slower.

TypeScript was the worst gap (`node test/web/claim-time.benchmark.js`): 963 to 1,127 ms of CPU time for 10,000 members, much of it in the garbage collector. viem's `bytesToHex` appends two characters at a time, and each string stayed
a tree of that many nodes. Decoding a buffer instead, and reading numbers through a `DataView`, gives 517 to 608 ms. The next largest part of the profile was SHA-256 in JavaScript.
An empty claim took 89 to 180 ms of CPU time before and 175 to 222 after two calls were removed, at a load average of over 300 and with the JIT still cold. That measures nothing.

## The generator of a whole book

A profile of `full-book` with `perf`, grouped roughly by the deepest function of the project, of 416 µs a claim on a busy machine:

| Part | Share | Roofline, µs |
|---|---|---|
| Receiving and sending 34 kB through TLS | 16% | 45 |
| Decoding, encoding and copying messages | 13% | 10 |
| net/http and Connect | 12% | 2 |
| The signature | 10% | 25 |
| Contexts and timers of five calls | 10% | 2 |
| The scheduler, and channels of batches | 12% | 2 |
| The harness: lenders that wait for settlement; false claims | 6%; 3% | 0 |
| Everything else, with no part above 1.2% | 18% | |

Two parts could be removed. Every lender of the harness woke up for each read of the oldest open claim, and now one goroutine does. On 32 cores with 4,096 lenders the generator went from 521 to 454 µs (one run each).
On 4 cores with 1,024 it went from 393, 418 and 450 to 284, 380 and 377, where the 284 is from a less busy minute. The other roles fell by about as much in those runs, so they do not show this gain by itself. It is the harness's, and not the client's.
An attempt now has one context for its timeout and its silence. That was 2.5% of the profile, and was not timed by itself.

**The target of 150 µs stays missed.** The bytes and the signature alone take 110 µs here.

## The interfaces again

Medians in ms, of one run at a load average of 60. TypeScript's are from three runs, with the two versions in turn.

| Interface | Empty | 10,000 members |
|---|---|---|
| Go over gRPC | 4.0 | 30 |
| Go over JSON | 4.7 | 86 |
| Command line | 42 | 130 |
| TypeScript, before: wall time; CPU time | 30 to 50; 33 to 54 | 141 to 213; 185 to 262 |
| TypeScript, after | 19 to 51; 21 to 54 | 84 to 214; 116 to 214 |

`bcr --version` takes 23 ms, most of it in the initialization of packages, of which none has over 3 ms.

TypeScript was still the worst gap. viem's `sha256` creates a hasher and a result for each of 20,000 hashes, and reading the `buffer` of such a small array took over half as long as the hashing. One reused hasher of @noble/hashes, which viem also uses, now writes into one array,
and events are object literals. Five calls of `decodeMembers` in a new process took 1,077 to 1,149 ms of CPU time before and 734 to 861 after (three alternating runs). The array and the literals alone, still through viem, gained nothing measurable.
Not built: our own SHA-256, since the library's rounds are now the largest part, or events that are decoded on first use, since a borrower is meant to read them.

# A claim's parts, straight from the shards

## Problem

On 16 shards, a claim cost the sources 2,800 µs. Its 35 kB of proofs crossed the network twice, because the wallet's shard gathered them, and it needed about three calls between shards.
Those hardly shared a request: 16 shards are 240 pairs.

With 15,360 borrowers the sources collapsed. For 150 s each generator sealed about 10 claims a second, while the sources were half idle. One had refused 781,000 requests, and its profile had no proving.
We infer this cycle, and did not trace it. A slow call was repeated on the next shard every 762 ms, and the loser was canceled, which closes its connection and those of its calls to other shards. A gathering shard then
needed 15 new connections, for which it competed with the clients under the limit on handshakes. So admitted claims held their slots without progress, and each refusal was repeated on all 16 shards.

The load's start made it worse. A client learned the shards during its first call, so all its first claims went to one source.

## Options

| Option | Proofs are sent | Decision |
|---|---|---|
| Another division by height | 3 times | A claim's members are spread over the whole chain, so no division keeps them together. Arithmetic. |
| Longer batches between shards | 3 times | Not built. The pairs grow with the square of the shard count, and the bytes stay. |
| **The client fetches and merges the parts** | 2 times | Chosen. The pairs are clients times shards, and no shard waits for another. |
| The gateway merges them | 2 times | Not built. It needs a new form of claim, and the client must still hash the members to sign their root. It would save about 30 µs. |
| The gateway fetches the siblings, and the client only the members | Once | Not built. Each group would be read and hashed twice, and every seal would depend on a source that the gateway chooses. It is the only option that takes the bytes off the client. |
| Fewer siblings | | None can be derived. Most members are alone in their block, whose tree shares no node with another's. |

## Design

`PrepareClaim` may answer with the blocks of the members and their shards. The client asks each shard for its part, in a batch with those of other claims, and merges them with the code that a gathering shard uses.
It takes parts only from URLs that its most preferred source has named. The registry verifies the result as before, and the omission check is unchanged. A response that is cut off before its blocks still has the member
count, so it cannot pass for an empty claim. After any failure but an overload, the source gathers that claim itself.

Nothing may now feed an overload:

- A client has at most 500,000 members and 96 lone calls of a source in progress. The others wait in order, so none starves, and a retry carries its age.
- A refusal demotes no shard, and is not repeated on shards that would forward it. Those are asked only after a failure, or 5 s of silence.
- A slow call is repeated after 5 s, unless its source has answered nothing else for the usual delay.
- A gathering shard has at most 8 large calls to each other one, and lets them finish when its client leaves.

A call goes to the replica with the fewest in progress. With one of 4 × 2 processes stopped for 200 of every 300 ms, p99 was 587 ms against 630 ms without (one run each).

## Results

Eight shards of the `medium` chain and the client shared 4 cores, over TLS, at load averages of 95 to 200 on 32 virtual cores. That inflates CPU time, so compare within a round.
`BCR_BENCH_SOURCE_URLS=... go test ./internal/source/endtoend -run '^$' -bench RunningSource/routed -benchtime 15000x -count 2` has 512 callers; each figure is the second count.

| Three alternating rounds | Sources, µs a claim | Client's calls of the source, µs | Claims a second |
|---|---|---|---|
| b6730c29 | 2,376; 1,739; 1,463 | 219; 168; 155 | 1,348; 1,976; 2,421 |
| [Table format 3](proving-cost.md#format-3) and parts | 901; 759; 769 | 394; 333; 347 | 2,350; 3,410; 3,291 |
| Also [full packets](fewer-packets.md) | 855; 737; 741 | 397; 332; 343 | 2,755; 3,345; 2,989 |

Parts by themselves, on the same running shards (one run each): the sources went from 1,254 to 743 µs, and the client from 171 to 399. **So the client pays for almost half of that gain,** by decompressing, hashing and compressing the members,
and it moves away from its own target. Loopback understates the gain, because the hop that is saved costs 260 µs on separate machines.

`RunningSource/overload` has 8,192 callers on four clients. b6730c29 did not finish 25,000 claims in 100 s. The new code did 1,950, 3,540 and 3,220 a second without a refusal, and its slowest claim took 10.0, 5.6 and 6.0 s.
The first of those three still had the unrouted start.

On a quiet machine, with 8 cores for the source and 8 for the client, b6730c29 and cf77ea8c alternated three times (`-benchtime 30000x`). The second has all of these changes.

| µs a claim | Before | After |
|---|---|---|
| 8 shards | 1,047; 1,072; 1,105 | 523; 526; 562 |
| The client's calls of them | 145; 170; 167 | 329; 356; 372 |
| An undivided source | 598; 608; 627 | 381; 372; 414 |
| The client's calls of it | 111; 107; 117 | 98; 93; 98 |
| A whole client against stubs, without shards (`./client`, `ClaimHistory/mix`) | 297; 302; 328 | 302; 288; 335 |

On the cluster, 16 machines served the whole book once as 16 shards before these changes, and once as 8 × 2 after them, on other hosts. Their cores times their run time went from 3,100 to 1,480 µs a claim, and their tunnels from 960 to 280.
With 18,000 borrowers the sources refused nothing, and were about 70% idle. A generator went from 1,015 to 954 µs. A large proof's p99 stayed at 3.3 s; most shards read about 4 GB from disk during that run.

**Both targets, 300 and 150 µs, are missed.** An undivided source spends 60% of its time in the tables and events, with no part above a sixth, and a tenth each on copies and on sending.

## Wrong guesses

- The first version repeated a call on a forwarding shard after 5 s, and left parts for 16 s after any failed one. Under overload it ran at 2,350 claims a second once and at 670 another time. We did not find which rule had tripped.
  Both now need a shard that answers nothing at all.
- I expected a lone borrower to pay for a connection to each shard. The check of the URLs has opened those already. It still leaves claims of under 1,000 members to the source, whose calls share batches.

## What carries over

All of it applies to an EVM source. Small claims gain only in a client with many in progress, such as `bcr claim submit --wallets`. The TypeScript client still lets a shard gather.

## Fewer requests and bytes

On separate machines, each of ten generators sent a shard about 360 claims a second, so a batch of 20 ms had about seven. A batch of a client with over 1,280 claims in progress now waits up to 40 ms.
`RunningSource/paced` at 2,000 claims a second, on eight shards, with `countClaims` fixed at 2,300 for the trial. The two alternated three times:

| Longest delay | Sources, µs a claim | Client's calls | Latency: p50; p99, ms |
|---|---|---|---|
| 20 ms | 726; 695; 615 | 384; 355; 304 | 20; 52 to 56 |
| **40 ms** | 628; 604; 565 | 328; 331; 315 | 31; 84 to 85 |

That run's median seal took 635 ms. One request for both listings and parts would gain as much without the delay, but needs another method.

Three smaller changes were timed only together, with both versions running at once (`routed`): the client's calls of eight shards went from 369, 417 and 376 µs a claim to 318, 389 and 352. Those of an undivided source
went from 110, 100 and 115 to 103, 90 and 116.

- A batch has each filter once, and its responses have none. The built-in filter has 2.2 kB, so that saves up to 3 kB of the 37 that a claim exchanges with its source (arithmetic).
- Parts are decompressed by the goroutine that merges them, into reused memory.
- A batch resets its callers' download timers only after its first second.

**The client's target stays missed.** That run's generators took 790 µs a claim, of which merging parts was 15%, the HTTP write loop 10%, reading unary responses 9%, the scheduler 9% and signing 7%. Two designs were estimated from it, and not built:

| Design | Client | Others |
|---|---|---|
| The gateway merges the parts | 55 µs less. It must still decompress and hash them for the root that it signs. | The gateway about 10 more; another form of claim |
| The same, and the shards send each member's leaf | 80 µs less | 14% more bytes from the shards; about 20 µs more in all |

Neither reaches 150 µs, because 34 kB still arrive and leave. Siblings are most of those bytes. Shorter hashes would change every attested root, and a gateway that held one more level of each block's tree would need 2.6 GB to save one sibling of about seven.

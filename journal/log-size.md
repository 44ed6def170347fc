# The bytes of a claim in the log

## Problem

The leader sends each byte of the log four times, every replica writes it, a returning one copies it, and the archive uploads it. The whole book had [1.2 kB a claim](catch-up.md#where-the-time-goes),
which made the leader's link the hardware limit of the archive route. The benchmark of apply showed 900 bytes, so I read a replica's log instead: that of a book of 50,000 claims on 1M blocks, through a gateway.

| Bytes a claim, in that log | Before | After | Remark |
|---|---|---|---|
| Positions, of 153 members | 520 | 357 | The full chain's heights are further apart. I infer that this is the rest of its 1.2 kB. |
| Last matches | 252 | 52 | 1.5 events a claim. The benchmark had 0.55 smaller ones. |
| The claim, its signature and its tags | 243 | 192 | 178 are the id, account, subject, salt, signature and members root. |
| Refutations | 42 | 42 | 1.55 entries for each false claim |
| Contexts, packs, watermarks, checkpoints and ticks | 15 | 15 | |
| **Sum** | **1,072** | **658** | The second column encodes the same seals again. |

The benchmark now spreads a claim's members over 10M blocks, which gives the full book's size, and went from **1,170 to 769 bytes**. That is a third less, and the aim was half.

## Options

Each by itself, on those seals:

| Option | Bytes a claim | Choice |
|---|---|---|
| Zstandard's fastest level for each entry | 1,025 to 767, for 6 µs | No. Every replica would decompress, and the state would keep the long forms. |
| Events: the body codec for each seal | 252 to 104 | No. It repeats the topic, the subject and the contracts, which the scope has. |
| Events: the index of a term, and a tag for the subject | 252 to 52 | Yes |
| Numbers: a bit for each that differs from the previous seal's, and the difference | 243 to 192 | Yes |
| Positions: Rice codes with orders for each run of 128, and the log index predicted from the transaction index | 520 to 357 | Yes |
| The same, with a bit for "in the previous block" in runs that have many such | 339; 345 in runs of 64, and 336 in runs of 256 | No: 3% of the log for a second mode, on a short chain, whose members share more blocks |
| No transaction index, which the log index makes redundant | About 80 less, by estimate | Not built. `GetClaim` returns it, and a watcher would have to wait for the pack. |
| No positions | 357 less | Not built. A missing pack would delay a refutation. |
| No claim id; no account | 32; 20 less | Not built. Each replica would need the Keccak hashes, or the signer's recovery. |

**Apply decodes no positions.** It stores the compressed form, which takes 43 ns a member to make, on the gateway. A refutation or a query skips to one run. Only `GetClaim` and the refusal of a member expand all, in 29 ns a member.
The plain form never begins with a zero and the compressed one does, so the claims of earlier rules stay as they are, and a short list keeps whichever form is smaller.

The positions of a batch follow all of its seals. While they lay between them, reading the numbers of the seals was 5% of apply, which I attribute to cache misses.

## What stands in the way

Positions are 60% of what remains, at about 24 bits a member in the benchmark, of which half are the height. The simulated chain draws those at random, so no code can save much more.
Halving the log needs the positions of large claims outside it: 5% of the claims have 97% of the members.

## Wrong guesses

- I expected the filters and the repeated fields of an entry to matter. Its contexts had already reduced them to 9 bytes a claim.
- The eviction tests filled their segments with consecutive events of one block, which now take 4 bits each. They have six times as many members, and the same sizes in bytes.

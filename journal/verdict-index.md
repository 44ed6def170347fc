# How a verdict finds a wallet's claims

## Problem

Under Zipf load the busiest wallet gets about 600 claims and 600 verdict reads a second. Reading all of a wallet's claims
for each verdict would cost more every second. A wallet with 10,000 claims must be answered in 50 ms.

## Options

| Option | Write cost per claim | Read cost | Outcome |
|---|---|---|---|
| List of sequences per wallet, then each claim record | one key | linear in the wallet's claims | Not built: it fails the problem. |
| One summary value per wallet | a read and a rewrite at seal and at finalization | one get | Not built. Anyone may claim about any subject, so the value has no size bound, and late evidence would have to unmerge ranges. |
| One key per claim, sorted by filter and descending `through_height`, with open and final claims apart | three blind writes | stops at the first claim that reaches the policy's first height | Chosen. |

All keys of a wallet share one bloom filter entry, and a verdict is one forward pass: proven events, final claims, open claims.
Open claims come last, because their deletions leave tombstones.

`go test ./internal/verdict -run '^$' -bench .`, three runs at a load of 25 to 180. The first run had no figure for warm caches.

| Wallet with 10,000 claims | First verdict | Later verdicts |
|---|---|---|
| Each over the whole history | 0.06 to 0.3 ms | 0.010 to 0.014 ms |
| A chain of renewals, all of which the verdict names | 13 to 17 ms | 6 to 11 ms |
| Each with its own filter of 20 of the policy's terms | 420 to 810 ms | 27 to 38 ms |

The last row misses 50 ms on a cold cache, mostly in decoding 10,000 filters. Storing each filter a second time as a flat list
of terms would avoid that, and was not built.

## Ways to a wrong CLEAN that shaped the design

- The design stores "the latest event per (subject, term)". If an unfreeze revokes that event, the earlier one is gone, while
  the final claim that holds it still counts as coverage. So each recorded event has a key of its own, and a read skips revoked ones.
- I first dropped late evidence when a later event of the same kind was on record, to bound free storage. The independent check
  showed the loss: after an unfreeze revoked the later event, acknowledged evidence was gone. Each distinct omission is now stored.
- A claim's range can lie below the last good height while its checkpoint lies above it. A refutation proves its header against
  that checkpoint, whose root may cover forged headers that no honest prover has. Such a claim may have been irrefutable. Clipping
  coverage at the last good height would trust it. So an unfreeze voids every open claim on a revoked checkpoint, and final ones
  stop counting. The cost is that honest borrowers must claim those ranges again.
- A member can hold the subject in a slot that the claim's filter lacks. Events are recorded with the mask of all the subject's
  slots, so a policy over another slot finds them.
- Raising the sweep threshold must also hold back claims that the old quorum had passed, so it empties the deadline queue.

`TestVerdictsMatchANaiveModel` compares verdicts, coverage and gaps with a model that tests each term at each height, under
random seals, refutations, evidence and unfreezes.

## Known limit

A seal records only the last match of each term. If an unfreeze revokes that match, the claim's earlier members are no longer
reported, and the verdict is UNKNOWN where EVENTS_FOUND would be exact. That claim is not coverage, so it cannot give CLEAN.

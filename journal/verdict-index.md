# How a verdict finds a wallet's claims

[wallet-record.md](wallet-record.md) replaced the evaluation and the keys of claims that are described here.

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

`go test ./internal/registry/verdict -run '^$' -bench TenThousand -cpu 4 -benchtime 20x`, three runs on a quiet machine:

| Wallet with 10,000 claims | First verdict | Mean of 20 |
|---|---|---|
| Each over the whole history | 0.11 to 0.18 ms | 0.014 to 0.018 ms |
| A chain of renewals, all of which the verdict names | 4.2 to 5.2 ms | 5.1 to 5.5 ms |
| Each with its own filter of 20 of the policy's terms | 19 to 28 ms | 6.4 to 8.0 ms |

## Many distinct filters

The last row once missed 50 ms tenfold. Three alternating runs of each step, at a load average of about 60:

| Step | First verdict, ms | Mean of 20, ms |
|---|---|---|
| Decode each filter, and walk all claims twice for each class of terms | 729, 512, 470 | 62, 42, 48 |
| Scan each filter's encoding through one cursor, and extend the chains of all classes in one pass | 31, 81, 53 | 10, 23, 17 |
| Also a direct-mapped overlap cache instead of an LRU, and a list of pointers to spans (chosen) | 53, 36, 18 | 22, 11, 5 |

The plan had been to store each filter a second time as a flat list of terms. That was unnecessary: the encoding already is one,
and the time went into sorting, indexing and hashing a `Filter` that was used once. The first verdict remains linear in the total
size of the filters, so 10,000 filters of hundreds of terms each would exceed 50 ms. That case was not measured.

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

## Members before a revoked last match

A seal records only the last match of each term. If an unfreeze revoked that match, the claim's earlier members went unreported.
I first accepted that, reasoning that the claim is no coverage and so cannot give CLEAN. That was wrong: another, false final
claim can cover those heights, and `TestMemberBeforeARevokedLastMatchOutranksAFalseFinalClaim` got CLEAN.

| Option | Result |
|---|---|
| Record every member at the seal | Not built: it puts whole bodies in the log, and does not repair stored states. |
| No CLEAN for a wallet with a revoked match | Not built: one forged event would block an honest wallet for ever. |
| Read the body of the claim that the revoked match names | Not built: a later claim with the same last match overwrites that key. |
| After a revoked match, read the bodies of all the wallet's claims that cross a last good height | Chosen. Exact, and it changes neither apply nor stored data. |

Only a wallet with a revoked matching event and no valid recorded one pays: a scan of its claims from before the unfreeze, and
those bodies, on each verdict. That cost was not measured. The model test no longer exempts this case.

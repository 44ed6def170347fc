# Promise check after the smaller seals and the event version

A model that wrote none of the product read the changes from 82cd6bb5 to dc348732 that P1 to P6 rest on, and ran them on four cores of a shared machine.
The [power losses](power-losses-on-separate-machines.md) have their own entry. No check found lost data or a wrong answer.

| Part | What must hold | Checked by |
|---|---|---|
| Event version | Each entry that proves an event of a wallet changes it, and its refusal is not stored | Review |
| Seals | The encodings of events and positions lose nothing | Review; the black box, which has its own decoders |
| Events in a wallet's first node | Lists, verdicts and histories equal those of keys, also after a revocation | Review, black box |
| Claims that are written beside apply | Every read waits for them, and no caller reuses an entry's memory | Review; the registry's tests with batches of 3 claims, random delays of up to 1 ms, and every commit in the background |
| Rows that are read on all cores | No fold makes a loaded row stale | The same tests, with every batch on that path |
| Multiproofs | The sibling count is exact, and each sibling and leaf enters the root | 40,000 random trees of up to 2^32 - 1 leaves |
| Reused buffers | No verified member aliases one | Review |
| A lost pack | It is recorded only after every replica has answered, unless it was sealed from the archive | Review |
| A restore on the replicas | A kill at any time leaves equal states | 10 kills of each of five replicas during its download, then an audit and a recorded load |
| Pacing around absent replicas, watchers' waits | They only delay | Review of the absences and the waits, runs |

The first three runs used the [small limits](../scripts/build-small-limits), with batches of 2 claims and every commit in the background.

| Run | Commit | Faults | Violations |
|---|---|---|---|
| The load of `faults` at 200 claims a second, seed 91001, with power losses, lost and damaged disks and membership changes | d23dff35 | 29 | 0 in 526,536 conditions |
| `test/blackbox`, seed 91002, with eviction to a directory | df9149a6 | 12 kills, 3 of all replicas and 3 with an empty disk | 0 in 1,522,240 checks |
| A lighter load on three replicas under the race detector, seed 91004 | 19eba551 | 9 | 0, and no race |
| `archive-random-faults`, seed 91003; `archive-smoke` | dc348732 | 22; 5 | 0 |

## Earlier code without a second reader

| Code | Result |
|---|---|
| The interval between the runs of a crash loop | [Three loops still prevented an election](bug-second-lost-disk-undoes-a-recovery.md#several-crash-loops). Fixed. |
| A signer accepts a summary that starts earlier than its own | Sound while replicas do not lie: the proposer's read was linearizable, and the digest has the proposer's heights. No test had made a signer refuse; one now does for each field. |
| The audit of a lost body with evicted positions | An outage or a cancellation at any read of a claim gives an error and no violation, also in the continued audit. The mock's change is stricter: it now omits positions unless they are requested, as a replica does. |
| Two restarts during a suspension | [No violation](suspension.md#two-restarts-in-the-model) |

## A second reader of apply, crash loops and pacing

Another model that wrote none of this code tried to break it with tests. It found no lost data and no wrong answer.

| Part | Check | Result |
|---|---|---|
| Claims that are written beside apply | `TestLargeApplyKeepsItsAnswers`: calls of over 1,000 claims with duplicates, superseded seals and refutations, beside reads and snapshots. Once also with about 150 single write errors, and a power loss before every fourth write. | Equal to one call for each entry; no race. It fails if a view or the next call does not wait for a batch. Its first version missed both, because its own comparisons gave the batch time to finish. |
| A revoked inline match before the latest event | Both callers need the flag only for members after the latest event, or if there is none, and a revoked last match hides only earlier members. `TestInlineEventsGiveTheAnswersOfKeys` now checks each answer without the flag against all members. | Sound |
| Eviction tests with six times the members | A claim's positions take 846 bytes, and 886 before. 19 of 87 power losses follow an eviction, and 14 of 78 before. The thresholds are equal, and three tests fail if five claims too many are evicted. | As strict |
| The snapshot test with 24,000 claims | It fails without the flush, and if every match is sent. | As strict |
| `AddRandomMembers`; the size of an empty seal | The positions keep their size; the limit fell from 212 to 150 bytes. | As strict; stricter |
| Three crash loops | `admitProbe` is safe: it answers no run before it has begun a new round. The test's limit of 20 s hid [a backoff that fences had lengthened](bug-second-lost-disk-undoes-a-recovery.md#the-seed-that-took-63-s). | Fixed; the limit is 4.2 s |
| A second fault during a return | 56 simulations of three and five voters at 60 and 100% of the capacity: a second kill, power loss, pause or crash loop, 0.3 or 4 s into the return. | The longest write gap is 1.05 s while a majority remains without the returning replica. Otherwise **writes stop until it has caught up, for up to 7.75 s**. |

## Not checked

The sources' new proving paths beyond the claims of these runs, the TypeScript client, several chains, and an upgrade from a05afb7.

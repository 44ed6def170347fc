# Review of the rewritten proofs, the event version, the watchers' delays, outlines and the archive

A model that wrote none of this code read the changes from 82cd6bb5 to dc348732 in those five areas, and tested them on four cores of a busy machine.

## Defects

Each was found by reading, and each fix has a test that failed without it. In all three, a shortcut skipped something that the earlier code had relied on.

| Defect | Fix |
|---|---|
| **`bcr restore --on-replicas --time` could restore another history.** The plan had only a commit index. After a vouch the archived log forks, and an index alone selects the later branch, also if the time precedes the vouch. | The plan keeps the time. Each restore to a time or to the end in the tests of `logarchive` is now repeated from its exact point, and must give the same snapshot. |
| **The eviction deleted intact bodies that the archive had never received.** A pack with one body damaged in every copy counts as lost, and the eviction now passes lost packs. Its other bodies had still been readable. | A segment stays if it has a copy that is known to be damaged, and the store has no other. The uploader's fetch has marked every such copy. The price is up to 128 MiB for each unrepaired pack. |
| **TypeScript's `CombinedClient` gave verdicts for filters that a replica refuses.** It now encodes the filter itself, and the encoder dropped an empty clause and ignored a contract's wrong EIP-55 checksum. | The encoder refuses both, and the client refuses a filter with clauses and an encoding. |

## What held

| Area | Check |
|---|---|
| Multiproofs | `treehash.Batch` of both commits got the same 2.85M random trees, 1.1M of them malformed: 0 to 2^32-1 leaves, repeated, unsorted and out-of-range indexes, and short and long proofs, in reused batches. Errors, consumed bytes and roots were equal, also with `purego` and with the race detector's pointer checks. `MatchSubject` equalled its old loop on 2M events. `FuzzVerifyMembers` ran 670,000 inputs, and `FuzzMultiproof` 958,000. |
| Recycled memory | By reading: each response of a source owns its proofs, `LastMatches` are copies, and a frame's buffer and a marshaled Raft message are never reused. The tests of the encodings, the source's server, the client, the watcher, the feeds and the replica pass with the race detector. |
| Omissions | By reading: seals, refutations and both kinds of evidence raise the event version, a gateway forwards it, its refusal is not stored, and only a run's first claim uses the early read. Without a version, the client reads after the proof. A shared filter is matched by its bytes, and each reference is checked. |
| Watermarks | By reading: a batch that ends at an assignment has a commit index below every claim that it leaves out, and only a watcher without a key packs its waits. |
| Outlines | By reading: both clients check the count and the range of the indexes, and a failed chain is a part of every class. |
| 292405be | As strict. Eight tests became parallel, and three files moved to `test/books`. The follower's test of a policy upgrade moved with them, and has the same wait, policies and assertions. `waitForPattern` keeps its 2 minutes, and the audit must still exit with 0. |

## A market crash with faulty watchers

Three replicas and 12 watcher processes took claims for 15 s, 70% of them false, with a window of 5 s. At 2,800 a second the four cores are saturated. P1 to P5 had no violation in the first three rows, and I kept only these figures of the others.

| Run | False and final | Slowest refutation, s |
|---|---|---|
| Threshold 2, 2,800 a second | 0 | 1.5 |
| The same with `relay_sweep` through two gateways | 0 | 1.7 |
| The same with 3 crashing, 3 stalled and 2 restarting watchers | 0 | 8.3 |
| Threshold 0, 10 of 12 faulty, 1,000 a second, 82cd6bb5 | 1,402; 0; 0 | 5.6; 4.6; 5.4 |
| The same, new | 0; 0; 0 | 0.8; 1.1; 1.3 |
| The same at 2,800 a second, 82cd6bb5 | 8,429; 10,999; 4,959 | 5.6; 5.6; 5.6 |
| The same, new | 4,993; 1,470; 7,170; and 4,288 in an earlier run | 5.7; 5.6; 5.6; 5.6 |

The versions alternated, with the seeds 1 to 3. I had expected the longer delays to hurt when most watchers have failed, and they did not. The last two rows are the known issue of overloaded refuters at threshold 0.

## Left open

- The omission check now lets a client *sign* a claim that the registry then refuses. The signature does not cover `event_version`, so whoever sees the request can resend it without that field. With TLS those are only gateways and replicas. Since fixed: [the check follows the proof again](claim-cycle.md#rejected-the-omission-check-before-the-proof), and the event version is removed.
- If the operator puts back an intact copy of a lost pack, only the daily scrub uploads it, and a replica whose cache is full may evict it first. Since fixed: the state lists the lost packs, and no replica evicts one.
- A restore to a time between the last upload before a vouch and the first after it fails. The `--commit-index` that its error suggests then selects the later branch. Since fixed: it is added to `--time`.

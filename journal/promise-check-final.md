# Promise check of the release's last changes

A model that wrote none of the product read the changes that had no second reader at 51291f00, and then each later change to packs, snapshots, the archive, the clients and apply.
It ran them on four cores of a shared machine. The [power losses on separate machines](power-losses-on-separate-machines.md) have their own entry.

## One defect: the Go client signed an unchecked root

The client compared the source's *members* with the events that the registry holds, but signed the source's *`members_root`*. A source could return every event together with the count and root of fewer.
The registry refused that request, so no run could have shown it. But whoever saw the signature could have had the shorter claim sealed, which is the reason for which the
[event version was removed](claim-cycle.md#rejected-the-omission-check-before-the-proof). I found it by comparing the two clients: TypeScript computes the root itself. The keeper is not affected, because it signs its own count.

| Option | Cost |
|---|---|
| Always compute the root | 17 µs for 150 members, on every claim of a book |
| **Compute it if the registry holds an event in the scope** | The same, only for claims that overlap. Without such an event, a source can omit from both lists anyway. |

`TestClaimHistorySignsNoRootThatOmitsAProvenEvent` failed before 40d5ccde. The check of a source's response now also uses the requested scope, and only the response's last height.

A second model reviewed that fix, together with the proof before the plan, and found no defect: the plan is as linearizable as the call that it replaces, and an early proof passes the same check of its root.
`bcr claim submit` uses that client, and `bcr claim sign` checks no omission, which is a known issue. The book's repeated verdicts (426afeca) weaken no check, but compare only the kind with that of the first verdict.

## An unreadable object stopped the scrub

The scrub took any read error other than "not found" for an outage, and repeated that read every 10 s. One object with a permanent error thus ended all scrubbing of the packs or of the log, with a warning and no alert.
Skipping every failed read would have let an outage skip a whole pass. So an object now counts as unreadable if two reads fail and the marker is readable after each. `BcrArchiveDamaged` then fires, and the pass continues.
A new checkpoint supersedes an unreadable object of the log. An unreadable pack is not rewritten, and never counts as lost or as read back, because a wrong diagnosis must not let the replicas evict it.

## Earlier changes

| Change | Check | Result |
|---|---|---|
| Fences keep the backoff of elections, 6755e301 | Seed 56 without the fix; 301 new seeds, 5000 to 5300 | The test fails without it, at 6.3 s, and is stricter than before. **Two new seeds exceed its 4.2 s, with 5.0 and 5.6 s**, and three more exceed 3 s. So that limit guards the fixed seeds, and is no bound. No document promises one for three crash loops. |
| The scrub of checkpoints, 33d840ca | Review of a handover, a vouch, a gap and a checkpoint in progress | Sound, apart from [an unreadable object](#an-unreadable-object-stopped-the-scrub) |
| The lost-pack tests, 4eb3cd31 and 48e9f8f8 | Comparison | As strict. They no longer require an error for a lost pack, but its kept positions and its number in the state. |
| The book's feed check from the first sample, 1aa521da; the last sample, cad4303a | Comparison | As strict for the book: a seal before that sample fails as missing. Keepers' claims from before the load are no longer checked. |
| The removal of the event version, 1fff7b3b | Review of the seal's 21 numbers, the row and the condition; both clients' order | Sound, apart from the root |
| The avoidance of slow replicas, bfa35a4c | Review; two runs in which the client chooses the replica | It only orders replicas, and prefers a slow one to a failed one. |

### Torn blocks

The stores' tests already keep a random half of the unsynced 4 KiB blocks, so they cover reordering. I repeated those of the log (5,000 cases), the packs, the claim files, their index, the address table, the proven set and
snapshots with sectors of 512 bytes, of which 10, 50, 90 or 98% survived. All passed. The header table needs no such test, because each entry has a checksum and none is synced.

The packs' test lost power only *between* writes. `TestTornGroupLosesNoEarlierPackAndCountsNoPartialOne` now loses it within a group. The store passed, and the test is the package's only one that fails if the scan skips a record's checksum.

## Later changes

| Change | What must hold | Checked by |
|---|---|---|
| A start that counts inventories, 55ddf858 | Each pack is local or on a majority; a partial or recovering inventory counts for nothing | Review; the runs with empty, old and damaged disks |
| The archive's log in steps, c5dc02d2 | No log object precedes its packs, and `--time` restores no later write | Review. 113 restores to times 1.3 s apart, through six outages and restarts: 100 matched the recorded commit indexes, and omitted at most 3.9 s. The other 13 were refused, in two outages after which every replica restarted. |
| Reads beside the previous commit, c93b879d; refutations verified ahead, c82e62e5; fewer pending ids, b770a2c4 | Every result equals that of one entry at a time | The registry's tests with every commit in the background and delayed, batches of 3 claims, generations of 2 ids, and the verifier for each refutation. Some also ran with the race detector. |
| The verifier's claim, a6c8cb3e; the search of buffered writes, 64a86d62; the deferred scan of headers, 87df265b | The writer still checks settlements, freezes and revocations; each lookup verifies its header | Review |
| Concurrent table files, 3406924b | A failed or torn restore leaves either state | The tests of snapshots, restores and upgrades with tables of 2 KiB. The build with small limits now has 128 KiB. |
| The proof before the plan, ccf6d986 | The epochs are read before the source's call, and the required members after it | Review; the client's tests of claims with an early proof after one plan instead of 16. No test has a real unfreeze between the two. |
| Packed outlines, 39d071c7 | Each wallet gets its own outline, and a short response fails | Review of both clients |
| Assignments in a market crash, 2f86dac0 and a4097f92 | They only delay | Review; the runs below |
| The ranking of endpoints, bc782ecf; the moved migrations, 398e5c05 | No change of behavior | Comparison |

The tests that those commits changed are as strict as before.

## Runs

*Small* is the [build with small limits](../scripts/build-small-limits). The black box ran on five replicas and two gateways, each time followed by an audit and, with an archive, a restore.
Its faults were kills of one, two or all replicas, pauses, one or two empty disks, a kill during a rebuild, handovers, a gateway's kill and an unmounted archive.

| Run | Commit | Faults | Violations |
|---|---|---|---|
| `faults` with the client's routing at 300 claims a second, with and without gateways; seeds 93001 and 93002 | 51291f00 | 47; 26 | 0 in 957,701; 846,003 conditions |
| Black box, small, with eviction; seed 93003 | f670a66b | 16 | 0 in 1,370,452 checks |
| Kills, empty, old and damaged disks and membership changes under large claims, small; seed 93004 | 69ff952e | 57 | 0 in 851,174 |
| Black box, small, before and after `restore --keep-archive --on-replicas` with a kill during that restore; seeds 93010 and 93011 | 69ff952e | 13; 10 | 0 in 1,266,082; 1,237,318 |
| Black box, small, with outages of the archive; seed 93020 | 39d071c7 | 12 | 0 in 1,124,245 |
| `archive-slow-writer`; `archive-random-faults`, on SeaweedFS; seeds 93040 and 93041 | 1d26c758 | 2; 21 | 0 in 514,465; 503,029 |

A market crash of 2,500 claims a second, 70% of them false, saturated the four cores. It had relays, 5 faulty watchers of 12, and a leader's kill. No false claim became final. The slowest refutation took 16.1 and 8.5 s at 83d6780e,
and 10.9 and 9.6 s at 51291f00, so these runs cannot tell the versions apart.

## The last check, at 3721534b

It followed the last change to the product, apart from that of the scrub. The harness and the black box each record every request and response, and check the record against the [promises](../docs/guarantees.md):

| Promise | The record must show |
|---|---|
| P1 | Every acknowledged claim is unchanged on every replica |
| P2 | No window ran without a quorum, every acknowledged refutation won, and no final claim was refuted |
| P3 | Each bond settled once, and the balances equal those from the feed |
| P4 | Every forged member was refused |
| P5 | Each read matches the feed at its commit index, and no refused write took effect |
| P6 | No default `CLEAN` missed an attested liquidation |

| Run | Seed | Faults | Violations |
|---|---|---|---|
| `faults` for 100 s at 200 claims a second, with two gateways | 93101 | 61 | 0 in 781,441 conditions |
| Black box, small, with eviction, before and after `restore --keep-archive --on-replicas` | 93102, 93103 | 10; 11 | 0 in 832,361; 1,072,940 checks |
| Kills, empty, old and damaged disks and membership changes, small | 93104 | 49 | 0 in 694,661 |
| `archive-random-faults` on SeaweedFS | 93105 | 19 | 0 in 507,716 |
| Black box with the real limits and no archive | 93106 | 12 | 0 in 1,032,946 |
| `faults` with the client's routing | 93107 | 28 | 0 in 690,427 |
| `quorum-loss`; `stale-tail`; `race-deadline` | 93108 | 4; 3; 0 | 0 in 267,670; 356,972; 115,375 |
| A book of 10,000 claims of up to 1,000 members through `ClaimHistory`, with a leader's kill | 93109 | 1 | 0 in 114,265 |

That is 198 faults and 6.5M conditions. Each audit had equal states and no violation. One false claim became final, in `race-deadline`, which has no watchers and refutes at the window's end on purpose.
SeaweedFS's first start found a port in use, before any load. The simulation passed 400 new seeds of random faults and 60 of the packs at 54774aa3.

**Not checked:** several chains under faults, a sharded source, the TypeScript client beyond review, Amazon's S3, and any rate above 2,500 claims a second.

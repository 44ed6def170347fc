# Promise check after state format 5, packs and several chains

A model that wrote none of the product checked the changes since [the last check](promise-check-sharding-and-leaders.md). Most runs had four cores of a
machine at a load average of up to 150, so no time below is a measurement of speed.

## Promises

Beside P1 to P6 of docs/guarantees.md:

| Part | Promise | Checked by | Result |
|---|---|---|---|
| Apply | A read sees one commit position, although the commit and the address table's folds run in the background | Small limits, review | Held |
| Batches | Each feed, cursor and watermark is right with several seals at one commit index, and a resend or a second conditional seal in a batch locks no bond | Small limits, review | Held |
| State | A power loss, an old disk or a kill during a snapshot leaves the state of the other replicas | Harness, audits | Held |
| Packs | The collection and the eviction delete no sealed pack's last copy | Small limits, review | Held |
| Archive | A pack that is sealed from the archive is in it | Directed test | **Finding 1** |
| Archive | If it is down, slow, or lacks or alters an object, reads fail and none is wrong. Seals and refutations continue. | Runs, directed test | Held; findings 3 to 5 |
| Restore | A restore from the archive has exactly the decisions through its commit index | Comparison of the feeds | Held |
| Relay | A gateway's sweep feed equals a replica's | New black-box subscribers | Held |
| Chains | `CLEAN` needs a current `CLEAN` part of each required chain, also in a certificate and a follower | Recorded run, review | Held; finding 2 |
| Upgrade | The data, backups, programs and certificates of a05afb7 keep working | Upgrade runs | Held |

## Small limits

At their real sizes, a run of minutes reaches no fold, collection, eviction or split entry, and sends no pack to the archive. So most runs used a build whose
constants were lowered with `go build -overlay`, and nothing else changed:

| Constant | Value |
|---|---|
| Address table: delta; cache; recent claims; outcome generation; index table | 64; 256; 32; 8; 256 |
| Records in a sweep message; decisions in a page; interval of a batch | 3; 7; 60 ms |
| Pack segment; retention of an unsealed pack; garbage share; rate for the archive | 128 KiB; 512 entries; 1%; 32 bytes a second |
| Retained log; segment of a claim file; log between checkpoints | 0.5 to 1 MiB; 32 KiB; 1 MiB |

## Runs

The black-box runs had five replicas and gateways. Their faults were kills (the leader, two replicas, all, a gateway, a watcher), pauses, a long outage, empty and
old disks, the loss of one data directory, membership changes, a backup, and an archive that was away or slow, or lacked or altered objects. Each ended with an audit.

| Run | Commit | Faults | Checks | Violations |
|---|---|---|---|---|
| Black box, small limits, directory archive | b6730c29 | 19 | over 488,000 | 0 |
| The same, S3 | 1947e717 | 27 | 802,011 | 0 |
| The same, directory archive, 12,193 relayed sweep messages | 1eed1896 | 29 | 1,105,571 | 0 |
| The same, with eviction | f4f06535 | 22 | 818,278 | 0 |
| The same, S3 and eviction | 9958cee5 | 25 | 954,329 | 0 |
| The same, directory archive, race detector | 455c7884 | 17 | 685,682 | 0, and no race |
| The same, directory archive; S3 | 6344dac4 | 23; 24 | 962,827; 932,146 | 0 |
| The same, directory archive | 63223d25 | 28 | 1,003,900 | 0 |
| `scripts/run-fault-seeds`, 9401 to 9404; 9405 to 9408 | cf77ea8c; 63223d25 | 69; 71 | 1,307,800; 1,384,495 | 0 |
| Harness `faults`, small limits, directory archive, simulated power losses | 1947e717 | 39 | 481,864 | 0 |
| Harness `faults-snapshots` | 563f587d | 10 | 258,604 | 0 |
| Incremental snapshots under 34,448 claims, then the audit of all states | f4f06535 | 15 kills during a snapshot | | 0 |
| Two chains: combined verdicts of the API, the CLI and a loan book, 449 certificates, 9 altered certificate files | ba2db290 | 4 outages | 30,555 verdicts | 0 wrong `CLEAN` |
| The same, 926 certificates | 63223d25 | 4 outages | 32,632 verdicts | 0 wrong `CLEAN` |
| Two chains under a follower: one restored from a backup, then both from one archive | 9958cee5 | 2 restores | 3,600 verdicts | 0 wrong `CLEAN` |

All 20 restores from the archive, to its end, a commit index or a time, had exactly the decisions of the original feed. With the archive away, 600 reads gave up to
6 errors, all of histories, and no wrong answer.

## Upgrade

Five hosts and two gateways (32 processes) went from a05afb7 to e6e1c2dc under the old black-box test and an old Go program. One replica was killed before the stop,
and three were killed three times each as they started, one of them during the conversion. The program's 4,662 acknowledged claims were all there. 16 commands had
the same exit status in both CLIs, each CLI verified the other's certificates, the old TypeScript client worked, and backups of both releases restored.

The old checker reported two intended changes: the date of a certificate (22 times), and the two new fields of a transfer (2,219 times).
A repetition to 6344dac4 gave the same results, with 4,141 claims.

## Earlier bugs

Of the 98 reproductions of earlier bugs, 89 pass on 6344dac4 or 63223d25. Six of those needed a change for a new file name, policy date, flag or amount of late evidence.
Two show documented known issues: a source takes a refutation's reward, and five replicas wait if one restarts while two are down. Seven no longer reach their trigger:

| Reproduction | Test that covers it |
|---|---|
| `index-download-keeps-other-hosts-segment` | `TestDownloadReplacesASegmentOfTheSameHeightsFromAnotherChain` |
| `k6-damaged-log-tails-lose-acknowledged-claim` | `TestDamagedLastRecordsDoNotWitnessForEachOther` |
| `one-wrong-count-stops-watermark` | `TestWithdrawnSurplusDoesNotHoldTheWatermark` |
| `recovery-retries-only-the-failed-snapshot-source` | `TestRecoveryTriesAnotherSnapshotSource` |
| `removed-replica-peer-key-moves-funds` | `TestNonMemberChangesNeitherLogNorTerm` |
| `rolled-back-source-keeps-index-of-fork` | `TestIndexOfAForkIsDiscardedWhenTheHeadersAreReplaced` |
| `snapshot-refused-after-disk-was-briefly-full` | `TestSnapshotSucceedsAfterDiskWasBrieflyFull` |

## Findings

1. **A pack could be sealed from an archive that did not hold it.** A directory archive's marker was checked only before a write. After an unmount, the write
   succeeded in the directory below the mount point, and the pack was lost with the next mount. f5374bc6 fixes it.
2. **`bcr history` showed no events** for a wallet that was liquidated on another chain, with a pinned policy and `BCR_CHAIN`. 613d021c fixes it.
3. `bcr audit` retried each archived body for 15 s while the archive was down. e0d488cb fixes it.
4. `bcr cluster add` accepted a replica that could not read the archive, and `set-archive` could not remove an archive. e0d488cb fixes both.
5. The status omits a failed archive. It now has a link for it.
6. A backup missed a pack that was evicted after the backup took its view. Found by review; f4f06535 fixes it.

These runs missed the five findings of [the archive's review](review-of-the-archive.md).

Not traced: `bcr cluster set-archive` often times out on its first write to a new SeaweedFS server, and works when repeated.

## Changed tests

| Test | Change | Judgment |
|---|---|---|
| `faults-snapshots.json`, `lagging-replica.json` | Filters fill the log, since bodies no longer do | As strict: the first still compacts the log, and new members need snapshots. The second was not run. |
| Two simulated throughput limits | 75% in place of 80%, and 7,000 in place of 8,000 | Were weaker. d9d2862e restores both, with margins of 2% and 4%. |
| `TestDamagedFileGivesAnEarlierStateOrAFailure` | Also accepts damage that is found after the snapshot | As strict: each hash must be a valid state's, and each failure must be `STORAGE_FAILURE` and be repaired. |
| `TestClientResendsABoundedNumberOfOverloadedClaims` | At most 1,256 attempts, in place of exactly | Weaker, as intended: the client now holds claims back. The bound and the success of every claim remain. |
| `TestKnownIssueRefusedClaimWaitsBehindNewerClaims`, `TestOnlyABusyBatcherWaitsLonger` | Replaced by tests of the new order and interval | As strict |
| The assignment of claims, and other simulation and node tests | Follow the new code | As strict |

## Not checked

- Separate machines, real power losses and Amazon's S3.
- The archive route and the eviction at their real thresholds.
- The TypeScript client and the contracts for several chains were only read.
- An unfreeze under load, and a rotation with several chains.
- The log copy from several followers was only read: these runs have too little log for it.
- Anything after 63223d25.

# Promise check after the eviction of positions and the snapshots of changes

A model that wrote none of the product checked the changes since [the last check](promise-check-apply-and-packs.md). The runs shared a machine at a load average of 60 to 500,
so no time below is a measurement of speed.

## Promises

Beside P1 to P6 of docs/guarantees.md:

| Part | Promise | Checked by | Result |
|---|---|---|---|
| Snapshots | One that omits its receiver's pairs leaves the state of the other replicas | Directed runs 1 to 3, harness | Held |
| Positions | Their eviction changes no answer. Without the archive a read fails, and never has fewer events. | Directed runs 1 and 2 | Held |
| Evidence | No member disproves a claim, and an omission is recorded while the archive is down | Directed runs 1 and 2 | Held |
| Backup, restore | A backup has every evicted pack, or fails. A restore has exactly the decisions through its commit index. | Directed runs 1 and 2, harness | Held |
| Packs | A voter that is omitted from packs, or suspended, costs no last copy | Directed runs 4 and 5 | Held |
| Recovery | A discarded incomplete log has nothing that the witnesses lack | Review | Held |
| Audit | A continued audit passes no other history, and reports each unreadable body | Directed run 6 | **Finding 1** |
| Proven set | Each proven event is listed once, unless it is revoked | All directed runs, review | Held |
| Watchers | No shared count, skipped search of the series or waiting comparison passes a false claim | Harness, review | Held |
| Hashing | Every kernel computes SHA-256 | Comparison with `crypto/sha256` | Held |
| Source | Earlier directories open, and give the same proofs, also during and after an interrupted rebuild | Comparison with the old programs | Held |
| Upgrade | The data, backups and programs of a05afb7 keep working | Upgrade run, directed run 2 | Held |

## Small limits

At the real sizes, no short run deletes a position or sends a snapshot. So the directed runs, except 4, used a build with these constants and no other change:

| Constant | Value |
|---|---|
| Segment of a claim file; of the packs; of the log | 32 KiB; 512 KiB; 128 KiB |
| Cache of packs; of positions | 256 KiB; 64 KiB |
| Retained log; log between syncs; between checkpoints | 0.25 to 1 MiB; 64 KiB; 1 MiB |
| Address table: delta; cache. Index table. Buffers of the claim files. Progress of a snapshot. | 64; 256. 256. 256 KiB. 64 KiB. |

## Directed runs

Each has five replicas as processes. A client reads 2,000 raw blocks, and derives from them the events of 120 busy wallets. It seals overlapping claims with random filters, nearly half of which it extends beyond their members,
refutes some, and submits members and omissions as evidence. It then compares each replica's positions, disproofs, required members, histories and verdicts with its own record. An audit ends each run, and compares the state hashes, except in run 6.

| Run | Steps | Result |
|---|---|---|
| 1 | A replica misses evidence, an eviction and an unfreeze, and is killed five times as it returns. Another gets an old disk, and all then lose theirs. The archive is away, and then half of its packs are damaged. A backup is restored without the archive, and the archive to an earlier index. | No wrong answer. Without the archive the backup failed. |
| 2 | a05afb7 seals 1,800 claims around an unfreeze. After the upgrade their positions are evicted, a disk of the old release returns, and all disks are lost in turn. The eviction is withdrawn, a replica is replaced, and the archive is restored. | No wrong answer |
| 3 | Three old disks are vouched for, and seal 2,500 claims. The other two return from the abandoned history: one has only further evidence, and one has claims too. | The first refused the snapshot of changes by its digest, and took a whole one. The second needed one attempt. |
| 4 | One voter is paused for four fifths of the time, under load. Three others are replaced in turn, and four disks are then lost in turn. | All 4,900 claims are readable. No metric shows how many packs omitted that voter. |
| 5 | With two of five down and under load, one replica gets an old disk, and each of the three an empty one. | Each became ready, and nothing was lost. |
| 6 | An audit continues after kills, after a second restore with the same epoch, with lost packs, and with a flipped bit in its own directory. | The other history is a violation. A flipped bit that it reads gives exit code 1. Finding 1. |

Runs 1 and 2 had 16,322 answered reads, 240 refused ones, and 1,836 submissions of evidence. Every refusal was `UNAVAILABLE`, while the archive was away or damaged. No verdict was refused.

The leaf hasher equaled `crypto/sha256` for 1,372,756 messages: every length to 600 bytes in batches of 1 to 34, and random mixtures. That was repeated with `GODEBUG=cpu.avx512f=off`, `cpu.avx=off` and `cpu.all=off`.

Source directories of a05afb7 and f61418b3, undivided and in three shards, each had 40,000 blocks. The new program was killed six times in its first 1.5 s. All 1,314 prepared claims that it returned
equaled the old program's byte for byte. It failed requests only before it was ready.

## Upgrade

Five hosts and a gateway went from a05afb7 to f6d783bf under the old black-box test, which recorded 124,374 operations. One replica was killed before the stop, three were killed three times each as they started, and
one host's daemons once. The old daemons gave `CLEAN` beside the new replicas. The audit passed, and the old backup restored.

The old checker failed three rules, as [before](promise-check-apply-and-packs.md#upgrade): a certificate's date (64 times), and two that compare a transfer's fields (3,762 times). The new checker accepts the same
history in 644,000 checks, except the date of one certificate that the old release issued.

The seal command, the stored state and the client's calls changed after that, so the upgrade was repeated to 72c7750c, with five hosts and two gateways on loopback. One replica was killed before the stop.
Three were killed three times each as they started, twice before their conversion had finished, and one host's daemons once. The old daemons gave `CLEAN` 5.2 s after the stop.

| Program of a05afb7, running throughout | Result |
|---|---|
| Go client, through a gateway and directly | All 5,845 acknowledged claims became final. 65 calls failed, each to a single source that was restarting. |
| TypeScript client | 29 claims and 198 verified certificates, without an error. Its follower resumed. |
| CLI | Both CLIs verified the certificates of a wallet and a book from before and after the upgrade, and both audits passed. Backups of both releases restored. |
| Black-box test, 155,292 operations | The old checker failed the same three rules. The new checker accepts the history in 1,504,513 checks. |

A run before it, to b05d185d, had no other violation but checked less. Its kills came 0.25 s after the start, when the conversion had finished, and the Go program's wallets were below 2^96, so it signed no claim.
A run after the event version had left the seal, to 75b89b83, gave the results of the table, with 6,990 claims and 158,260 operations.

## Recorded runs

Each history was checked by the run, and again by `bcr-harness check`.

| Workload | Seed | Commit | Faults | Records | Conditions | Violations |
|---|---|---|---|---|---|---|
| `faults` | 71001 | a75ca543 | 17 | Not counted | 335,023 | 0 |
| `archive-random-faults` | 71002 | e8fc5e03 | 24 | 153,754 | 501,438 | 0 |
| `faults`, small limits | 72011 | e8fc5e03 | 18 | 88,506 | 355,797 | 0 |
| `faults-snapshots` | 71003 | 82e22ee8 | 16 | 100,090 | 276,476 | 1 |
| `archive-random-faults`, small limits | 72012 | c7f0785f | 19 | 173,513 | 502,464 | 6 |
| `faults`, small limits | 72013 | c21225ae | 7 | 113,651 | 221,862 | 0 |
| `watchers-faulty` | 73001 | f6d783bf | 0 | 83,919 | 229,821 | 0 |
| `faults` | 73002 | f6d783bf | 20 | 86,834 | 333,719 | 0 |
| `late-evidence` | 73003 | f6d783bf | 0 | 679,521 | 2,305,001 | 0 |
| `archive-damage` | 73004 | fa725b4e | 3 | 220,080 | 753,996 | 0 |
| `faults-snapshots` | 73005 | fa725b4e | 13 | 103,291 | 264,350 | 0 |
| `host-faults` | 73006 | ca908e28 | 3 | 149,315 | 408,254 | 0 |
| `archive-outages` | 73007 | 517f372a | 4 | 230,148 | 780,687 | 0 |
| `faults`, small limits | 73008 | 517f372a | 15 | 85,623 | 315,172 | 0 |
| `archive-random-faults` | 73009 | 517f372a | 16 | 145,456 | 509,523 | 0 |
| `watchers-faulty` | 73010 | 402edbd1 | 0 | 85,293 | 230,076 | 0 |
| `faults` | 73011 | 402edbd1 | 19 | 94,606 | 299,068 | 0 |
| `late-evidence` | 73012 | 402edbd1 | 0 | 686,249 | 2,313,999 | 0 |
| `archive-damage` | 73013 | a28b670a | 3 | 219,153 | 753,426 | 0 |
| `archive-random-faults` | 74001 | a28b670a | 25 | 144,043 | 507,959 | 0 |
| `archive-random-faults`, small limits | 74101 | a28b670a | 22 | 218,088 | 501,534 | 0 |
| `host-faults` | 74201 | a28b670a | 2 | 147,015 | 412,011 | 0 |
| `faults`, small limits | 74002 | a28b670a | 23 | 145,096 | 322,214 | 0 |
| `faults` | 74102 | a28b670a | 21 | 83,929 | 320,178 | 0 |
| `faults-snapshots` | 73014 | a28b670a | 22 | 100,670 | 256,834 | 0 |
| `faults`, small limits | 74003 | a28b670a | 20 | 84,571 | 319,797 | 0 |
| `faults` | 74103 | a28b670a | 19 | 173,140 | 263,029 | 0 |
| `archive-outages` | 74202 | a28b670a | 4 | 232,932 | 779,412 | 0 |
| `host-faults` | 73015 | a28b670a | 2 | 146,729 | 410,679 | 0 |
| `archive-outages` | 73016 | a28b670a | 4 | 237,451 | 785,876 | 0 |

These 30 runs have 361 faults, over 5,212,666 records and 16,569,675 conditions.

- Seed 71003 exceeded the minute that a fault may take. Two added replicas applied the log steadily, for 9 and 21 s, while three clusters shared four cores. No promise was violated.
- Seed 72012 could not read some packs at its end. The harness had kept their damage after its fault, which 079e69e3 fixes. That change is as strict: it only stops a fault that has ended from damaging further objects.
- `watchers-faulty` needs more than four cores for 300 processes. I ended seed 71004, and with it 72014, without a result. The listed runs have 20 watchers, of which 18 are faulty, and 200 claims a second.
  `host-faults` ran for 100 s at 200 claims a second.

402edbd1 and a28b670a have the same code, which is the final one. Its 15 runs have 186 faults, 2,798,965 records and no violation. The directed runs and the upgrade used earlier commits, from e8fc5e03 to fa725b4e.

## Earlier bugs

Of the 98 reproductions of earlier bugs, 90 pass on 402edbd1, now including the restart while two of five replicas are down. Six of those needed a change: two for the policy's date, two for a file name,
one for `--max-age`, and one for the amount of late evidence. One was repeated after `nft` was installed. One shows the known issue that a source takes a refutation's reward.
[The same seven](promise-check-apply-and-packs.md#earlier-bugs) as before no longer reach their trigger, and the tests that cover them pass.

On dc348732 every case had the same result: 84 pass unchanged, and those six with such a change. The one for late evidence ran on 75b89b83 with 40 events in its block instead of 3,
because a watcher stores every omission once at most four remain. With 6 events it passed without reaching its trigger.

A first, partial pass on f6d783bf had two further failures in the setup. One found its port taken, and the other got no checkpoint at the same time, which I did not trace. Both passed on other ports.

## Findings

1. **One lost pack [ended every audit](bug-lost-evicted-pack-ends-every-audit.md)** with exit code 1 once its positions were evicted, so nothing after it was checked. fa725b4e fixes it.

A wrong guess: positions that stayed on the disks for a minute looked like a leaked view. It was the state that an audit had pinned.

## Not checked

- Separate machines, Amazon's S3, and the real sizes of the caches.
- A real power loss during a snapshot of changes. The directed runs kill the process, and only the harness simulates power losses.
- A false claim that was built for a watcher's shortcut. Those were only read.
- Lookbacks and summaries, which have their own check.

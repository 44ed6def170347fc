# Certificates

A verdict was an unsigned response: a lender could not show an auditor or a contract what the registry had said.

## Agreement between signers

Signers read at different commit indexes, and heights advance with every block, so equal verdicts cannot be required. A signer
accepts a proposal that its own read matches or exceeds in coverage. A liquidation or refutation between the reads makes the call
`UNAVAILABLE`, and the client retries. The signer takes the epochs, the signer set and the clock from itself, never from the proposal.

The Go client turns `max_age` into `through_timestamp` on the lender's clock. Hashing that would change the policy hash every second,
and honoring it unhashed would let a caller backdate a verdict. It is dropped, with `now_timestamp`.

## Books

| Option | Result |
|---|---|
| One request and one read for the book | Not built. 40 MB of wallets and 128 MB of tree on each replica; a failover restarts it. |
| One certificate for each batch | Not built. About 1,000 signature sets for 2M wallets. |
| Batches of up to 2,048, then signatures over their merged roots | Chosen. Replicas keep nothing between calls, and a failover repeats one batch. |

A merge checks each batch's majority and the current epochs, and does not evaluate wallets again. So every leaf was read by a
majority, but not necessarily by the one that signs the root. Batches are subtrees of OpenZeppelin's layout, so its library
reproduces the root. Its default of sorting leaves by hash would need every verdict before the first batch.

## Signer changes

A background task that follows the membership was rejected: with four voters and one dead, removing a live one leaves two of four
signers, who can never sign a successor. So `RemoveReplica` commits the succession first, and `AddReplica` last. Both require a
majority of the next set to answer.

Set 0 is in genesis only, outside the fingerprint, so that an upgraded cluster can gain it without changing its state hash.
Successions are stored under the hash of set 0. A restore, an upgrade and the loss of keys are then one case: a genesis with new keys.

## Measurements

At 116cf48: five 4-core AMD EPYC VMs with TLS, and an 8-core client that also ran the source, watchers and a keeper. The `small`
chain with a series from height 0, random wallets, all `CLEAN`, and no other load. Three runs each.

| | All replicas up | One killed, one paused |
|---|---|---|
| One wallet, one client, p50 (ms) | 13.1, 11.4, 10.8 | 13.2, 13.3, 13.7 |
| p99 (ms) | 18.2, 15.6, 13.4 | 17.8, 19.5, 20.1 |
| Maximum (ms) | 46, 51, 75 | 39, 3,022, 64 |
| 2M wallets, with both output files (s) | 14.5, 14.1, 14.3 | 17.6, 15.1, 19.2 |

The 3 s equals the client's attempt timeout, which it pays once if it tries the paused replica. Verifying the 160 MB book takes 8 s.
A flood of 200 clients with 10,000-wallet books peaks at 419 MiB on the proposing replica, against 488 MiB for unsigned batches.

| Gas of a whole transaction, three of five signers | Verification | With the example loan |
|---|---|---|
| One wallet | 52,839 | 83,198 |
| A wallet in a book of 2M (21 siblings) | 72,050 | 99,315 |

The contract stores only the hash of the signer set, and takes the registry, chain and policy from immutables instead of calldata.

## A book of 2M wallets on 8 cores

All five replicas evaluated and hashed every wallet, and the command hashed it twice. The limit is three signers' and the command's five Keccak trees, of four permutations a leaf: about 1 s on 8 cores.

`go test ./cmd/bcr -run '^$' -bench CertifyBook -benchtime 1x`, with five replicas and the command on 8 cores of an AMD EPYC. A series covers every wallet. Old and new alternated, three runs each.

| | 9503838d | 907a1807 |
|---|---|---|
| With a certificate, s | 19.7 to 21.6 | **7.2 to 7.7** |
| Its CPU time a wallet, µs: replicas; command | 37 to 43; 11.2 to 11.7 | 10.0 to 11.0; 7.2 to 7.8 |
| Without a certificate, s | 5.5 to 5.8 | 3.3 to 5.0 |
| One evaluation of a wallet with a claim of its own, µs: alone; in a batch (`TwoMillionWallets`) | 6.8 to 7.8; 5.9 to 6.3 | 5.8 to 6.3; 3.9 to 4.2 |

| Change | Gain by itself |
|---|---|
| The proposer asks a random majority, one more signer for each refusal, and all after 0.2 s and four times its own time. It asks those last that failed in the past 10 s. | Three evaluations and trees in place of five. Single verdicts still ask all, because their latency counts. |
| Four Keccak lanes at once, with circl | A tree takes 2.0 µs a leaf in place of 6.8, in one run on a busy machine |
| Wallets without claims and events share one evaluation. Searches and reads of nodes reuse their memory, and rows are prefetched. | The last two rows above |
| The proposal has binary verdicts | Decoding messages was 5% of the replicas' time |
| The command hashes the whole tree on every core, and writes its leaves without `fmt` | Not timed apart |

A book in which each wallet has a claim of its own was not timed as a whole. By the last row it needs about 10 µs a wallet more, or 2.5 s. The command keeps only 5 of the 8 cores busy
on average, because it reads the book and writes the certificate on one.

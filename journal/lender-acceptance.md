# One signed answer across chains and over time: the acceptance check

Each requirement of the lender's features was checked against a test, or tried by the docs. The trial began with a deployment of a05afb7 on three loopback hosts, run from its units' command lines.
It was upgraded by the changelog, and gained Base while it ran. The tester was a model.

## Requirements

| Requirement | Evidence | Result |
|---|---|---|
| One `bcr init` and one installation a host, with the secret files of one chain | `TestFourChainsHaveTheSecretFilesOfOne` | Met |
| Status, backup, audit, membership and rotation act on every chain | `TestInstalledChainsSurviveRotationRestoreAndAChangeOfHosts` | Met |
| They resume after a partial failure | `TestCommandsOnEveryChainResumeAfterAPartialFailure`. In the trial, Base had no quorum during `series add` and `backup`: each named it after 15 s, and its repetition completed without a second series or backup. `init chain` was killed at 16 points, and each repetition completed. | Met |
| A chain can be added to a running deployment, also of a05afb7 | `TestSecondEVMChainIsAddedToARunningDeployment`, and the trial. The old CLI still read the first chain. An old certificate verified only with `--chain`. | Met |
| No signature is valid on another chain | `TestNothingThatASharedKeySignsIsValidOnAnotherChain` | Met |
| One command or call, with each chain's part; books, `--follow` with one cursor, `--covers`, both pages | `TestLenderCombinesChains`, `client/combined_test.go`, `test/web/chains.test.js`. Go and the servers share `verdictrank`. | Met |
| One certificate, offline and in the contract, and never with a chain that is missing, repeated, too old or about another wallet | `certificate/testdata/combined-vectors.json`, which Go, TypeScript and the contract each run | Met |
| An outage or a freeze gives `UNKNOWN` with the chain's name, hides no event, and delays no other chain | `TestFrozenChainEndsCombinedCleanAndHidesNoEventOfAnother`, `TestFrozenOrStoppedChainDoesNotHoldUpAnother`, and the trial | Met |
| `BcrCleanBlocked` fires beside a healthy chain | `deploy/alerts_test.yml` | Met |
| `bcr dev` runs several chains, and a test runs two EVM chains | `TestDevRunsSeveralChainsAndAddsOneToAnExistingCluster`, `TestSecondEVMChainIsAddedToARunningDeployment` | Met |
| At most 1.2 times the slowest chain: one wallet | [Measured](combined-verdicts.md#the-same-fields-and-cores-for-each-chain) with four chains | Met 20 ms away. **Missed** on loopback, except in the CLI. |
| The same for 2M wallets | The same, and [again](combined-verdicts.md#what-a-further-chain-costs-the-lender) | Met over HTTP if the batches are spread. **Missed** in the latest runs of Go, the CLI's CSV and TypeScript, through one replica, and for whole verdicts. |
| Capacity by the number of chains | [Measured](several-chains.md#capacity) | Met |
| A lookback that a certificate pins | `TestLookbacksMatchANaiveModel`, `test/web/lookback.test.js` | Met |
| Signed summaries, checked against the oracle | `TestSummariesMatchANaiveModelAndTheOracle`, `TestEveryFieldOfASummaryIsSigned` | Met |
| A book's summaries within three times its verdicts | 2M wallets on four chains: 4.1 to 6.7 s, against 3.5 to 4.6 s. That is 1.06 to 1.45 times. With two chains and the lender on four cores, it was 1.9 to 2.4. | Met |
| `--group-by` | `summary.txtar`, `lender.txtar`, and the trial | Met |
| Why a wallet was refused, and an offline proof of the event | The trial: protocol, time, amounts and link; `bcr evidence event` and `verify` | Met |
| An unfreeze uncovers the latest valid event | `TestLookbackFindsTheEventThatAnUnfreezeUncovers`. While the archive is down, verdicts, outlines and summaries are `UNAVAILABLE`: `TestLookbackAfterAnUnfreezeMissesNoEventWhileTheArchiveIsDown`. | Met |
| The guides and a book's output name the series from height 0 | `lender.txtar`; the lender's and the deployment guide | Met |
| One address suffices for a borrower or a watcher | `TestBorrowerAndWatcherNeedOnlyTheAddressOfOneReplica` | Met |
| Disk and memory of the four real chains | The [deployment guide](../docs/deployment.md#disk-and-memory) | Estimates only: the rollups' events a block are guesses. |

## Fixed

None of these was a wrong verdict or count.

- `bcr history --wallets` without a bound said `MET` for any count. It says `COMPLETE`.
- With several chains, the CLI's summary said "0 events" and the explorer "clean on all chains" of a liquidated wallet, without naming the lookback. A verified summary named the first chain's lookback as that of all.
- The explorer said that its command covers each chain from block 0, also with a lookback.
- A link to another chain emptied the borrower's form, unless it had been reviewed. The next claim would have disclosed the whole history.
- In TypeScript, a combined batch that exceeded a replica's limit made that chain unavailable. It is now halved, as in Go.
- After `bcr init chain`, the first chain's replicas refuse combined calls until their restart. The error now says so.

## A second trial

A model followed the four lender's pages against `bcr dev` with two chains, and got no wrong answer. It also resaved a book in 65 ways, a grouped book in 56, a policy file in 28 and a certificate in 15, as spreadsheets and editors do.
No change of form was misread silently: a code fence or a row of units gave an `INVALID` row or an error. Markup inside a borrower's name makes another group.
The page on several chains looped over them to add a series, which one command does, and did not say that three policy commands need `--chain`.

## Left as it is

- An unfreeze that revokes *every* checkpoint leaves no block to count back from. Until the next checkpoint, a lookback then starts at the policy's first height, which errs toward `EVENTS_FOUND`, and a summary with events fails.
- A killed `init chain` can leave temporary files beside the members' markers in `hosts/`.
- `bcr evidence verify` needs `--chain`, although the file names its source. The verifier chooses whose attestors to trust.

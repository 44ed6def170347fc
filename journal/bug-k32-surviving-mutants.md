# Mutants of the verdict code survived its tests

**Found by** the project's own [mutation testing](wallet-record.md#mutation-testing). That its survivors gave no wrong answer rested on inspection, and deadlines,
replays and slow searches had changed since.

**Cause.** The random models have no `max_age`, few groups, no slow search and no replay, and they rarely lose two claims of a series in one update.
No mutant revealed a bug in the product, so the fix changes only tests.

## Method

A generator outside the repository rewrote 16 files so that an environment variable selects one mutant, and `go test -c -overlay` built them once.

- **Files:** `deadlines`, `replay`, `history`, `monitor`, `gaps`, `series`, `search`, `evaluation`, `cohort`, `decision`, `head`, `policy` and `slow_search` of
  `internal/registry/verdict`, and `span_query`, `series_coverage` and `proven_events` of `internal/registry`. The 31 mutants of `ListSeries` and `CountSeriesRetractions` are not counted.
- **Mutations:** force a condition or an operand, move a comparison's boundary, drop the second operand of an addition or subtraction, replace `min` or `max` with an
  argument, and remove a call, an assignment or one part of a tuple assignment. Checks of `err` and constants were left alone.
- **Runs:** a first run of each test recorded the mutants that would change a value in it. Each mutant then ran only those tests, with `-failfast`. A run that
  exceeded 4 s plus five times the test's duration counts as a kill. The survivors of split blocks also ran the series tests of `internal/registry`.

| Result | Mutants |
|---|---|
| Killed by the earlier tests, 89 of them by a timeout | 1,012 |
| Killed only by the new tests | 107 |
| Survive | 176 |
| Total | 1,295 |

## What the new tests kill

Each test was seen to fail on a mutant. These are the worst:

| Effect of the mutant | Test |
|---|---|
| `CLEAN` from a group whose last claim is final and whose middle one is open | `TestOpenClaimAmongFinalRenewalsOfItsGroupIsNotClean` |
| A stream stays `CLEAN` after a series loses two claims, or the policy's first block | `TestMonitorFollowsAnySetOfLossesOfASeriesInOneUpdate` |
| One wallet gets the result of another's abandoned search | `TestResultOfAnAbandonedSlowSearchGoesToNoOtherWallet` |
| A stream stays `CLEAN` with a block in the future | `TestStreamIsNotCleanOnceAFutureClaimFromBeforeARestartIsFinal` |
| A history lacks events at its memory limit | `TestHistoryHasTheMembersOfClaimsBeyondItsMemoryLimit` |
| A replay skips events after an unfreeze | `TestReplayBeginsAgainOnceAnUnfreezeRevokesItsPosition` |
| A stream misses a change between `PENDING` and `UNKNOWN` | `deadlines_monitor_test.go` |
| Missing, extra or unflagged gaps | `deadlines_gaps_test.go`, `gaps_test.go` |

## Survivors

The groups are model-labelled, by inspection. 73 survivors, from the end of `evaluation.go` on in the list of files, did not run every test that takes over 1.5 s.

| Group | Mutants | Examples |
|---|---|---|
| Equivalent, or only work or memory | 139 | Caches, pruning of groups, a search that repeats needlessly, and overflow guards that the longest window of 2^40 ms cannot reach |
| The order and time of a stream's reads | 20 | Rotation of queues, and the limits of an update. They can delay a change, or move a `STREAM_BEHIND`. |
| Only after a storage error | 7 | The error of a slow search, of an iterator, or of a missing group. An ignored one could change an answer; see [read errors](#read-errors). |
| The claims that a verdict names | 5 | Ties between spans, and a claim that is named twice |
| The form of a gap's terms | 5 | The size at which terms are encoded, or gaps are merged and flagged as truncated |

**Cost.** About 3 s more for the package's tests.

**Failed attempts.** A random test of a stream under a series' deadlines drew claims that the registry refuses, since a series claim must end at a recent
checkpoint. Directed tests replaced it.

**Not covered.** The planted bugs of [recovery](recovery.md) that random simulation misses. Directed tests catch them.

## Coverage and the latest event

A second run mutated the conditions and statements of `coverage.go`, `verdict.go`, `match_query.go` and `wallet.go`. Of 142 mutants, 28 survived the package's tests.
One made a verdict name an earlier event than the latest, and `TestVerdictNamesTheLatestEventOfAnyKind` kills it. By inspection, 21 change only the work, 5 remove a check for
corrupt data, and one lets a claim on another wallet prove a true event.

## Read errors

`TestReadErrorNeverChangesAnAnswer` fails each disk read in turn, of a verdict, its gaps, its history and a resumed stream, for six kinds of wallet. Each of about 450 answers was
`STORAGE_FAILURE` or unchanged, so it found no bug. It kills only 20 of 123 mutants that ignore one error check. The first error fails the database, so a later check usually reports it, and
other checks guard errors that no disk read causes.

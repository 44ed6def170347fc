# An incomplete summary counted events from before its lookback

Found by an independent tester, a model, in [a check of summaries](promise-check-lookback-and-summaries.md).

**Symptom.** In 3,487 of 46,413 incomplete summaries of two runs, `from_height` was older than the signed `timestamp` less the lookback. "At least five repayments in a day" could be `MET`, with a current certificate,
by repayments of nearly two days ago.

**Cause.** The summary took the verdict's start, which counts back from the wallet's last covered block, but was dated by the attested head. The borrower chooses that block, within `max_age` and the lookback, by
ending their claim early. An early start is safe for "never" and "at most", but not for "at least".

**Fix.** An incomplete summary counts back from the head, which is its date. Dating it by the last covered block would have kept the old events in an unsigned answer.
`TestIncompleteSummaryCountsBackFromItsDate` has the case, and the model test now requires that start.

**Limit.** A complete summary is dated by its last covered block, and also counts later proven events. With `--max-lag off` its span can thus exceed the lookback by up to `max_age`.

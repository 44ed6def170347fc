# Verdict monitoring and history

## Problem

A lender with 2M wallets must learn of each changed verdict within 1 s. Reading all of them takes about 30 core-seconds. Most
changes have no log entry that names the wallet: a sweep, a stalled keeper, a gap in a series, or coverage that ages past `max_age`.

## Options

| Option | Outcome |
|---|---|
| Poll the book | Not built: 30 cores for ever, and still seconds late. |
| A stateless stream of the wallets that entries touch, and a marker for "all" | Not built. Each client would have to model ageing and series, and a stall would cost 2M verdicts. |
| The replica stores subscriptions and their change logs | Not built: replicated state that a stranger can grow. |
| A stream for each 10,000 wallets, whose state lasts as long as its connection | Chosen: 128 bytes a wallet, and no logic in clients. |

Wallets whose coverage ends at the same heights form a *cohort*, and one decision every 250 ms serves them all. A cohort advances along
the series without reading a wallet. The first version instead kept *triggers*, the heights and times at which each verdict could change.
That encoded P6 a second time, and [wallet-record.md](wallet-record.md) removed it.

A commit index as the cursor would need history on every replica, says nothing about ageing, and is ambiguous after a restore. So each
wallet's cursor identifies its last verdict, and a resumed stream evaluates its wallets once. It skips a verdict that came and went
meanwhile, but [replays the events](bug-k20-stream-clean-with-future-head.md).

The command clears a wallet's stored cursor before it writes a row. Otherwise a crash after a `CLEAN` row would leave the cursor of the
`UNKNOWN` before it, and a return to `UNKNOWN` would never be written.

## Third parties

Anyone can seal claims on a lender's wallets, and each seal used to queue that wallet for a search.

| Option | Outcome |
|---|---|
| One queue, last in, first out (v0.3.0) | 1,500 claims a second on 520 wallets withheld another wallet's alert for as long as they lasted. |
| Two queues, first in, first out, for events and for searches (b234164) | Alerts no longer wait. But a queued wallet kept its `CLEAN` through a freeze or an expired head confirmation, and no client showed `pending_count`. |
| Also keep a queued wallet's cohort as a lower bound | Chosen. A seal or a finalization only adds coverage, so a wallet whose bound is `CLEAN` needs no read. A refusal of the head needs no search either. |
| Send the lower bound's verdict while the search waits | Not built: a third party's true claims would cause a false `HISTORY_UNCLAIMED`. |
| Report the lag in a new field | Not built: each client and each output format would need to show it. |
| Turn a `CLEAN` that is pending for 5 s into `STREAM_BEHIND` | Chosen. Every client already alerts on it, and reports it as one outage. |

The bound has one visible effect. If only a wallet's own claim reaches a block that is dated in the future, a single read says `HEAD_IN_FUTURE`
at once, and a stream only when the series or the required head reaches that block. Its `CLEAN` until then rests on earlier blocks, and meets P6.

## History

A count in the state would need a key for every member. A page instead reads the match index, and the bodies of the wallet's claims that have
members at its heights, whatever their status. Its token carries the totals. The first version read only final claims and stopped after 1,024 of
them, so it missed the events of open and refuted claims, and a third party's one-height claims could hide a liquidation.

## Failures and wrong guesses

- The Go client sends `max_age` with a fixed `through_timestamp`, so the first version never aged coverage. A stream now advances that target.
- Of nine planted bugs in triggers and signatures, the random test missed three at its default size. A directed test now covers the two about
  sweeps. No test needs the trigger on the checkpoint's height.

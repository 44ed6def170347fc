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

Wallets that depend on the series in the same way share a *signature*, and one evaluation every 250 ms serves them all. A wallet is
evaluated alone when an entry touches it, or when a head, target or series passes one of its *triggers*
(`internal/registry/verdict/dependencies.go`).

A commit index as the cursor would need history on every replica, says nothing about ageing, and is ambiguous after a restore. So each
wallet's cursor identifies its last verdict, and a resumed stream evaluates its wallets once. It skips a verdict that came and went
meanwhile, and of several new events it reports the latest.

The command clears a wallet's stored cursor before it writes a row. Otherwise a crash after a `CLEAN` row would leave the cursor of the
`UNKNOWN` before it, and a return to `UNKNOWN` would never be written.

## History

A count in the state would need a key for every member. A page instead reads the bodies of the final claims that cover its heights, and
the match index for series. It stops after 1,024 claims or 10,000 members, and its token carries the totals.

## Failures and wrong guesses

- The Go client sends `max_age` with a fixed `through_timestamp`, so the first version never aged coverage. A stream now advances that target.
- Of nine planted bugs in triggers and signatures, the random test missed three at its default size. A directed test now covers the two about
  sweeps. No test needs the trigger on the checkpoint's height.

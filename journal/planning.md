# Planning claims on the replica

## Problem

The Go and the TypeScript client each decided which ranges a wallet needs, from `GetRegistry`, `ListSeries`, `GetVerdict`, `ListClaims` and several calls of `GetGaps`. The two had
different rules, each read could see another state, and `GetGaps` merges everything after 16 ranges. Over a dozen `bug-*.md` files here are about those copies, and four were open.

## Options

| Option | Outcome |
|---|---|
| Port one copy to the replica, and keep the other's rules as a second code path | Rejected: the rules differed mostly by accident |
| Return the gaps, and let clients join them once the source has returned the members | Rejected: that choice would stay in both clients, with its repeated calls of the source |
| Call the source first, and plan and check in one call | Rejected: it saves a round trip, but a resumed book would prove every wallet again |
| **One call that returns a range for each claim, and the context of a signature** | Chosen |

The events between two gaps are covered, so the registry holds them, and the [proven set](proven-set.md) counts them. The replica joins gaps while that count, at the largest size of an event, would
not raise the bond. It does not know the events inside the gaps. So an explicit bond that barely covers those can now be refused, where the client would have made two claims.

| A claim without a competitor | Before | Now |
|---|---|---|
| Go, calls of the registry: without a fixed height; with one | 5 to 7; 3 to 5 | 3 |
| TypeScript, from `planClaims` to the seal, calls of the registry that follow each other | 12 or more | 6 |

These are counted from the code. [client-cpu.md](client-cpu.md) has the times.

## Rules

Only one real difference remained: when the newest blocks are worth a bond. That is the request's `renewal`.

| Case | Rule |
|---|---|
| An open claim that final claims have made redundant | It defers nothing. Only a claim on which the wallet relies does. |
| An open claim with a smaller bond or window | It does not count, and a new claim spans it. TypeScript left the whole gap out. So the borrower's page now offers a claim with a higher bond. |
| A late claim before a series whose last block is older than `max_age` | It is replaced, also in `GetGaps` |
| A window above half of `max_age` | A renewal is due while the claim is open, once half of the slack has passed. The time of the next run is unknown, so half is a guess. |
| A window with which the new claim would never count | It is refused, with the longest that counts, unless no permitted window does |

`TestRepeatedPlansKeepAWalletClean` plans at each of 200 blocks, with a `max_age` of 40. Windows of 10 and 19 blocks keep one claim open, 24 keeps at most three and 30 at most six. The wallet is `CLEAN` throughout.
Half of the slack thus locks up to twice the bonds that a borrower with perfect timing needs.

## What went wrong

- The refusal of long windows broke `--window 48h` for a borrower whose lender accepts older coverage, because the command had no way to say so. It now has `--max-age`.
- A split history and a renewal look alike to the replica: a gap right after an open claim. Only the source knows whether the rest is large, so such a range has `min_member_count`. After an empty claim no source is asked.
- TypeScript checks again after the wallet's prompt. It split ranges around the account's open claims only so that this check could refuse any overlap. It now asks for a plan of the claim's own range.

# Which version a bare policy name means

v0.3.0 gave `never-liquidated` more terms under the same name, and every CLEAN wallet was PENDING for an hour. Adding three crvUSD markets
repeated it: the new CLI asked for 78 terms, the running series had 75, and every wallet was UNKNOWN. Nothing below was a question of speed, so
the options were compared by reasoning, and only the chosen ones were built.

## Where the version is kept

| Option | Result |
|---|---|
| A field in `genesis.json` | Every copy needs an edit, and v0.3.0's Go programs refuse unknown fields |
| Derived on each read: the newest version with final coverage | Late evidence against a series claim would move the name back, and a liquidated wallet could lose `EVENTS_FOUND` |
| A version for each name | `crvusd` and `never-liquidated` could disagree about crvUSD |
| One replicated date that only advances (chosen) | One string in the settings, and one command |

Existing states have no date, and a replica with an empty disk must rebuild the same state from an old genesis file. So the date is inferred
from the registered filters: the `never-liquidated` of v0.3.0 or v0.2.0, or else v0.3.0 if there are claims, or else the newest. Anyone can register a
filter by sealing a claim, so the first seal or added series under rules version 3 stores the result before it is applied. A v0.3.0
registry that has neither a series nor any claim under its own version looks like v0.2.0, and gets that date if it has claims under that one.

The first idea was to read only the genesis series. It is wrong for a registry that began with v0.2.0, whose series came later.

## The successor

| Option | Result |
|---|---|
| The whole new filter from height 0 | Keepers claim every liquidation in history again, for three terms |
| A series of only the added terms, for ever | Each upgrade adds a claim to every checkpoint, and the limit is 16 series |
| A series with a last height, linked to its predecessor in the state | New rules for the registry and the keepers |
| Two ordinary series: all terms from the checkpoint, and the added terms from height 0 until they meet (chosen) | No new replicated rule. Verdicts already combine series by term. |

The cost is that a retired history series is not repaired. Lowering the successor's first height covers such a gap.

The CLI waits and then moves the date. Moving it in apply would need no second step, but would leave no moment at which to list the wallets whose verdict changes.

## Certificates

`bcr certificate verify` is offline. With the newest version, every certificate of a registry that has not moved fails. With any version, a borrower could
present one under 53 terms. It accepts the versions from that of the genesis file, which after a move includes the previous one unless the lender names a version.

## Test

`cmd/bcr/policy_upgrade_test.go` reads verdicts in a loop through the upgrade and the old series' retirement, and fails on the first that is not CLEAN. One
case starts from a cluster that v0.3.0's executable ran.

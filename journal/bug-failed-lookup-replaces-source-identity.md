# A failed lookup of a file was taken for its absence

**Found by.** An audit, by a model, of every place that discards or rebuilds after a read error.

**Symptom.** One `EIO` on the lookup of `source.json` at a start made the source overwrite it with a new random identity. It then never started again.

**Cause.** `Init` took any error of `stat` for a missing file. The audit found the same mistake in these places, each shown by a test only:

| Unreadable | Result |
|---|---|
| A source's `attestors/` | The source ran without its keys. |
| The segments of a running index | The index counted as empty, and took the checkpoint of another chain. |
| `suspension.json` | A suspension for a conflict ended without a proof. |
| The cursor of `bcr verdict --follow --force` | The output file was truncated. |
| An output file, a key or a genesis file that a command must not replace | It could be replaced. |
| A source's `blocks/`, a host's JSON-RPC URL, or a follower's outage file | It was ignored. |

**Fix.** Only `ENOENT` means absence. Any other error fails the step, which a restart or the next poll repeats.

**Tests.** `TestInitCreatesNothingWhileTheDescriptorCannotBeLookedUp`, `TestOpenFailsWhileTheKeysCannotBeListed`, `TestForkWhoseSegmentsAreUnreadableIsNotTakenForAnEmptyIndex`,
`TestUnreadableSuspensionEndsOnlyWithAProof`, `TestFailedLookupIsNotTakenForAMissingFile` and `TestFollowerKeepsItsOutputWhileTheCursorCannotBeLookedUp`.

**Not changed.** Blocks, headers, the signing record and whole index segments are never discarded after a read error. Group tables and an index's tail are, but
they are computed again from the blocks. A watcher with an unreadable cursor checks every claim again, and a replica fetches unreadable headers again.

**Cost.** None.

**Failed attempts.** None.

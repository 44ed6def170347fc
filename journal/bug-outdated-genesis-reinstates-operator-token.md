# An outdated genesis file reinstated a rotated operator token

Found by an independent tester, which was a model. Reproduction: `unfreeze-reinstates-rotated-token`.

**Symptom.** A replica that restarted with a genesis file from before `bcr rotate token` accepted the old token again.

**Cause.** The token's hash was only in that file, and a replica could not tell an earlier hash from a later one.

**Fix.** The rotation gives each replica directory a marker of the retired hash, and a replica that starts with a new hash writes a similar one for its previous hash.
With a retired hash in its genesis file, a replica serves clients but refuses every operator command.

**Test.** `TestOutdatedGenesisDoesNotReinstateOperatorToken`.

**Cost.** A rotation cannot be undone, only repeated. A replica that has never run with a token, and has no marker of it, takes it for the next one.

**Still open.** That is so for a token that an earlier release retired, and the replica then also retires the current one, until the next rotation
(`outdated-genesis-retires-current-token`, `TestKnownIssueTokenRetiredByEarlierReleaseIsAccepted`). No fix is possible: those releases kept no record of a retired hash.

**Rejected.** A sequence number in the genesis file, which programs of earlier releases would refuse as an unknown field.

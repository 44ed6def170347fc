# One old disk from a time with one voter split the registry

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `old-disk-of-sole-voter-splits-registry`.
- **Symptom:** a cluster was shrunk to one voter and grown to three. That voter came back with a disk from between, and led a registry of its own.
- **Cause:** a log that named its replica as the only voter needed no witness.
- **Fix:** that holds only if the registry was initialized with one replica, since such a cluster can add no other. Otherwise the replica waits for a voter with a newer log, or for `bcr cluster vouch`.
- **Test:** `TestSoleVoterOfAShrunkClusterDistrustsItsDisk`, which fails without the fix.
- **Cost:** a cluster that was shrunk to one voter needs a vouch at each start.
- **Rejected:** refusing to shrink or to grow, which would not cover a cluster that did both under an earlier release.
- **Failed attempt:** the count first came from the genesis file alone, which may be edited (`edited-genesis-sole-voter-splits-registry`). The replicated count now applies too.

# The deployment guide started replicas on unsynced files

**Found by.** Independent testers, which were models.

**Symptom.** After `scp` and `tar`, the binary, keys and restored data stay in the page cache for up to 30 s. A power loss then truncates files of a replica that has already voted.

**Fix.** The installation, restore and rotation steps run `sync` before a start.

**Rejected.** `ExecStartPre=sync` in the units: on a busy disk it would delay every restart after a crash.

**Tests.** `TestDeploymentGuideSyncsBeforeTheFirstStart` checks the order of the commands. No power loss was run.

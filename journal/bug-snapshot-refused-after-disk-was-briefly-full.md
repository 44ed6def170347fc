# A briefly full disk prevented every later snapshot

Found by independent testers, which were models. Reproduction: `snapshot-refused-after-disk-was-briefly-full`.

**Symptom.** After another file had filled the disk for 2 s, the replica demanded more free space than the disk has, until a restart.

**Cause.** A download that ran out of space raised the requirement to 1.5 times the space at its start, permanently.

**Fix.** The raised requirement expires after 2 s. That delay doubles with each such download, up to 5 minutes, so that a disk which is
really too small does not load the source continuously.

**Test.** `TestSnapshotSucceedsAfterDiskWasBrieflyFull`.

**Cost.** A disk that is too small repeats its download at those intervals. No attempt failed.

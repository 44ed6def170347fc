# Nearly full replicas stayed unready after a restart

**Found by:** an independent tester, which was a model. It was a regression of 1508784.

**Symptom:** Five equal disks reached their reserve under load. After a restart only one or two replicas were ready, and the challenge clock stopped.

**Cause:** A nearly full replica waited for one majority with every body, but a seal guarantees only a majority for each body. No replica could copy even one body into its reserve.

**Fix:** After 10 s without such a majority, the copy before readiness uses the upper half of the reserve. It measures the free space for each body, and counts the bodies in progress.

**Test:** `TestNearlyFullReplicaCopiesIntoItsReserveWithoutACompleteMajority`.

**Reproductions:** `equally-full-replicas-stay-unready-after-restart`, also with `SCENARIO=one_stopped`.

**Cost:** Such a restart takes 10 s longer, and can leave 128 MiB for the log and the state. A replica whose bodies do not fit still waits for the majority.

**Rejected:** Asking for a majority for each missing body. That fails while one of its holders is stopped.

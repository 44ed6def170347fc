# `cluster remove` did not end while claims outran a slow disk

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `remove-never-ends-on-slow-disk-under-load`.
- **Symptom:** a needed replica took 100 ms to open a file, and 12 claims were sealed each second. `remove` did not end. Nothing was lost.
- **Cause:** the [verification of the bodies](bug-remove-drops-last-intact-body.md) followed the newest claim, and did not stop at the command's commit index.
- **Fix:** a replica reads up to the last claim that it has applied when the request arrives, which includes that commit index. It still copies every later body that it lacks.
- **Test:** `TestVerificationEndsAtTheClaimsThatPrecededIt`.
- **Cost:** a body that is sealed during the verification may not be read back. Each seal writes and syncs a new record, so that body has had about as little time to be damaged as the first one that was read.
- **Open:** a body that is damaged on every remaining replica after its read, or after such a seal, is lost with the removed replica (`remove-skips-body-sealed-during-verification`).
  The earlier code had that race for each body that it had read. No order of reads removes it, since damage can follow the last one. See `TestKnownIssueDamageDuringAVerificationIsMissed`.
- **Failed attempts:** none.

# The keys of removed replicas signed certificates that verified

**Found by:** an independent tester, which was a model.

**Symptom:** Two retired keys, left in `cluster/hosts/`, certified a liquidated wallet as `CLEAN`.

**Cause:** `bcr init hosts` kept the files of removed hosts, and a verifier could not learn that a set was retired.

**Fix:** `bcr init hosts` deletes those keys. `bcr cluster remove` records the new set and the time in the genesis file. The Go and TypeScript verifiers
then refuse an earlier set's later blocks and other successors. A backdated forgery is identical to an honest earlier certificate, so it
verifies until it expires. `remove` can be repeated, which also finishes its wait for bodies.

**Tests:** `TestHostFilesKeepNoKeyOfARemovedReplica`, `TestRetiredSignersCertifyNoLaterBlockAndNameNoOtherSuccessor`,
`TestRemovalIsRepeatableAndRecordsTheSigners`, and `certificate.test.js`.

**Reproductions:** `k13-removed-signers-still-verify`.

**Cost:** Go programs of earlier releases refuse a genesis file with `signer_changes`.

**Failed attempts:** None.

**Still open.** The backdated forgery (`TestKnownIssueBackdatedCertificateOfRetiredSignersVerifies`). No fix was attempted: an offline verifier could
refuse it only by refusing the honest earlier certificates too.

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

**Still open.** The backdated forgery (`TestKnownIssueBackdatedCertificateOfRetiredSignersVerifies`). No rule on the present certificates can refuse it. Holders of a majority
of the keys can produce exactly the bytes that the set would have issued before the change, for any wallet. A verifier has only those bytes and the genesis file, so it accepts
both or neither. A bound on the commit index fails like that on the timestamp, because the forger chooses it. Each way out is a new protocol, and none was built:

- The genesis file lists every unexpired certificate of the retired set. Replicas would have to commit each certificate before they sign it.
- The new set signs earlier certificates again. Each holder would have to fetch one, so those issued before the change would not stay valid.
- Keys that evolve with time. The EVM cannot verify them with `ecrecover`, and a copy of a key from before the change still signs for that time.

A verifier that prefers to refuse both sets `Requirements.SignerSet` to the current set, as a contract does.

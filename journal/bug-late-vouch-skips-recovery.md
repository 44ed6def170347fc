# A vouch for the genesis file could skip recovery

Found by an independent tester, a model, in two randomized upgrades. It saw the skipped recovery, but no lost write.

**Symptom.** Several replicas asked the operator to confirm the genesis file. One vouch ended every wait. The next one, or a resend of the first, made a replica skip
recovery, which can lose acknowledged writes if its disk is an old copy or its last log record is damaged. The command printed the same line in both cases.

**Cause.** The request did not say what it declared, so the replica's state at its arrival decided that.

**Fix.** `VouchRequest.subject` and `--subject` name the genesis file or the log's epoch. Such a vouch never ends recovery, and is refused unless the replica asks for it or
already has it. Without a subject it means the disk, as in v0.4.0, and is refused while the replica asks another question. The command prints the subject that took effect.

**Tests.** `TestLateOrRepeatedVouchForGenesisFileSkipsNoRecovery` and `TestVouchedReplicaRestoresTheQuorum`.

**Cost.** One flag, and one field in the request and the response.

**Rejected.** Letting the command read the question from the status: the question can change between the operator's reading and the command's.

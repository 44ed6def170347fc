# The audit passed a stopped replica that had another's client URL

**Found by:** an independent tester, which was a model.

**Symptom:** `bcr cluster add` ignored a corrected client URL. The status and the audit then counted one replica twice.

**Cause:** `AddMember` compared only the peer address, and neither command checked which replica answers at a URL.

**Fix:** A repeated `add` changes the URL. The status and the audit compare the id of the replica that answers with the member's.

**Tests:** `TestWrongClientURLIsReportedAndCanBeCorrected`, `TestEachDefectIsReported`.

**Reproductions:** `audit-passes-stopped-replica-with-wrong-url`.

**Cost:** One more request for each replica in an audit.

**Failed attempts:** Refusing the second `add` left the operator without a way to correct the URL. The first correction never ended for the leader, which waited for itself to catch up.

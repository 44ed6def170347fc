# A replica that could not store headers stayed ready

**Found by.** An independent tester, which was a model.

**Symptom.** While every operation in a replica's `headers/` and `bodies/` failed or hung, its `/readyz` answered 200. It sealed no claim on a new block, so a client of that replica alone timed out.
It still answered verdicts, and clients of all replicas moved on within a second.

**Cause.** Readiness depended only on the Raft log and the state.

**Fix.** `/readyz` fails once the writes to the header table have failed or hung for 10 s. A full disk and an outage of the sources do not count, because they can
affect every replica, and refutations must still be routed. A failing `bodies/` alone does not count either, because the other voters store and serve the bodies.

**Test.** `TestStoreIsUnwritableOnlyWhileItsOwnWritesFail`.

**Cost.** A load balancer sends no verdict reads to such a replica.

**Failed attempts.** None.

**Later find.** The first fix changed only `/readyz`, so `bcr cluster status` still counted such a replica (`status-ignores-unwritable-headers`). The status and the
health report now make the same check. Only that reproduction shows this, because the suites cannot make a process's header table fail.

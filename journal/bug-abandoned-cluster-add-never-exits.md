# An abandoned `cluster add` kept waiting

Found by an independent tester, which was a model. Reproduction: `abandoned-cluster-add-never-exits`.

**Symptom.** `cluster add` waited for a replica that never started. After `cluster remove` of that replica, it did not fail with `SUPERSEDED`.

**Cause.** A membership change checked for a later command only after its wait for bodies, which never ended.

**Fix.** It also checks once a second during that wait (`replica/membership.go`).

**Test.** `TestWaitingMembershipChangeEndsOnceSuperseded`.

**Cost.** One read of the state a second for each waiting command. No attempt failed.

# Many hosts can stop the challenge clock (open)

[one-admission-layer.md](one-admission-layer.md) described it. An independent tester, which was a model, showed it on running processes. Reproduction:
`k5-many-hosts-stop-challenge-clock`.

**Symptom.** 280 addresses each kept 7 `Refute` requests without a body open on every replica, and the clock ran at 0%. With 40 addresses it ran at
98%. Nothing becomes final meanwhile, but no result changes.

**Cause.** A request within the guaranteed 1/256 of its host is not revoked in favor of another host, so 256 hosts fill the budget. The replica then
refuses refuters, and the clock must not count that time.

**Fix.** Not attempted. Anyone may refute, and an address is all that a replica knows of an anonymous refuter. Smaller shares would only raise the
number of hosts.

**Test.** `TestKnownIssueManyHostsExhaustRefutationCapacity`, which is expected to fail. It shows the refusal, and the signal that stops the clock, on
one admission gate. A flood of handshakes from a designated watcher's address also delays that watcher's connections; that case has neither a
reproduction nor a test.

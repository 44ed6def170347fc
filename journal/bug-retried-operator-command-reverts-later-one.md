# A late copy of an operator's command undid a later command

Found by an independent tester, a model. Reproduction: `retried-operator-command-reverts-later-one`.

**Symptom.** `set-watchers --threshold 0` and then `--threshold 1` both succeeded, and the threshold then returned to 0.

**Cause.** A follower's forward was delayed, so the client resent the command to another replica, and both copies were applied. No command of the operator
had an identity. A request that waits in the socket of a paused replica has the same effect.

**Fix.** The client reads the commit index once, and sends it with a nonce in every attempt. The state keeps the index and nonce of the operator's last command.
A copy of that command gets its result, and any other command that was issued before it gets `SUPERSEDED`. If no attempt can have been applied, the client issues
the command again, so concurrent commands all succeed. Adding or removing a replica first commits an empty command in the same order. For a request without the
header, the replica chooses the id.

**Tests.** `TestLateCopyOfAnOperatorCommandHasNoEffect`, `TestConcurrentOperatorCommandsSucceedWithAndWithoutAnID`.

**Cost.** One linearizable read for each command, two numbers in the state, and rules version 4.

**Rejected.** An id that only the replica chooses does not cover a request that is delayed before it arrives. A table of all nonces stops repeats, but not
an abandoned command that arrives after a later one.

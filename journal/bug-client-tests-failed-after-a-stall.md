# Tests of the client and the listener failed after a stall

Found by a model that ran the tests under stress. None had failed in recent CI runs, and none hid a defect of the product.

Pauses of the whole process with `SIGSTOP` showed none of these failures. Most appeared in a build whose `net` package delays a random read or write, as a busy machine delays one goroutine.

## The client's timers changed the order of attempts

**Cause.** A client leaves a replica that is silent for 500 ms, and ends an attempt after `AttemptTimeout`. These tests assumed that neither happens.

| Test | Failures in 143 runs, with 1 in 25 reads and writes delayed by up to 1.1 s | With 1 in 8, by up to 1.5 s |
|---|---|---|
| `TestClaimReachesTheReplicasOnlyIfEveryGatewayFails` | 26 | fails |
| `TestCallSkipsEverySilentReplicaWithoutATimeout` | 9 | not seen |
| `TestUnconfirmedVerdictIsReadFromTheOtherReplicas` | 4 | fails |
| `TestFollowerReportsAnUnconfirmedVerdictOnlyFromTheLastReplica` | 0 | fails |
| `TestDownloadTimesOutOnlyWithoutProgress` | 0 | fails |
| `TestAccountResendsOneRequestPastTheRetryTimeout` | 0 | fails |

**Fix.** They run in simulated time, with the same assertions. So does `TestSlowCallStaysWithAReplicaThatAnswersProbes`, which shares a fixture.
Under the race detector they use one processor, because of [its crash](bug-tests-depended-on-a-stall-or-a-seed.md). Each still fails for a mutant of the code that it covers.

## A third connection at a limit of two

**Symptom.** `TestClientOpensAtMostMaxConnectionsPerReplica` counted 3 dials in 1 of 118 runs, with delays of up to 1.1 s on oversubscribed cores.

**Likely cause.** `net/http` closes a connection if its writer has not reported the end of the request 50 ms after the response. The next call then dials again.

**Fix.** The test runs in simulated time, with the same assertion. It fails without the limit, and without the reuse of connections.

## A test of the listener never ended

**Symptom.** With delays of up to 1.5 s, `TestRefusalIsAResetWhenEveryHostHasOneConnection` blocked in most runs.

**Cause.** A full listener revokes a connection that has had no handler for 1 s. The test then read from an accepted connection, and expected a reset.

**Fix.** The echo server counts as a handler of each connection. The test then passed 100 of 100 runs with the same delays, and fails if a refusal is an orderly close.
`TestNewHostRevokesOnlyConnectionsThatWaitForTheirClient` checks in simulated time that a new connection without a handler is not revoked.

## `Example_lender` printed `SOURCE_UNCONFIRMED`

**Symptom.** It failed once, while eight test binaries and their clusters shared four cores.

**Cause.** A new replica [delays its verdicts](bug-ready-before-first-head-confirmation.md) for at most 2 s, and the first confirmation took longer. The logs of that run were not kept, so this is inferred from the code.

**Fix.** The examples' fixture waits for a confirmed head. `TestRestartedReplicaBlamesItsSourcesOnlyAfterTheyHadTimeToAnswer` checks the delay in simulated time, and fails without it.

## Not changed

`TestConcurrentCallsGetTheirOwnResponses` of `internal/rpc/transport` fails if its connection makes no progress for 2 s.

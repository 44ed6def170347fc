# A refusal by a gateway's proxy prevented the fallback to the replicas

- **Found by:** a lead from a model's review, confirmed by the test below.
- **Reproduction:** none besides the test.
- **Symptom:** with HTTP 403 from the only gateway URL, a claim failed although the replicas would seal it.
- **Cause:** the Go client fell back only after a retryable error, and a proxy's refusal is `FAILED_PRECONDITION`.
- **Fix:** that reason also counts as a failure of the gateways.
- **Test:** `TestClaimReachesTheReplicasIfAProxyRefusesItForTheGateway`.
- **Cost:** after a gateway's own `FAILED_PRECONDITION`, claims can go to the replicas for up to a second.
- **Failed attempts:** none.

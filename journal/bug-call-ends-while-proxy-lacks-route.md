# A call ended at once when its only proxy answered 502 and then 404

**Found by:** an independent tester, which was a model, from the code. A test confirmed it.

**Symptom:** A Go call failed although its replica was only restarting. A write correctly had `OUTCOME_UNKNOWN`, in TypeScript too.

**Cause:** A regression: a call ends once each URL's latest attempt shows a misconfiguration, and 404 counted as one.

**Fix:** A 404 does not count if the same URL has answered with a 5xx status during the call, which shows that it had a route.

**Tests:** `TestCallOutlastsAMissingRouteThatFollowsABadGateway`, `TestRefusalOfASoleProxyAfterABadGatewayLeavesTheOutcomeUnknown`, and the cases of a sole proxy in
typescript/test/failover.test.js. In TypeScript, any 404 of the only proxy still ends the call.

**Cost:** If the route never returns, such a call lasts until its retry timeout.
`Account.Transfer` and the commands then resend the request, as documented, until the route returns or they are interrupted. The error is `OUTCOME_UNKNOWN`
(`TestTransferBehindAProxyWithoutARouteIsResentUntilItsContextEnds`).

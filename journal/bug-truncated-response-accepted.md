# A client behind a proxy accepted a truncated response

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `typescript-accepts-truncated-batch-behind-nginx`.
- **Symptom:** a replica behind a default nginx was killed during a response. TypeScript's `getVerdicts` resolved with shifted verdicts, so 176 of 400 liquidated wallets had `CLEAN` at their index.
- **Cause:** a large unary response had no `Content-Length`. nginx speaks HTTP/1.0 to the replica, where a closed connection then ends the body, and a prefix of a protobuf message can be valid.
- **Fix:** every daemon states the length of a binary unary response. JSON, gRPC and streams mark their own end.
- **Test:** `TestBinaryUnaryResponseStatesItsLength`.
- **Cost:** one header.

## The clients

- **Second cause:** `getVerdicts` concatenated its batches without counting them. `bcr underwrite` counted, but failed instead of trying another replica.
- **Fix:** in Go and TypeScript, an attempt fails and the call fails over if a batch of verdicts has another count or other wallets than the request, if block times
  have another count, if the verdict, claim or certificate is missing, or if a page of events, members or claim ids exceeds the total that follows it.
  The explorer reads JSON, which does not parse if it is truncated.
- **Tests:** `TestTruncatedResponseFailsOver`, `TestVerdictOfAnotherWalletIsRejected` and typescript/test/response-check.test.js. Against replicas without
  `Content-Length`, the reproduction failed at the third kill without these checks, and passed 35 kills with them.
- **Cost:** one string comparison for each verdict of a batch. Not measured.
- **What only `Content-Length` detects:** a prefix that is also a correct response. `ListClaims` and `GetGaps` have no total, a page can end just before its
  continuation, and an empty body is valid at commit index 0.

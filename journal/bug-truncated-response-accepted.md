# A client behind a proxy accepted a truncated response

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `typescript-accepts-truncated-batch-behind-nginx`.
- **Symptom:** a replica behind a default nginx was killed during a response. TypeScript's `getVerdicts` resolved with shifted verdicts, so 176 of 400 liquidated wallets had `CLEAN` at their index.
- **Cause:** a large unary response had no `Content-Length`. nginx speaks HTTP/1.0 to the replica, where a closed connection then ends the body, and a prefix of a protobuf message can be valid.
- **Fix:** every daemon states the length of a binary unary response. JSON, gRPC and streams mark their own end.
- **Test:** `TestBinaryUnaryResponseStatesItsLength`.
- **Cost:** one header.

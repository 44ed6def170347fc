# Decoded requests kept 60 times their charged size

An independent tester, a model, found it: `decoded-requests-exceed-memory-budget`. Reads with lists of empty clauses waited for a
`min_commit_index`, and took a replica past 5,500 MiB.

**Cause.** A request was charged for its wire size. An empty clause has 2 bytes there, and over 100 in memory.

**Fix.** Package `protosize` estimates the decoded size from the encoding. The codecs refuse a message that would grow over
fourfold, before they allocate it. The gate then charges the decoded size in place of the body, while the request still holds its
worker, and a resolved policy is charged for its terms.

**Tests.** `TestRequestThatWouldExpandInMemoryIsRefusedBeforeItsHandler`, `TestWaitingRequestsAreChargedForTheirDecodedSize`.
`TestDensestValidRequestsAreAccepted` guards against refusing too much.

**Cost.** One scan of each request, and one more encoding and scan of a request over 1 KiB; not measured. A flat charge of four
times the wire size was rejected, since it would have cut the wallets that one host can follow.

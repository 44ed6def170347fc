# One response of a source exhausted a replica's memory

An independent tester, a model, found it: `source-response-exhausts-replica-memory`. 127 MiB of empty confirmations took a replica past
6,000 MiB. A review by a model also found that the client followed a source's redirect to any URL.

**Cause.** Every call had one limit of 128 MiB on the wire size, and none on the decoded size.

**Fix.** The clients of sources and index servers, which all daemons share, have a limit for each method, for an error, for the
headers, and for the open responses of one server together. Their codec refuses a message that decoding would expand too much.
Neither they nor the client of a JSON-RPC endpoint follow a redirect.

**Tests.** `TestSourceCannotMakeItsCallerAllocateMuch`, `TestOpenResponsesOfOneServerShareALimit`,
`TestRedirectOfASourceIsNotFollowed`, `TestRedirectOfAnEndpointIsNotFollowed`.

**Cost.** A URL that redirects must be replaced by its target. Each response is scanned once more; not measured.

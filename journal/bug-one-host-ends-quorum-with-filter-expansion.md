# One host ended the quorum with work outside the workers

An independent tester, a model, found it: `one-host-ends-quorum-with-filter-expansion` and `one-host-ends-quorum-with-explorer-catalog`.
Thousands of connections repeated a read with a 2 KB filter, or `HEAD /explorer/catalog.json`. The clock stood and the term rose.

**Cause.** Both took milliseconds on the request's own goroutine, so Raft waited behind thousands of runnable ones.

**Fix.** `httpserver.Serve` admits every route that has no class as a page, so none can be registered outside the gate.

| Phase | Bound on processor time |
|---|---|
| Explorer, redirects, unknown paths; metrics | One worker each, until the first output |
| Decoding | A worker for each message over 1 KiB, also in the query of a `GET`; before, only bodies over 16 KiB |
| Resolving a policy; `GetClaim`, `GetCheckpoint`, `ListSeries` | A worker of the method's class |
| Encoding a read's response | A worker if it is over 1 KiB |
| Parsing a scope on a source or index server | A worker |
| Not on a worker | Parsing headers, and decoding the calls of a `Multiplex` (64 KiB) |

**Tests.** `TestFilterOfAPolicyIsExpandedOnlyOnAWorker`, `TestRouteRegisteredOutsideAGateStillWaitsForAWorker`, `TestSmallBodiesAreDecodedOnWorkers`.

**Cost.** One or two more queues for a request; not measured. Refusing large filters sooner was rejected: a valid one is expensive too.

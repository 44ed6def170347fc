# Requests that stalled outside a Gate stopped the challenge clock (fixed)

An independent tester, which was a model, found it on running processes, as a gap in [the fix for stalled hosts](bug-k5-many-hosts-stop-challenge-clock.md).
Reproduction: `stalled-options-requests-stop-clock`.

**Symptom.** 256 hosts sent `OPTIONS *` without its announced body on 16,384 connections, once. The connections stayed open, and the clock stopped.

**Cause.** net/http answers `OPTIONS *` itself, and reads the body without a timeout. A connection was revocable only while net/http called it new or idle, or while a Gate read a body.
The same gap held for every other phase outside a Gate.

**Fix.** A connection is revocable whenever none of its requests is in a handler. The server has read and write timeouts, which the handler clears when it starts and sets again when it returns.
Every daemon serves through `httpserver.Serve`, and `WrapRoutes` puts every route in a Gate, so the table holds for all of them. "Revocable" means that in a full listener,
a host within its share displaces the client after 1 s.

| The client stalls in | Before | Now |
|---|---|---|
| The handshake, the HTTP/2 preface, the headers, or between requests | Timeout, revocable | The same |
| A body that a Gate reads | 5 s, revocable | The same |
| The body of `OPTIONS *`, or the body or trailer of a CORS preflight | No timeout, not revocable | 5 s after the handler, revocable |
| The body of a request with an unknown `Expect`, which net/http refuses | No timeout, not revocable | 15 s, revocable |
| The body of `PRI * HTTP/2.0` on an HTTP/1.1 connection | No timeout, not revocable | Closed at once |
| The body of a refused request, a page or a probe | 5 s, not revocable | 5 s after the handler, revocable |
| Reading the 400 or 431 with which net/http refuses an HTTP/2 stream | No timeout, not revocable | 5 s; revocable if the connection has no handler |
| Reading a small response, or the end of a large one | 5 s, not revocable | 5 s, revocable with its whole connection |
| Reading a response of over 4 KiB | 5 s, not revocable within the share | The same |

The last row is a request in progress, like an open stream, and belongs to the open case of the earlier fix. By calculation, it fills the listener at about 1,600 renewals a second; open streams need none.

**Tests.** `TestClientThatStallsInAnyPhaseIsRevocableAndTimesOut`, of whose 28 cases 16 fail without the fix, and `TestHandlerOutlastsTheTimeoutsOfRequestsWithoutOne`.

**Cost.** Each HTTP/2 request starts and stops two more timers. Speed: not measured. In a full listener, an HTTP/2 client that leaves the end of one response unread for 1 s loses its connection.
`OPTIONS *` gets 400 instead of 200.

# An unread gRPC error was neither charged nor timed out

An independent tester, a model, found it: `unread-grpc-error-trailer-exhausts-memory`. 69 requests took a replica to 5,175 MiB.

**Cause.** A decoding error quoted a field name of 15 MB. gRPC sends an error in a trailer, which net/http writes after the
handler has returned. By then the request had left the gate, and HTTP/1.1 had no deadline.

**Fix.** The errors of the JSON codec and of every handler are cut at 4 KiB. What follows a handler has 5 s on HTTP/1.1 too.

**Tests.** `TestErrorThatQuotesTheRequestIsTruncated`, `TestUnreadTrailerIsAborted`.

**Cost.** One more deadline for each request; not measured.

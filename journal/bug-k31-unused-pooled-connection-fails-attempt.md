# An unused pooled connection failed one attempt

It was a known issue, which an independent tester, a model, reproduced: `k31-unused-pooled-connection-fails-attempt`.

**Cause.** A call that ends during its dial leaves the connection in the Go client's pool for a minute. The server closes a
connection without a first request after 10 s, so a call at that moment got `unexpected EOF`.

**Fix.** The client closes a connection that has carried no request after 5 s.

**Test.** `TestUnusedConnectionIsClosedBeforeTheServerWouldCloseIt`.

**Cost.** One more dial in that case; not measured. A shorter idle timeout for all connections was rejected for its handshakes.

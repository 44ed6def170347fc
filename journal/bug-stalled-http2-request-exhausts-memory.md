# Stalled HTTP/2 requests outside the gate held 4 MiB each

An independent tester, a model, found it: `stalled-http2-request-exhausts-memory`. 1,100 connections took a replica to 4,576 MiB.

**Cause.** The explorer and the redirects of `http.ServeMux` had no write timeout. While a response waited for flow control,
net/http buffered the unread request body, and no pool was charged.

**Fix.** Every such route is a page behind the gate, which closes the body at once and aborts a stalled write. Two other
requests could hold that buffer: a reflection stream and an upload that waits for `100 Continue`. Both are charged for it.

**Test.** `TestUnreadPagesAndRedirectsAreAborted`.

**Cost.** A host gets about 20 concurrent reflection streams instead of 192. Speed was not measured.

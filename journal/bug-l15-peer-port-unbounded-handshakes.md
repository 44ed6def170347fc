# The peer port accepted any number of connections, and recovered no panic

A model found it by reading the code. It has no reproduction script, and no input that panics is known.

**Symptom.** A host without a certificate could hold a descriptor and a buffer of 64 KiB for 3 s with each connection. A panic in a call of
a peer or gateway would end the replica.

**Cause.** The limits and the panic recovery of the client port did not cover the peer transport.

**Fix.** At most 512 handshakes are pending. A further one closes the oldest of the host that has the most. Calls and streams run under
`httpserver.RecoverPanic`.

**Tests.** `TestSilentConnectionsAreBoundedAndDisplaceOnlyTheirOwnHost`, `TestPanicInAHandlerFailsOnlyItsCallOrStream`.

**Cost.** Not measured.

**Limits and rejected attempts.** The rate of handshakes is not limited. A panic on the event loop still ends the process, because its state
cannot be trusted afterwards.

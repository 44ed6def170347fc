# A nearly full listener refused HTTP/2 refutations while the challenge clock ran (fixed)

An independent tester, which was a model, found it on running processes. Reproduction: `full-listener-refuses-http2-refuter`.

**Symptom.** 256 hosts held 16,383 of each replica's 16,384 connection slots. All 145 refutations over HTTP/2 were reset, the clock ran at 90%, and a false claim became `FINAL`.

**Cause.** An HTTP/2 refutation needs two slots, for its connection and its stream, and the clock's probe needs one. The listener recorded its refusals, but nothing read that record.

**Fix.** The streams of a host within its share may use a further eighth of the capacity, so a listener that refuses such a stream refuses the probe too.
A refused connection or stream of such a host also makes the replica count as not accepting for 500 ms, as a refused refutation does.

The same mistake was in the budget for headers, whose refusals the clock does not count. The start of an HTTP/1.1 body was charged as headers, at 96 bytes for each line feed, so a
proof with about 170 line feeds needed that budget. The charge now ends with the headers. This case was shown only in a test. For large headers, see
[the limit of a refutation's headers](bug-refuter-with-large-headers-refused-while-clock-runs.md).

**Tests.** `TestLastFreeSlotAdmitsARefutationOverEitherProtocol`, `TestLineFeedsInARefutationNeedNoHeaderMemory`, `TestRefusedConnectionWithinTheGuaranteedShareIsShed`,
`TestRefusedStreamWithinTheGuaranteedShareIsShed`.

**Cost.** A listener holds up to 18,432 connections and streams instead of 16,384. A listener that is full for a moment stops the clock for 500 ms if it refuses a host meanwhile.

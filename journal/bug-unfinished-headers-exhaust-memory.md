# Unfinished request headers held memory that no budget counted

A model found it while it listed the phases of a request. It has no reproduction script. In a test process, 32 KB of short header
fields held about 520 KB for each connection, and a host may have 12,288 connections. An HTTP/2 connection also kept a buffer for a
frame of up to 1 MiB.

**Cause.** net/http parses headers and frames before any handler runs, and limits only their wire size.

**Fix.** The connection charges the headers of HTTP/1.1 as they arrive, and an HTTP/2 stream is charged for its own. Ordinary
headers are free. A frame has at most 16 KiB.

**Tests.** `TestUnfinishedHeadersShareABudget`, `TestHeadersOfOpenStreamsShareABudget`, `TestHTTP2FrameOverTheDefaultSizeEndsItsConnection`.

**Rejected.** Counting bytes below TLS cannot tell a pipelined request's headers from the body before them. So the count is above
TLS, and net/http serves every connection as if it were plaintext.

**Cost.** The TLS handshake and the first headers share one timeout of 10 s. HTTP/2 uploads take more frames; not measured.

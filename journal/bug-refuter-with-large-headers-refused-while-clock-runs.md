# A refutation with large headers could be refused while the challenge clock ran

**Found by:** a model, while it fixed `full-listener-refuses-http2-refuter`. It was shown in a test, and has no script.

**Symptom:** A refutation with 16 to 32 KiB of headers succeeded on an idle replica, and was reset once other hosts had filled the budget for headers.

**Cause:** The clock does not count that budget's refusals.

**Fix:** `Refute` always answers `LIMIT_EXCEEDED` above 15 KiB of URL and headers, so no valid refutation needs the budget. A reused HTTP/1.1 connection is also charged for its
last read, which may hold a pipelined request. It can be reset for that, as any idle connection can, and a new one is then admitted.

**Tests:** `TestAcceptanceOfARefutationDoesNotDependOnHeaderMemory`.

**Cost:** A refuter or proxy that sends 15 to 32 KiB of headers must send fewer.

**Rejected:** To count the refusals would let about 130 connections stop the clock. To exempt all headers would take over 8 GiB, because they are parsed before the method is known.

# TypeScript's source timeout covered the whole download

**Found by:** an independent tester, which was a model.

**Symptom:** A response that took over 30 s to download never arrived.

**Cause:** Each attempt had one fixed timeout.

**Fix:** As in Go, each received byte postpones the timeout by 1 ms, to at most one timeout after that byte.

**Tests:** "a steady download from a source outlasts the attempt timeout", and the two tests beside it.

**Cost:** A source that sustains 1 kB/s keeps a call from the other sources.

**Failed attempts:** None.

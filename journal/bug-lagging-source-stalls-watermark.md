# A source that stayed behind stopped every watermark

**Found by.** An independent tester, which was a model. Reproduction: `lagging-source-stalls-watermark`.

**Symptom.** The designated watchers' only source stayed two blocks behind the registry or their index. `CLEAN` became `PENDING` for as long as the lag lasted.

**Cause.** The comparison of the index's checkpoint with the registry's needs a header proof under the higher one. Each retry took the newest pair, which that source never had.

**Fix.** A claim keeps the pair of its first exact count, and retries it besides the newest one, until a source proves or disproves it.

**Test.** `TestWatermarkAdvancesWhileTheSourceStaysBehind`.

**Cost.** More header requests during an outage of the sources. The delay between two attempts with a pair grows by a quarter of its age.

**Failed attempts.** None.

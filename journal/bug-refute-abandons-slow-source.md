# `bcr refute` reported no omission while a source was still searching

**Found by:** an independent tester, which was a model.

**Symptom:** It exited with 2 if one source found no omission and an honest one took over 5 s.

**Cause:** The first denial started a timer that canceled the other searches.

**Fix:** Every source gets the usual timeout. Reaching it is an error, not a denial.

**Tests:** `TestDenialOfOneSourceDoesNotEndTheSearchOfAnother`.

**Cost:** With a silent source in the list, the command takes 90 s for a complete claim, and exits with 1.

**Failed attempts:** None.

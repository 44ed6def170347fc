# `--first-height` applied only to the added terms of a successor

Found by an independent tester, a model. Reproduction: `series-add-drops-first-height`.

**Symptom.** After `bcr series add --first-height 0` with a file that had gained a contract, a wallet without a claim was `UNKNOWN`.

**Cause.** The plan gave the requested height to the history series, and started the successor at the checkpoint.

**Fix.** The successor starts at the requested height, and needs no history series if that is the first one. `bcr policy upgrade` waits until such a successor
is final through the checkpoint at its start.

**Test.** `TestFirstHeightAppliesToEveryTermOfASuccessor`.

**Cost.** None.

# A keeper could list the heights of an index that had just been replaced

**Found by.** An independent tester, which was a model, from the code. It was shown by a test, and not on real processes.

**Symptom.** If a fork replaced the index between two queries, the keeper sealed a false series claim, which costs its bond.

**Cause.** The keeper compared the checkpoint of a count with the registry's, but took the heights from a later query, which names no checkpoint.

**Fix.** It counts before and after that query, and compares both checkpoints.

**Test.** `TestIndexThatIsReplacedWithAForkDuringACountIsNotUsed`.

**Cost.** One more count and header proof for each range that the keeper takes from an index. An index that is replaced with a fork and back between the two counts is not noticed.

**Failed attempts.** None.

# The fetch of a missing body stalled all reads of a replica

- **Found by:** a model, from the code. It has no reproduction script.
- **Symptom:** a replica had a corrupt body, and its peers took 5 s to read theirs. With one `GetGaps` on that wallet for each processor, another verdict waited
  until the fetches ended. `GetHistory` loads bodies in the same way.
- **Cause:** an evaluation kept its read worker during the fetch.
- **Fix:** it releases the worker until the fetch ends. At most 8 evaluations fetch at a time, which bounds the memory of their bodies.
- **Test:** `TestFetchOfAMissingBodyDelaysNoOtherRead`, which failed before the fix.
- **Cost:** a second local read of a missing body. Not measured. A large evaluation keeps its slot for large tasks during the fetch, and a read of the
  local disk still keeps the worker.
- **Failed attempts:** none.

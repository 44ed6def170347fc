# A replica that was reopening its body index reported a body as absent

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `reopening-body-index-reports-body-lost`.
- **Symptom:** the only holder of a body kept reopening its body index after write errors. The other replicas became ready without the body, and `bcr cluster remove` removed the holder.
- **Cause:** `Store.FindCopy` read the index between its opening and the end of the replay of the segments, so the holder answered `NOT_FOUND`.
- **Fix:** `FindCopy` reports an absence only while it holds `recoveryMutex`. During a recovery it fails at once, as it does with a closed index, and the peer asks again.
- **Test:** `TestFindCopyReportsNoAbsenceDuringAReplay`.
- **Cost:** no body counts as lost until every replica has finished its replay.
- **Failed attempts:** none.

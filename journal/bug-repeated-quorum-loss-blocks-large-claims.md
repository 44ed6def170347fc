# Repeated quorum losses blocked a host's large claims

**Found by:** an independent tester, which was a model. The fix in c41f24e was incomplete.

**Symptom:** After six short quorum losses, a replica refused a host's large claims for over 55 s.

**Cause:** The client's retries used both exemptions of each claim during the fault. Only a seal refunds the debt, and the quota refused every further resend.

**Fix:** Those resends use a second quota, which is charged before the write and refunded unless the write fails. Its debt is at most one body, so resends pass
within seconds of a fault's end. Each failure is also charged to the first quota, so the long-run rate of unsealed bodies is the same.

**Tests:** `TestResendsAreSealedAfterRepeatedFaultsUsedTheirExemptions`. `TestOnlyResendsThatWriteUseTheBoundedExemptions` asserts the larger bound.

**Reproductions:** `repeated-quorum-loss-blocks-large-claims`. One of two runs passed. In the other, 2 of 64 senders ended on the admission limit,
as one does with bd576dd. No sender ended on the quota, and a new large claim was accepted within 8 s of the fault in both.

The second symptom had another cause. A host's large claims that wait for a quorum fill its part of the memory budget. A last attempt waited for its host's link, but was refused at
once for memory. It now waits for that too, within the same 30 s, and keeps its turn on the link meanwhile. Test: `TestUploadWithHeartbeatsWaitsForTheMemoryOfEarlierClaims`.
With 200 senders of 4 MB and six quorum losses on real processes, 22 of 2,282 calls ended on the limit before, and none of 2,294 after, in one run each.

`TestNoBodyIsWrittenWhileAMajorityIsUnresponsive` covers the refusal that precedes a body's write, and so charges no quota.

**Cost:** In a lasting fault, a host's burst of unsealed bodies is larger by 8 MiB and one body. Speed: not measured.

**Rejected:** More exemptions. A longer fault uses up any fixed number.

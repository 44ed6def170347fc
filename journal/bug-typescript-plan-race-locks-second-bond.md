# A plan that was made during another device's seal locked a second bond

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `typescript-plan-race-locks-second-bond`.
- **Symptom:** the second device claimed the last three blocks with a whole bond, while the first claim was open.
- **Cause:** `findGaps` read the gaps and the overdue gaps concurrently. Overdue gaps from before the seal made the new gap at the head look overdue.
- **Fix:** the overdue gaps and the open claims are read after the gaps.
- **Test:** the seal between the reads of a plan, in `typescript/test/proven-events.test.js`. It fails without the fix.
- **Cost:** one more round trip for each plan.
- **Failed attempts:** none.

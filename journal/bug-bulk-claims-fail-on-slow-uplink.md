# Claims for a book failed on a slow uplink

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `bulk-claims-fail-on-slow-uplink`.
- **Symptom:** with 20,000 wallets at 10 Mbit/s, `bcr claim submit --wallets` exited 1, and each resume sealed fewer claims: 3,018 at first, and 149 in the fifth run.
- **Cause:** the requests of 2,048 wallets in progress took longer than the attempt timeout to upload, and were then sent again.
- **Fix:** the command starts with 32 wallets in progress. Each whose `GetGaps` takes at most a quarter of the attempt timeout adds one, up to 2,048, and each slower one removes one.
- **Test:** `TestClaimBookFinishesOnASlowUplink`. It fails without the fix.
- **Cost:** about six round trips until the window is full.
- **Failed attempt:** comparing a wallet's whole time with the timeout. A covered wallet makes one call instead of three, so a resume grew the window
  until every call timed out (`bulk-resume-fails-on-slow-uplink`).
- **Open:** a later tester saw 5 of 6 first runs of the same book fail, and resumes finish it (`bulk-claims-still-fail-on-slow-uplink`). The inferred cause is that quick wallets
  grow the window while others starve, which `TestKnownIssueWindowGrowsWhileACallStarves` shows. The [fix for a book's verdicts](bug-book-fails-on-slow-uplink.md) was not tried here.

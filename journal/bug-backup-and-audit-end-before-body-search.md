# A backup or audit failed before the search for a body had ended

- **Found by:** a lead of an independent tester, which was a model.
- **Symptom:** the only intact copy of a body was in a file that no index listed. After 3 GiB of other segments, `bcr backup` failed in 1 s. After 25 GiB, `bcr audit` reported the body as a violation.
- **Cause:** each read advances the search by about one segment. A backup read once on each replica, and an audit until its retries ended.
- **Fix:** both repeat the read while a replica reports an incomplete search. A backup sends an empty chunk after each step, so that its client keeps waiting. A read error, on that replica or another,
  no longer hides that a search is incomplete. A peer that has yet to open its store does not count as searching, because that need not end.
- **Tests:** `TestBackupWaitsForTheSearchOfTheSegments`, `TestIncompleteSearchForABodyIsNotAViolation` and `TestReadErrorDoesNotHideThatTheSearchIsIncomplete` fail without the fix.
  `TestReadReportsAnIncompleteSearchOnlyIfAPeerDoes` covers the peers' answers.
- **Cost:** with a lost body, both commands fail only once the replicas have read all their segments. After a failed read of a body, an audit also asks each replica directly.
- **Failed attempt:** the audit first looked only at its client's error, which is that of the last attempt, and so may be that of a stopped replica.

The first fix gave each step of the audit the client's 3 s, and reported a timeout as a violation (`audit-ends-body-search-after-3-s`). A step now has 3 minutes, and the audit is unfinished if no
replica answers (`TestSlowStepOfTheSearchForABodyIsNotAViolation`, `TestBodyThatNoReplicaAnswersForIsAnErrorAndNotAViolation`).

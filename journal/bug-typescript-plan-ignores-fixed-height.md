# A TypeScript plan claimed heights above its policy's `throughHeight`

- **Found by:** an independent tester, which was a model, from the code. A test on running processes confirmed it.
- **Symptom:** for a policy through height 2, the plan claimed through 999.
- **Cause:** the planner always replaced the policy's target with the checkpoint's height.
- **Fix:** a plan ends at an attested `throughHeight`, and claims every gap up to it.
- **Test:** test/web/claim-ranges.test.js: "a plan for a policy with a fixed height claims nothing above it".
- **Cost:** none.
- **Failed attempts:** none.

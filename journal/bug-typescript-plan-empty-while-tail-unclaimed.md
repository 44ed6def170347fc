# A plan dropped recent heights that the wallet needed

Found by an independent tester, a model. In `typescript-plan-empty-while-tail-unclaimed`, the verdict asked for a claim and the plan had
none. In `typescript-submits-only-first-claim-of-split-plan`, one of two planned claims was sealed, without an error.

**Cause.** A gap at the head was dropped until it was half of `max_age` old. The check before signing applied that rule again, to a range
that the borrower had already reviewed.

**Fix.** The plan includes the gap at the head if the verdict lacks nothing else. While the history is open it does not, because that bond
could not make the wallet `CLEAN`. The check before signing asks only whether the claim's own range has been claimed.

**Test.** test/web/package.test.js: "a plan covers the tail once the verdict lacks nothing else" and "every claim of a history that is split
in a recent block is sealed".

**Cost.** Up to two more verdict reads for each plan; not measured.

**Failed attempts.** None.

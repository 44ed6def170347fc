# The borrower's page said things that did not hold

**Found by.** Testers, which were models, in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| A window of 3 days locked a bond that could never count. The page then asked for a claim, and its review refused one. | The choices ignored `max_age`, and so did the planner. | The form offers only windows below `max_age`. `PlanClaims` refuses the rest, since it knows the age of the head. |
| `CLEAN`, although the final claim had a lower bond than the form | The review used the form's terms, and the verdict the bare policy. | Both use the form's. The verdict states them, and goes away when one is edited. |
| "Your funds are not affected" just after a seal, and "not submitted" after the first of two claims was sealed | The texts followed from the last error alone. | The first sentence is deleted. `onSealed` reports each seal, and the page names its bond until a status lists it. |
| A second device showed a locked balance and no claim | Claims were listed only for the wallet in the form. | The status lists the account's open claims about other wallets. |

**Tests.** `test/web/borrower-status.test.js`.

**Cost.** One more `ListClaims` a second, of at most 20 claims. A window of a day or more needs a policy in `config.json` with a longer `max_age`.

**Failed attempts.** None. Applying the form's window to the verdict without limiting the choices was ruled out first: the registry refuses a `min_window` of `max_age` or more.

# An upgrade moved a bare policy name back to fewer terms

**Found by.** Independent testers, which were models. Reproduction: `k19-upgrade-moves-bare-name-back`.

**Symptom.** A wallet was `EVENTS_FOUND` under v0.3.0, and `CLEAN` under the next release.

**Cause.** The policy date was inferred from the registered filters. A registry whose `never-liquidated` claims were all from v0.2.0 got that date,
even if v0.3.0 had served it since.

**Fix.** The filters do not show which release served the last verdicts, so rules version 4 infers no date before that of v0.3.0. Entries of version 3
replay as before.

**Tests.** `TestRegistryKeepsThePolicyDateOfItsRelease`, which had asserted the earlier date, and
`TestEntriesOfRulesVersion3StillRecordTheDateOfV020`.

**Cost.** A registry that comes directly from v0.2.0 gets 75 terms, as it would from v0.3.0, so its wallets are `UNKNOWN` until the added terms are
claimed. One that has already recorded the earlier date keeps it until `bcr policy upgrade`.

**Failed attempts.** None.

# A wallet below 2^96 cannot be CLEAN for a term in a data word (open)

A model inferred it from docs/formats.md. It has no reproduction script.

**Symptom.** The verdict stays `UNKNOWN` with `HISTORY_UNCLAIMED`. A series does not cover that term for the wallet, and its own claim is refused.

**Cause.** Data words below 2^96 are mostly amounts, so they are not indexed as addresses. Such an address begins with 16 zeros in hex.

**Partial fix.** The verdict's remedy was a claim, which the registry refuses. It now says that no claim can help, and names a policy without data slots
(`TestRemedyForALowAddressInADataWordIsNotAClaim`).

**Why the rest stays.** Watchers find omissions through the index, which lacks such words. If the registry accepted the wallet's own claim, they would approve a false
one, and a liquidated wallet would be `CLEAN`. To index the words would give every amount a posting, make sealed series claims lack members that they then must have, and need every index
to be rebuilt. `UNKNOWN` is true for this wallet. Finding a key for such an address takes about 2^64 attempts.

**Test.** `TestKnownIssueLowAddressInDataWordStaysUnknown`, which is expected to fail.

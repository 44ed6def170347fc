# A wallet below 2^96 cannot be CLEAN for a term in a data word (open)

A model inferred it from docs/formats.md. It has no reproduction script.

**Symptom.** The verdict stays `UNKNOWN` with `HISTORY_UNCLAIMED`. A series does not cover that term for the wallet, and its own claim is refused.

**Cause.** Data words below 2^96 are mostly amounts, so they are not indexed as addresses. Such an address begins with 16 zeros in hex.

**Fix.** Not attempted. It would change which events match a sealed series claim, and would need every index to be rebuilt.

**Test.** `TestKnownIssueLowAddressInDataWordStaysUnknown`, which is expected to fail.

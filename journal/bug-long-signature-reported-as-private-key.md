# A contract wallet's signature was reported as a private key

**Found by.** Independent testers, which were models.

**Symptom.** A signature of 224 bytes got "a value with 138 (not shown, since it could be a private key)".

**Cause.** The parser failed before the check that has the hint, and counted digits after cutting the text to 140 characters.

**Fix.** An empty or longer signature gets its size and the hint. Every hex field counts digits in the whole text. A shorter value may be a key, and is still not shown.

**Tests.** `TestSignatureOfAContractWalletGetsItsSizeAndTheHint`.

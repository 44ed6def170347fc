# `bcr init hosts` skipped its check for removed signers if no certificate was issued

**Found by:** a model, by reading the code.

**Symptom:** Two of three replicas had a wrong `signer.key`. `bcr init hosts` said that the registry did not answer, exited with 0, and wrote genesis files without a signer's removal.
`bcr rotate certificates` has the same code.

**Cause:** The removals come from a certificate. Its failure was taken for a stopped registry, which these two commands must tolerate.

**Fix:** If the registry lists its unfreezes but issues no certificate, the commands refuse, unless the command line names the published file with `--genesis`.

**Test:** `TestFailedCertificateRequestDoesNotSkipTheRemovalCheck`.

**Cost:** The two commands need `--genesis` while a running registry cannot issue a certificate within their timeout of 5 s.

**Failed attempts:** None.

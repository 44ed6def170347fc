# `bcr verdict` saved a certificate that failed `verify`

**Found by.** Independent testers, which were models.

**Symptom.** After a restore, `bcr verdict --genesis old.json --certificate f` printed `CLEAN`. The lender learned only later that `f` proves nothing under that file.

**Cause.** A restore keeps the registry id and replaces the signers. The command checked only the id.

**Fix.** It verifies the certificate, and that it signs the printed verdict, before any output. A book's rows are printed as they arrive, so each batch is verified
first, and then the merged root. Without a genesis file it checks the certificate against the signers that it names. The age is left to `verify`, whose flags set it.

**Cost.** The client hashes each leaf of a book twice.

**Tests.** `TestVerdictReportsNothingIfItsCertificateFailsVerification`.

# `bcr dev --base-port` took other ports

**Found by.** Independent testers, which were models.

**Symptom.** If one of the 200 ports was taken, or the directory held a cluster with other ports, the command started elsewhere without a message.

**Cause.** The flag and its default were both only a preference.

**Fix.** A value other than 0 on the command line is required: the command names the taken port, or the existing cluster's. Only the default falls back.

**Tests.** `TestDevRefusesABasePortThatItCannotUse`.

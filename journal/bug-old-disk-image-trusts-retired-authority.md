# A replica from an old disk image trusts a retired certificate authority

**Found by:** a model, by reading the code. **Open.**

**Symptom:** One of three replicas was copied between `bcr rotate certificates` and `retire-authority`, and started from that copy after the retirement.
A `bcr gateway` with a certificate of the retired authority, which every replica had refused, became ready and sealed a claim, both before and after that replica was made the leader.
Replicas do not repeat a gateway's verification, so the holder of such a key could seal an unverified claim. A retired replica certificate passes the same TLS check; that was not run.

**Cause:** A replica trusts the authorities of its genesis file, and the image's file has both. Its own certificate is of the new authority, so its peers accept it.
An image from before `bcr rotate certificates` has a retired certificate itself, which its peers refuse.

**Test:** `TestKnownIssueOldDiskImageTrustsRetiredAuthority`.

**Why it has no simple fix:** The image's files equal those of a replica in the middle of a rotation, which must accept the old certificates, so no local check can help.
The replica would have to ask its peers after each start, as it does for the [operator token](bug-old-disk-image-accepts-retired-token.md), and refuse the older authority until they have answered.
But recovery itself runs over those connections, and in the middle of a rotation most peers may have only an old certificate. The first replica with a new certificate could then
trust no answer. A fix needs a further rotation step or a replicated record of the authorities, and so a change of protocol. None was attempted.

**Mitigation:** Install the current files before starting a host from an image. `bcr cluster revoke-gateway` is replicated, so use it for a leaked gateway key too.

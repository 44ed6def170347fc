# A replica from an old disk image trusted a retired certificate authority

**Found by:** a model, by reading the code. **Fixed for gateways. Open for replicas until the image reaches a current member.**

**Symptom:** One of three replicas was copied between `bcr rotate certificates` and `retire-authority`, and started from that copy after the retirement.
A `bcr gateway` with a certificate of the retired authority, which every replica had refused, became ready and sealed a claim, both before and after that replica was made the leader.
Replicas do not repeat a gateway's verification, so the holder of such a key could seal an unverified claim. A retired replica certificate passed the same TLS check.

**Cause:** A replica trusted the authorities of its genesis file, and the image's file has both. Its own certificate is of the new authority, so its peers accept it.
The image's files equal those of a replica in the middle of a rotation, so no local check can help.

**Fix:** While a replica trusts several authorities, it asks the members for theirs every 100 ms, with the poll that verifies the [operator token](bug-old-disk-image-accepts-retired-token.md).

- A gateway of any but the newest authority can connect only once the replica has recovered and a majority of the voters has answered.
- `add-authority` keeps the older authorities, so a member that has a newer one and lacks an older one proves a retirement. The replica then ends that authority's
  peer and gateway connections in both directions, refuses new ones, and omits it from its own answers.

A replica with one authority polls nobody.

**Tests:** `TestOldDiskImageRefusesGatewayOfRetiredAuthority`, `TestGatewayOfOlderAuthorityNeedsMajority`, `TestOldDiskImageDisconnectsReplicaOfRetiredAuthority`.
`TestGatewaySealsThroughoutAuthorityRotation` covers the ordinary rotation.

**Cost:** One more call between replicas. During a rotation, a gateway with an old certificate reaches a restarted replica later: by about 0.2 s, or by up to two polls of 2 s if a member is silent.
A retirement takes effect on every replica once the first has restarted, so a host that missed `certificates` is disconnected then, and not at the last restart.

**What remains:** `TestKnownIssueIsolatedOldDiskImageTrustsRetiredReplica`.

- After each start, the image accepts a retired replica certificate until a poll with a current member's answer has ended. The first replica that gets a new certificate in a rotation
  has the same files and only peers with old certificates, and they may need it for a majority. Telling the two apart needs a further rotation step.
- A majority of such images that reaches no current member accepts a retired gateway, because none of them knows of the retirement.
- Only a replica's peer connections learn of a retirement. A client, gateway or other daemon trusts the servers of every authority in its own file, as does a replica for its sources.

Install the current files before starting a host from an image. `bcr cluster revoke-gateway` is replicated, so use it for a leaked gateway key too.

**Failed attempt:** Refusing inbound replicas of an older authority until the first poll has ended. It was withdrawn on reading the recovery code: an empty replica finds unknown members by their
inbound connections in its first two election timeouts, and the refusal could outlast those. It also would not have protected an isolated image.

**Failed attempts in the fix:** An early `retire-authority` ended the quorum, because one answer sufficed (`early-retire-authority-ends-quorum`). A recovered replica now ignores a member that has not, even during an outage (`early-retire-authority-ends-quorum-after-short-outage`)
(`TestEarlyRetirementOnOneReplicaKeepsTheQuorum`). Such an answer does not count for the majority either; that was found by reading, and has no test. An authority's age came from the order of the file (`appended-authority-is-taken-for-retired`), and now from its certificate
(`TestAgeOfAnAuthorityDoesNotDependOnTheOrderOfTheFile`). A clock that was ahead at `bcr init` then reversed the order (`clock-ahead-at-init-retires-new-authority`), so a new authority
[expires after each earlier one](bug-clock-a-year-behind-retires-new-authority.md), and that date gives the order (`tied-authority-dates-depend-on-file-order`, `future-authority-date-is-inherited`).

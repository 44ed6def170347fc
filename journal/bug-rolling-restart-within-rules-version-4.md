# A rolling restart between two builds of rules version 4 lost a sealed claim

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `rolling-restart-from-47fbfe3-loses-sealed-claim`.
- **Symptom:** after one `set-limits` in a cluster of both builds, an acknowledged seal was valid on one replica and stale on two. No release was affected.
- **Cause:** d6d30b8 added `Payload.fences_membership`, which 47fbfe3 ignores, and the two builds still connected.
- **Fix:** the peer protocol has wire format 2, so they do not connect. The log of 47fbfe3 has no such field, and replays unchanged.
- **Test:** `TestPeerWithOtherRulesIsRefused`. It fails without the fix.
- **Cost:** a cluster that runs 47fbfe3 restarts its replicas and gateways together, as one of v0.4.0 does.
- **Failed attempts:** none.

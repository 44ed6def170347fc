# One proxy's refusal ended every follower and watcher

**Found by.** Independent testers, which were models. Reproduction: `one-proxy-refusal-ends-follower-and-watcher`.

**Symptom.** With HTTP 403 from one of three URLs, each stream that failed over to it ended its process, although other replicas answered.

**Cause.** Only unary calls knew that a misconfigured URL says nothing about the others. Even they returned its permanent error if their timeout ended
there.

**Fix.** For streams and calls, the failure is `UNAVAILABLE` unless every URL is misconfigured.

**Tests.** `TestRefusalOfOneProxyEndsNoFollower` in `client`.

**Cost.** None known.

**Failed attempts.** None.

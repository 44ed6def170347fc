# One hung disk slowed the recovery of another replica

Found by an independent tester, which was a model. Reproduction: `hung-disk-slows-peer-body-copy`.

**Symptom.** A restarted replica copied 12 to 15 bodies a second although three healthy peers had all of them.

**Cause.** Each fetch asked the peers in a new random order and waited 10 s for each, so all 32 concurrent fetches soon waited for the hung
peer.

**Fix.** A fetch prefers the peer with the fewest pending fetches. A peer that failed to answer is asked last for a minute, or until it
answers.

**Tests.** `TestStalledPeerDoesNotOccupyEveryFetch`, `TestPeerThatTimedOutIsAskedLast`.

**Cost.** Two lock operations for each fetch; not measured.

**Limits and rejected attempts.** The first fetches from a hung peer still wait for the timeout of 10 s. Hedging was rejected: a peer call
cannot be cancelled, so it would send bodies twice over a slow link.

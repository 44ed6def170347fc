# A follower never started on a slow uplink

- **Found by:** an independent tester, which was a model.
- **Reproduction:** `follower-never-starts-on-slow-uplink`, and `follower-with-small-last-stream-never-starts` for the failed attempt.
- **Symptom:** `bcr verdict --follow` exited 1 at every start on a healthy cluster: with 200,000 wallets at 10 Mbit/s, or 10,000 at 1 Mbit/s.
- **Cause:** the idle timeout of 3 s included the upload of each stream's 440 kB. All streams shared the link, timed out together, and began again.
  The TypeScript client had the same structure.
- **Fix:** after such a timeout, a stream waits in a queue, and gets time for an upload at 128 kB/s. The queue admits one
  stream, and one more after each quick upload. At the start, a wait in it counts toward the 15 s only while no stream gets a response.
  Afterwards it always counts, so that no `CLEAN` stays unmonitored without an exit (`TestFollowerFailsIfTheQueueLeavesItsVerdictsOutdated`).
- **Tests:** `TestFollowerStartsOnAnUplinkThatCannotCarryItsRequestsInOneTimeout` and its twin in `typescript/test/follow.test.js`. Both fail without the fix.
- **Cost:** on a slow link each connection first loses one timeout. After a loss of the whole network, the streams reconnect in about log2(N) rounds instead of one.
- **Failed attempt:** the first fix queued only requests over 256 KiB, so a book's shorter last stream kept timing out beside the queued one.
- **Rejected:** a fixed limit on concurrent uploads would delay each start and failover on a fast link. A longer timeout alone would leave
  each stream below the replica's minimum upload rate.
- **Flaky test:** `TestFollowerFailsIfTheQueueLeavesItsVerdictsOutdated` failed once under the race detector. Its replica opened the first eight requests at once, whichever
  stream sent them, and in real time a request could also time out first. A stream without that response is still starting, and rightly waits. Each stream now gets
  exactly one, and the three Go tests run in simulated time with the same limits.

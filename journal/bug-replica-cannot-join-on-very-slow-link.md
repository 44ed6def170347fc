# A new replica cannot join over a link of 300 kbit/s or less (open)

- **Found by:** runs of the independent testers' reproduction `add-ends-during-slow-copy` at lower rates. Those testers were models.
- **Symptom:** a fourth replica must copy about 430 entries and 2.3 MB of bodies. Its downlink has a queue of 2 s. Each row is one run on a loaded machine.

  | Rate | `bcr cluster add` | The new replica |
  |---|---|---|
  | 400 kbit/s | Succeeded after 108 s | Ready |
  | 300 kbit/s | Failed after 182 s | Received no batch of the log |
  | 200 kbit/s | Failed after 201 s, and after 177 s with a queue of 300 ms | The same |
  | 100 kbit/s | Failed after 75 s | Unreachable, with replies from only one voter |

- **Cause:** the replica has 30 connections to three peers, and their timeouts are fixed: 1 s to connect, 3 s for the handshake, and 2 s without data. Handshakes that share
  the link time out and start again. By the code, a connection that times out also loses the batch that it carries. That was not traced.
- **Fix:** none. The command now [ends and names the cause](bug-cluster-add-hangs-on-partitioned-replica.md), and the other replicas need not wait for a learner.
- **Test:** `TestKnownIssueHandshakesTimeOutOnAVerySlowLink` shows the handshakes at 100 kbit/s. No test shows the lost batches.
- **Failed attempt:** with all three timeouts ten times as long, that test connects every lane. But `add` did not finish in 600 s at 100 or at 200 kbit/s, and a failed
  connection would be replaced ten times later.

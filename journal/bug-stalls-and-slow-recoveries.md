# Stalls and slow recoveries under load (open)

The project's own load and fault tests found these, except the last, which independent testers found. Those were models. No fix was attempted, and the
runs were not repeated unless their record says so. None has a reproduction script or a test: they showed in long or heavily loaded runs, several only once.

| Condition | Symptom | Record |
|---|---|---|
| Wide false claims on a loaded machine | One finalization took 14.5 s, and one watcher never reported a watermark | [sweep-backpressure.md](sweep-backpressure.md) |
| Reading a decision feed of 7.2M claims | One feed was disconnected after 2 minutes | [apply-thread.md](apply-thread.md) |
| A leader kill at 12,000 claims a second or more | A seal took 12 s, and two runs took 100 and 240 s longer | [A later attempt](bug-k11-stalls-after-leader-kill.md) had such seals only above capacity |
| Load above capacity | Refused claims wait behind newer ones, and seals take 20 to 53 s | [apply-thread.md](apply-thread.md) |
| Quorum loss with pauses, power losses or slow uploads | `NO_QUORUM` after 3 to 14.5 s instead of 750 ms. In a later check, all but one of 1,027 slow refusals overlapped a fault of that replica or of the client's network. | [history-checker.md](history-checker.md) |
| Reading at 128 to 200 kB/s from an overloaded replica | 2 of 10 readers were aborted. A queued last upload attempt also does not fail over. | [admission.md](admission.md) |
| A load average of 200 to 350 | The challenge clock gained up to 752 ms, against a check of 500 ms. No window was short. | [independent-check.md](independent-check.md) |
| Three of seven replicas cut off, and an overload from one address | Afterwards most requests still got no answer, once. The load generator was itself late. | |

# Judging a leader by the clock time that it credits

## Problem

Raft replaces a leader that is silent. Six further triggers handed over leadership, each for one cause. Three faults met none of them:

- A leader that runs for 80 of every 420 ms is never silent for 400 ms, but no tick is reported in time.
- A leader reaches two followers, and one's disk hangs. That follower still answers heartbeats until its write has taken 3 s.
- The same, but that follower accepts no refutations. Writes commit, and the clock stops for good.

In the last two, the healthy followers that the leader does not reach lack committed entries, so they cannot win. The one that can win still hears the leader.
One trigger also fired wrongly: a follower whose link flapped lost two forwards, found its large pings answered once the link was up, and asked for a handover.

## Options

| Option | Result |
|---|---|
| The leader resigns when it credits nothing | Not built. It cannot know its followers' links, a paused leader cannot act, and it rotates under an overload. |
| Only credit renews the leader's lease, so that followers grant pre-votes | Not built. It elects under every overload, and the unreachable followers still cannot win. |
| A follower that sees no credit forces a vote, as the earlier offers did | Not built. While the leader appends, the voters' logs are longer when the request arrives: that lost two of five handovers in [slow-leader.md](slow-leader.md). |
| It runs a trial, raises the term without a vote, and its supporters hold an ordinary election (chosen) | Below |

The trial runs *while* the time is lost, and only that time counts. A poll at the end would pass just after a fault of the whole cluster has ended.
The last round carries twice the leader's traffic. Without it, every follower looks faster than the leader when all links are saturated.

It replaces the leader's latency monitor, its offers and their message. Credit that needs a long start delay counts as none, because the clock adapts to a steadily slow leader after 5 s.

Two kinds of trigger stay, because credit does not show their causes. With the leader's own disk stalled, four followers credit the clock, and an early handover avoids the gap that
would follow at 3 s. A leader that loses only large forwards credits it too. That trigger now counts a loss only if the follower stayed in contact.

## Results

Five processes on four cores of a shared machine, with a load average of 10 to 180, and faults of 16 to 20 s. The three runs of each build alternated, except the first. No run had a violation.

| Workload | Before | After |
|---|---|---|
| `paused-leader`: clock rate after 3 s | 0, 2%, 2% | 99.5 to 100% |
| `bare-majority-stalled-disk`: write gap, ms | 3,561, 3,510, 3,520 | 746, 618, 612; in a further run 766 |
| `bare-majority-shedding`: clock rate after 3 s | 0, 0, 0 | 99.6 to 100% |
| `flapping-follower`: new terms | 6, 6, 6 | 0, 0, 0 |
| `overload` on the small chain, at two to four times the capacity: new terms | 2, 0, 0 | 0, 2, 0 |

A deposition takes two terms. `slow-leader` still replaces each of its three leaders, with a clock rate of 92 and 93%.

In the simulation, with three seeds each:

| Scenario | Before | After |
|---|---|---|
| Paused leader, in one zone: clock rate after 3 s | 0 | Over 95% |
| Bare majority with a stalled disk: write gap | 3.46 to 3.49 s | Under 1 s |
| Bare majority that accepts no refutations: clock rate | 0 | Over 95% |
| A link that flaps every 0.3 to 1 s | Elections in 7 of 9 runs | None |
| Whoever leads is 250 ms slow: leaders in a minute | 75 | At most 5 |

## What went wrong

- The first version cleared the lost time whenever it found a leader. A paused leader is often silent for 400 ms, forgotten, and found again 15 ms later. In 9 of 168 seeded runs
  the clock reached only 78 to 95%. The time is now cleared only in a new term.
- Every election began with trials, since a term's first three ticks have no credit. A new leader now has those 300 ms.
- With four of six voters in two zones, two candidates split the votes three times in a row, for a gap of 3.2 s, in 1 of 84 runs. A candidate yielded only once for each lost leader.
  It now yields once in each term: a new term shows that the better candidate can receive.
- The harness's partition did not reproduce the flapping link, because it delivers what was sent meanwhile. `lossy_partition` does.

## A saturated link that keeps the clock running

A leader of three with a link of 20 Mbit/s stayed for 48 s in 10 of 30 simulated seeds. Its ticks showed why: after one second without credit, each credited its 100 ms, with a start delay
of 700 to 950 ms. The window had shrunk until ticks were just in time, and commands waited in the queue instead. The credit says nothing about that.

| Option | Result |
|---|---|
| A lower limit on the start delay | Not built. A leader that is busy with Apply has the same delays. |
| The leader marks the ticks during which its window held commands back | Not built. That is every overload. |
| A follower compares the transit times of heartbeats and appends (chosen) | They use separate connections, so the difference is the queue of the log, and needs no common clock. Above 125 ms, credit counts as none. |

| Time until the handover, 30 seeds | Before | After |
|---|---|---|
| Three voters | 1.3 to 1.6 s in 20 seeds, over 6 s in 10 | 0.9 to 1.3 s |
| Five voters | 1.0 to 1.3 s | 0.9 to 1.1 s |

The trial still decides, so equally slow links depose nobody. The rule is off above 16 MiB of log a second, where the trial's last round could not carry twice the traffic.

## Limits

A trial needs round trips of under 125 ms, so on a slower network only silence replaces a leader. The earlier offers compared relative speeds there. A leader that loses under 5% of the clock stays.

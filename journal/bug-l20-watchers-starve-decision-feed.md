# Lagging watchers starved a decision feed on their address

- **Found by:** independent testers, which were models. After a burst of claims with many distinct filters, a decision feed stayed over 30 s behind without an error.
- **Reproduction:** a cluster of real processes on 4 cores of a loaded machine, 5,000 claims with distinct filters of 40 terms, and 300 `StreamSweep` readers that
  keep rereading them from one replica. The script was not kept. The time to read all 5,001 decisions was:

  | Reader | Before, 2 runs | After, 1 run |
  |---|---|---|
  | Alone | 0.05 to 0.07 s | 0.06 s |
  | On another address | 0.12 to 0.22 s | 0.15 s |
  | On the watchers' address | 10.4 to 12.2 s | 0.27 s |

- **Cause:** feeds share a rate, and took turns by host and then by connection. A goroutine dump showed the decision feed and all 300 sweep feeds waiting in
  `paceFeed`, so each page of 256 decisions waited for a page of every watcher.
- **Fix:** a host's turns are divided between its methods before its connections.
- **Test:** `TestFeedMethodsOfAHostShareItsBandwidthEqually`, which fails without the fix.
- **Cost:** a decision feed can take half of its host's share from that host's watchers. Streams of one method on one address still share their part equally.
- **Failed attempts:** turns of 64 KiB, so that small messages get an equal number of bytes. The read then took 31 s, and the watchers' rate halved.
- **Not explained by this:** the [feed that was disconnected](apply-thread.md) in a read of 7.2M claims. `paceFeed` delays a feed, but never ends it: the write timeout
  starts only after that wait. That run was not repeated.

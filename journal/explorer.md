# Times and health in the explorer

The explorer showed dead watchers, keepers and sources as healthy, and claims without times. The state has no wall clock and no heartbeats.

| Problem | Options | Choice |
|---|---|---|
| The time of a claim | A timestamp in each record changes the layout, and old claims lack it. The challenge clock stops in an outage. | The time of its checkpoint's block, from `GetBlockTimes`. It is early by the chain's finality delay. The same call dates the head and events, and finds the height of `max_age`. |
| Newest first | Descending windows of sequences in the page cannot filter by wallet or skip series without downloading them. | `newest_first`, `exclude_series` and `has_late_evidence` in `ListClaims`, with no new index. |
| Health | Heartbeats need a new write. A fixed timeout cannot suit both 1 s and 384 s between checkpoints. | Progress: a series is stalled after three median intervals of its last 16 claims, and at least 10 s. A watcher is behind if it has not passed a claim that is 10 s old. |
| Refresh | A rendering library needs npm or vendored code, and `go install` must suffice. | A keyed patch of the DOM. |

With 30,000 claims on a loaded 32-core machine, a page of 10 took 4 to 9 ms. A scan of 10,000 without a match took 58 to 74 ms
descending and 33 to 85 ms ascending (four calls each).

Wrong at first:

- A series whose claims were not among the newest 10,000 counted as stalled. The time of its tip is now evidence too.
- Markers on every row of the chart hid a young series.
- After TLS was enabled, the membership still had `http` URLs, so every replica looked unavailable.

## Whose requirements apply

A wallet's URL repeats the requirements, and the page used to store whatever a URL held. So Back, or another person's link with
`firstHeight`, silently replaced the lender's values, and a liquidated wallet could appear `CLEAN`.

| Option | Result |
|---|---|
| Keep the values out of the URL | Not built: a shared link would show each reader another verdict |
| Treat every URL as a foreign link | Not built: Back would apply the lender's own outdated values |
| Mark the history entries that the page wrote (chosen) | Back applies the current values; any other URL applies to its page, under a notice |

Replicas are different origins, so a link to one carries the lender's values. The receiver stores them only if the referrer is a
replica; otherwise a copied link would again replace its reader's values.

# The catalog of policy versions

Adding crvUSD's three later markets changes `never-liquidated` for the second time (53, 75 and 78 terms), and a certificate or a series
is bound to one filter.

| Option | Result |
|---|---|
| A full copy of the lists for each release | Not built: 230 lines a release, nearly all repeated |
| Append-only contract lists, with the count at each earlier date (chosen) | One line for each protocol that grew |

The risk of the second is an edit that changes an old version. `policy/testdata/released-filters.txt` holds the filter hashes that each
release's own code printed, and a test compares every version with it. v0.2.0 had no list date, and was released on the same day as v0.3.0,
so its versions are dated the day before.

Wrong at first: deriving every name for every date invented a `borrows` version that v0.2.0 never had. The test that requires a pinned
hash for each version found it.

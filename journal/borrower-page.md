# One bond for one history

The first browser example kept nothing between page loads and knew one replica. A reload, a second tab or a killed replica each led
the borrower to sign a new request with a new salt, which locked a second bond.

| Option | Outcome |
|---|---|
| Ask `GetGaps` before signing | Not enough. It misses a request in flight. Without a series each new block is a new gap, and a larger bond in the form makes the open claim invisible. |
| Derive the salt from the claim | Rejected without a trial: the id also covers the range and the expiry, which differ between tabs. |
| Let the registry refuse overlapping claims of one account | Rejected without a trial: a replicated rule that breaks programs which raise a bond on purpose. |
| Store the signed request before sending it; submit under a Web Lock; recheck the gaps before and after the wallet's prompt | Chosen. |

The plan skips a gap that overlaps an open claim of the account with the same filter, whatever its bond. It skips the gap at the
head until the newest claim is half of `max_age` old. The store is IndexedDB, because `proven_members` can exceed the quota of
localStorage.

Two devices that both sign before either claim is sealed need a [conditional seal](bug-two-devices-lock-two-bonds.md).

The built-in filters are compiled into the package from the Go tables. Fetching them from the source would let it choose what is
signed, and an offline certificate check needs them anyway.

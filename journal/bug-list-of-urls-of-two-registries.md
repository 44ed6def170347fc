# A list of URLs of two registries gave either one's verdict

**Found by.** Independent testers, which were models.

**Symptom.** `bcr verdict --registry URL_A,URL_B` printed `CLEAN` for a liquidated wallet in 6 of 10 runs. The [earlier fix](bug-failover-reaches-another-registry.md) only
covered a client with a genesis file, and could not see a restore, which keeps the registry id.

**Cause.** A client starts at a random URL, and nothing compared the URLs.

**The hard case** is a URL that does not answer. Its registry is unknown, and the list may be production, which is down, and staging.

| Rule for such a URL | Result |
|---|---|
| Skip it, and bind to the first answer | Staging's `CLEAN` is printed exactly while production is down or slow. Rejected. |
| Require every URL | One stopped replica stops every new client. Rejected. |
| Skip it only if the caller names the registry, or a live replica lists it as a member | Chosen. The usual lists, from genesis or `bcr cluster status`, fail over as before. |
| Serve everything but `CLEAN` | A borrower would still bond a claim in the wrong registry. Not built. |

**Fix.** `internal/urllist` and `url-list.ts` ask every URL before the first call. The result is pinned in two request headers, so a URL that starts later or is
replaced refuses. `GetRegistry` is no longer exempt under a pinned epoch: it selects the policy's chain. A refusal repeats the check, so a daemon still follows a restore
onto the same hosts. The highest epoch seen is kept, or a client would return to an old cluster that was left running.

| Where the later check could be | Why not |
|---|---|
| On each new connection | A proxy keeps its connections while its target changes. |
| In a response header | A write would be sent before the check. |

**Sources, index servers, attestors and gateways** are checked once, at the start, and may be down: each request or signature already names its source or registry.
Checking them again would let one lying source stop a running watcher. Gateways and attestors had no call that names them, and got `GET /identity`.
JSON-RPC endpoints needed no change: each daemon has one, and refuses it if its chain id differs from that of `source.json`.

**Cost.** One round of `GetRegistry` before a client's first call, and of `GetReplicaStatus` without a registry id. A silent URL adds 300 ms. After that, an atomic
load and one short header. A client without a registry id, with a proxy's URL that is down at its start, now fails where it used to fail over.

**Limit.** A genesis file has no epoch. If the restored cluster is silent and the old one was left running, a client that trusts both certificates reads the old one.

**Wrong guesses.** Existing tests of failover had mock replicas without an identity, and 10 failed. They now start after the check, with the same assertions.
A proxy that truncates `GetRegistry` first looked like a second registry, so an answer without an epoch counts as none. Connect replaces the error of an attempt
that times out, which hid the name of the silent URL.

**Tests.** `TestCommandsRefuseURLsOfTwoRegistriesOrSources`, `TestFirstCallChecksTheReplicaURLs`, `TestClientFollowsARestoreButNeverReturnsToTheOldEpoch`,
`TestCheckHasOneResultInEitherOrder`, `url-list.test.js`.

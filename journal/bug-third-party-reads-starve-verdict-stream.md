# A third party's reads put a book into an outage

- **Found by:** an independent tester, which was a model.
- **Symptom:** with 16,000 claims of a stranger on one followed wallet, and the stranger's batch reads, `bcr verdict --follow` reported
  `STREAM_BEHIND` for the whole book.
- **Cause:** a search of over 16,384 spans needed one of two units of a semaphore. The stranger's batches held both, and a stream only tried again.
  The clients treat `STREAM_BEHIND` on one wallet as an outage of all.
- **Fix:** a search without a unit continues in [little memory](bug-k3-open-claims-exceed-verdict-limit.md). Only `ListVerdictClaims`, whose pages must
  agree, and a history still wait for one. If a wallet's own slow search makes it `STREAM_BEHIND`, the change has `needs_wallet_claim`,
  which the Go and TypeScript clients report for that wallet alone.
- **Tests:** `TestLargeEvaluationsAreLimitedUnlessTheCallerLimitsThem` reads and streams a verdict while both units are held.
  `TestSlowSearchThatIsBehindIsNoOutageOfTheBook` checks the flag.
- **Reproductions:** `third-party-reads-starve-verdict-stream`.
- **Cost:** a search without a unit reads its groups once for each layer. Not measured.
- **Failed attempts:** none.

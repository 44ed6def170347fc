# A gateway needed a replica of genesis to start

**Found by:** an independent tester, which was a model.

**Symptom:** A restarted gateway never became ready, although a majority of the replicas was.

**Cause:** It took its first peers only from the genesis file, and ignored `BCR_REGISTRY`.

**Fix:** While no replica is ready, it asks the URLs of `--registry` or `BCR_REGISTRY` for the members.

**Tests:** `TestGatewayStartsAfterEveryReplicaOfGenesisIsReplaced`.

**Reproductions:** `gateway-cannot-start-after-replicas-are-replaced`.

**Cost:** None.

**Failed attempts:** None.

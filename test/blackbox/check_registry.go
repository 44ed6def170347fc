package main

import (
	"crypto/ed25519"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// checkRegistry assumes that the sweep quorum has not changed since genesis.
func (c *checker) checkRegistry(op *operation, response *bcrv1.GetRegistryResponse) {
	totals := c.totals.getAt(op.getCommitIndex())
	c.expect(ruleCountsRead, op, response.GetClaimCount() == totals.sealedCount && response.GetOpenClaimCount() == totals.openCount,
		"got %d claims of which %d are open, expected %+v", response.GetClaimCount(), response.GetOpenClaimCount(), totals)
	c.expect(ruleWatermarkPassed, op, hasPassed(response, totals.finalSealIndex, false) && hasPassed(response, totals.finalSeriesSealIndex, true),
		"the claims %+v are final with watermarks %v", totals, response.GetDesignatedWatchers())
}

// checkCheckpoint assumes that the attestors do not rotate during the run.
func (c *checker) checkCheckpoint(op *operation, request *bcrv1.GetCheckpointRequest, signed *bcrv1.SignedCheckpoint) {
	attestors := c.readings.getLast().GetSource().GetAttestors()
	signers, signedMessage := map[string]bool{}, encodeCheckpoint(signed.GetCheckpoint())
	for _, attestation := range signed.GetAttestations() {
		if key := attestation.GetPublicKey(); slices.Contains(attestors.GetPublicKeys(), key) &&
			ed25519.Verify(parseWord(key), signedMessage, common.FromHex(attestation.GetSignature())) {
			signers[key] = true
		}
	}
	expected := c.checkpoints[request.GetHeight()]
	c.expect(ruleCheckpointAttested, op,
		proto.Equal(signed.GetCheckpoint(), expected) && len(signers) >= int(attestors.GetThreshold()),
		"got %v with %d valid attestations, expected %v", signed.GetCheckpoint(), len(signers), expected)
}

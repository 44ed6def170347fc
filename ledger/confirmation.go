package ledger

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const confirmationDomain = "bcr head confirmation v1\x00"

// MaxConfirmationAge is the time for which a replica accepts the answers to a nonce, from when it issued the nonce.
const MaxConfirmationAge = 30 * time.Second

// HeadChallenge is a replica's request that the attestors confirm their finalized heads.
type HeadChallenge struct {
	SourceID      common.Hash
	AttestorEpoch uint64
	// Nonce is random, so no answer can precede the challenge.
	Nonce common.Hash
}

// HeadConfirmation is one attestor's answer to a HeadChallenge.
type HeadConfirmation struct {
	Height     uint64
	HeaderHash common.Hash
	Attestation
}

// Sign returns the confirmation that the finalized head of the attestor with key is the header with headerHash at height.
func (c HeadChallenge) Sign(key ed25519.PrivateKey, height uint64, headerHash common.Hash) HeadConfirmation {
	return HeadConfirmation{Height: height, HeaderHash: headerHash, Attestation: signMessage(key, c.encodeMessage(height, headerHash))}
}

func (c HeadChallenge) encodeMessage(height uint64, headerHash common.Hash) []byte {
	message := append([]byte(confirmationDomain), c.SourceID[:]...)
	message = binary.BigEndian.AppendUint64(message, c.AttestorEpoch)
	message = append(message, c.Nonce[:]...)
	message = binary.BigEndian.AppendUint64(message, height)
	return append(message, headerHash[:]...)
}

// VerifyConfirmation checks that an attestor of the set signed confirmation in answer to challenge.
func (a AttestorSet) VerifyConfirmation(challenge HeadChallenge, confirmation HeadConfirmation) error {
	if challenge.AttestorEpoch != a.Epoch {
		return apierror.New(apierror.WrongEpoch, "head challenge has attestor epoch %d; expected %d", challenge.AttestorEpoch, a.Epoch)
	}
	if a.countSigners(challenge.encodeMessage(confirmation.Height, confirmation.HeaderHash), []Attestation{confirmation.Attestation}) == 0 {
		return apierror.New(apierror.InvalidSignature, "key %#x is not an attestor of epoch %d that confirmed head %d for this nonce",
			[]byte(confirmation.PublicKey), a.Epoch, confirmation.Height)
	}
	return nil
}

// ToProto returns the API form of c, which leaves the source id to the receiver.
func (c HeadChallenge) ToProto() *bcrv1.ConfirmHeadRequest {
	return &bcrv1.ConfirmHeadRequest{AttestorEpoch: c.AttestorEpoch, Nonce: c.Nonce.Hex()}
}

// HeadChallengeFromProto is the inverse of HeadChallenge.ToProto.
func HeadChallengeFromProto(sourceID common.Hash, message *bcrv1.ConfirmHeadRequest) (HeadChallenge, error) {
	nonce, err := hexfield.ParseHash("nonce", message.GetNonce())
	return HeadChallenge{SourceID: sourceID, AttestorEpoch: message.GetAttestorEpoch(), Nonce: nonce}, err
}

// HeadConfirmationsToProto returns the API form of confirmations.
func HeadConfirmationsToProto(confirmations []HeadConfirmation) *bcrv1.ConfirmHeadResponse {
	response := new(bcrv1.ConfirmHeadResponse)
	for _, confirmation := range confirmations {
		response.Confirmations = append(response.Confirmations,
			&bcrv1.HeadConfirmation{Height: confirmation.Height, HeaderHash: confirmation.HeaderHash.Hex(), Attestation: confirmation.ToProto()})
	}
	return response
}

// HeadConfirmationsFromProto is the inverse of HeadConfirmationsToProto. It does not verify the signatures.
func HeadConfirmationsFromProto(response *bcrv1.ConfirmHeadResponse) ([]HeadConfirmation, error) {
	if err := checkAttestorCount("confirmations", len(response.GetConfirmations())); err != nil {
		return nil, err
	}
	var confirmations []HeadConfirmation
	for _, message := range response.GetConfirmations() {
		headerHash, hashErr := hexfield.ParseHash("confirmation.header_hash", message.GetHeaderHash())
		attestation, attestationErr := attestationFromProto(message.GetAttestation())
		if err := cmp.Or(hashErr, attestationErr); err != nil {
			return nil, err
		}
		confirmations = append(confirmations, HeadConfirmation{Height: message.GetHeight(), HeaderHash: headerHash, Attestation: attestation})
	}
	return confirmations, nil
}

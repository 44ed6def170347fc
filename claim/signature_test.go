package claim_test

import (
	"crypto/ecdsa"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/signer/core/apitypes"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var (
	accountKey    = crypto.ToECDSAUnsafe(common.Hash{1}.Bytes())
	authorization = claim.Authorization{
		Account:       crypto.PubkeyToAddress(accountKey.PublicKey),
		RegistryID:    common.Hash{2},
		RegistryEpoch: 3,
		Salt:          common.Hash{4},
		ExpiryClockMs: 5,
	}
	transfer  = claim.Transfer{Authorization: authorization, Recipient: wallet, Amount: math.MaxUint64}
	watermark = claim.Watermark{Watcher: authorization.Account, RegistryID: common.Hash{2}, RegistryEpoch: 3, CommitIndex: 4}
)

func newSignableClaim(t testing.TB) *claim.Claim {
	return &claim.Claim{
		Authorization: authorization,
		Scope:         claim.Scope{SourceID: common.Hash{6}, FromHeight: 7, ThroughHeight: 8, Subject: &wallet, Filter: newFilter(t, topicTerm)},
		Bond:          math.MaxUint64,
		WindowMs:      10,
		MemberCount:   11,
		MembersRoot:   common.Hash{12},
	}
}

func TestSignaturesOfTheTypedDataVerify(t *testing.T) {
	withoutSubject := newSignableClaim(t)
	withoutSubject.Subject = nil
	for _, request := range []interface {
		ID() common.Hash
		TypedDataJSON() string
		Sign(*ecdsa.PrivateKey) (claim.Signature, error)
		VerifySignature(claim.Signature) error
	}{newSignableClaim(t), withoutSubject, &transfer, &watermark} {
		var typedData apitypes.TypedData
		require.NoError(t, json.Unmarshal([]byte(request.TypedDataJSON()), &typedData))
		digest, _, err := apitypes.TypedDataAndHash(typedData)
		require.NoError(t, err)
		require.Equal(t, common.Hash(digest), request.ID())

		withRecoveryID, err := crypto.Sign(digest, accountKey)
		require.NoError(t, err)
		require.NoError(t, request.VerifySignature(claim.Signature(withRecoveryID)))
		signature, err := request.Sign(accountKey)
		require.NoError(t, err)
		require.NoError(t, request.VerifySignature(signature))
		signature, err = request.Sign(crypto.ToECDSAUnsafe(common.Hash{2}.Bytes()))
		require.NoError(t, err)
		requireReason(t, apierror.InvalidSignature, request.VerifySignature(signature))
	}
}

func TestEveryFieldChangesTheClaimID(t *testing.T) {
	ids := map[common.Hash]bool{newSignableClaim(t).ID(): true}
	for i, modify := range []func(*claim.Claim){
		func(statement *claim.Claim) { statement.Account[0]++ },
		func(statement *claim.Claim) { statement.RegistryID[0]++ },
		func(statement *claim.Claim) { statement.RegistryEpoch++ },
		func(statement *claim.Claim) { statement.Salt[0]++ },
		func(statement *claim.Claim) { statement.ExpiryClockMs++ },
		func(statement *claim.Claim) { statement.SourceID[0]++ },
		func(statement *claim.Claim) { statement.FromHeight++ },
		func(statement *claim.Claim) { statement.ThroughHeight++ },
		func(statement *claim.Claim) { statement.Subject = nil },
		func(statement *claim.Claim) { statement.Subject = new(common.Address) },
		func(statement *claim.Claim) { statement.Filter = newFilter(t, dataTerm) },
		func(statement *claim.Claim) { statement.Bond-- },
		func(statement *claim.Claim) { statement.WindowMs++ },
		func(statement *claim.Claim) { statement.MemberCount++ },
		func(statement *claim.Claim) { statement.MembersRoot[0]++ },
	} {
		statement := newSignableClaim(t)
		modify(statement)
		require.False(t, ids[statement.ID()], "modification %d", i)
		ids[statement.ID()] = true
	}
}

func TestSignatureWithHighSIsRefused(t *testing.T) {
	signature, err := transfer.Sign(accountKey)
	require.NoError(t, err)
	new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(signature[32:64])).FillBytes(signature[32:64])
	signature[64] = 27 + 28 - signature[64]
	requireReason(t, apierror.InvalidSignature, transfer.VerifySignature(signature))
}

func TestAuthorizationIsBoundToRegistryEpochAndExpiry(t *testing.T) {
	require.NoError(t, authorization.Check(common.Hash{2}, 3, 5))
	requireReason(t, apierror.WrongRegistry, authorization.Check(common.Hash{9}, 3, 5))
	requireReason(t, apierror.WrongEpoch, authorization.Check(common.Hash{2}, 4, 5))
	requireReason(t, apierror.Expired, authorization.Check(common.Hash{2}, 3, 6))
}

func TestSignedRequestsRoundTripThroughProto(t *testing.T) {
	statement := newSignableClaim(t)
	for _, message := range []*bcrv1.Claim{statement.ToProto(), statement.ToEncodedProto()} {
		decoded, err := claim.FromProto(message)
		require.NoError(t, err)
		require.Equal(t, statement.ID(), decoded.ID())
	}
	decodedTransfer, err := claim.TransferFromProto(transfer.ToProto())
	require.NoError(t, err)
	require.Equal(t, transfer, decodedTransfer)
	decodedWatermark, err := claim.WatermarkFromProto(watermark.ToProto())
	require.NoError(t, err)
	require.Equal(t, watermark, decodedWatermark)
}

func FuzzSignedClaim(f *testing.F) {
	expected := newSignableClaim(f)
	signature, err := expected.Sign(accountKey)
	require.NoError(f, err)
	encoded, err := proto.Marshal(&bcrv1.SubmitClaimRequest{Claim: expected.ToProto(), Signature: signature.Hex()})
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var request bcrv1.SubmitClaimRequest
		if proto.Unmarshal(encoded, &request) != nil {
			return
		}
		statement, claimErr := claim.FromProto(request.GetClaim())
		signature, signatureErr := claim.ParseSignature(request.GetSignature())
		if claimErr == nil && signatureErr == nil && statement.VerifySignature(signature) == nil {
			require.Equal(t, expected.ID(), statement.ID())
		}
	})
}

func TestSignatureOfAContractWalletGetsItsSizeAndTheHint(t *testing.T) {
	for _, byteCount := range []int{0, 66, 130, 224, 1000} {
		_, err := claim.ParseSignature("0x" + strings.Repeat("ab", byteCount))
		requireReason(t, apierror.InvalidSignature, err)
		require.ErrorContains(t, err, fmt.Sprintf("signature has %d bytes, expected 65 (a contract wallet cannot sign", byteCount))
	}
}

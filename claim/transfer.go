package claim

import (
	"cmp"
	"crypto/ecdsa"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/eip712"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var transferType = eip712.NewType("Transfer", authorizationFields+",address recipient,uint64 amount")

// Transfer moves Amount from the authorizing account to Recipient.
type Transfer struct {
	Authorization
	Recipient common.Address
	Amount    uint64
}

func (t *Transfer) encodeWords() []common.Hash {
	return t.Authorization.encodeWords(eip712.EncodeAddress(t.Recipient), eip712.EncodeUint(t.Amount))
}

// ID returns the transfer's EIP-712 digest.
func (t *Transfer) ID() common.Hash { return transferType.ComputeDigest(t.encodeWords()) }

// TypedDataJSON returns the transfer as the argument of eth_signTypedData_v4.
func (t *Transfer) TypedDataJSON() string { return transferType.FormatJSON(t.encodeWords()) }

// Sign signs the transfer with the key of t.Account.
func (t *Transfer) Sign(key *ecdsa.PrivateKey) (Signature, error) { return signDigest(t.ID(), key) }

// VerifySignature checks that t.Account signed the transfer.
func (t *Transfer) VerifySignature(signature Signature) error {
	return signature.VerifySigner(t.ID(), t.Account)
}

// ToProto returns the API form of t.
func (t *Transfer) ToProto() *bcrv1.Transfer {
	return &bcrv1.Transfer{Authorization: t.Authorization.ToProto(), Recipient: hexfield.FormatAddress(t.Recipient), Amount: t.Amount}
}

// TransferFromProto is the inverse of Transfer.ToProto.
func TransferFromProto(message *bcrv1.Transfer) (Transfer, error) {
	authorization, authorizationErr := AuthorizationFromProto(message.GetAuthorization())
	recipient, recipientErr := hexfield.ParseAddress("recipient", message.GetRecipient())
	return Transfer{Authorization: authorization, Recipient: recipient, Amount: message.GetAmount()}, cmp.Or(authorizationErr, recipientErr)
}

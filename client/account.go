package client

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// requestLifetime is how long, on the challenge clock, a signed request can be applied.
const requestLifetime = 10 * time.Minute

// Account signs and sends the requests of one key. After an unknown outcome its methods resend the same
// request until the outcome is known or ctx ends, because a new call would sign a second request. They also
// return OutcomeUnknown if a resend gets FailedPrecondition, as it does from a proxy that refuses it, or WrongEpoch.
type Account struct {
	client  *Client
	key     *ecdsa.PrivateKey
	address common.Address
	// formattedAddress is address in a request.
	formattedAddress string
}

// NewAccount returns the account of key.
func NewAccount(client *Client, key *ecdsa.PrivateKey) *Account {
	address := crypto.PubkeyToAddress(key.PublicKey)
	return &Account{client: client, key: key, address: address, formattedAddress: hexfield.FormatAddress(address)}
}

// Address returns the account's Ethereum address.
func (a *Account) Address() common.Address { return a.address }

// Transfer moves amount to recipient.
func (a *Account) Transfer(ctx context.Context, recipient common.Address, amount uint64) (*bcrv1.SubmitTransferResponse, error) {
	authorization, err := a.newAuthorization(ctx, signingContext{})
	if err != nil {
		return nil, err
	}
	transfer := claim.Transfer{Authorization: authorization, Recipient: recipient, Amount: amount}
	signature, err := transfer.Sign(a.key)
	if err != nil {
		return nil, err
	}
	request := &bcrv1.SubmitTransferRequest{Transfer: transfer.ToProto(), Signature: signature.Hex()}
	return sendUntilKnown(ctx, "transfer "+transfer.ID().Hex(), func() (*bcrv1.SubmitTransferResponse, error) {
		return a.client.SubmitTransfer(ctx, request)
	})
}

// newAuthorization takes the epoch and the clock from signing if that is recent.
func (a *Account) newAuthorization(ctx context.Context, signing signingContext) (_ claim.Authorization, err error) {
	if !signing.isRecent() {
		if signing, err = a.client.getSigningContext(ctx); err != nil {
			return claim.Authorization{}, err
		}
	}
	authorization := claim.Authorization{
		Account:       a.Address(),
		RegistryEpoch: signing.GetRegistryEpoch(),
		ExpiryClockMs: signing.GetClockMs() + uint64(requestLifetime.Milliseconds()),
	}
	rand.Read(authorization.Salt[:])
	authorization.RegistryID, err = hexfield.ParseHash("registry_id", signing.GetRegistryId())
	return authorization, err
}

// sendUntilKnown repeats a write while an earlier attempt may have been applied. Errors start with name.
func sendUntilKnown[Response any](ctx context.Context, name string, send func() (*Response, error)) (*Response, error) {
	response, err := send()
	for canLearn := true; canLearn && apierror.ReasonOf(err) == apierror.OutcomeUnknown && wait.Sleep(ctx, maxBackoff) == nil; {
		response, err = send()
		if apierror.ReasonOf(err) == apierror.WrongEpoch {
			return nil, apierror.New(apierror.OutcomeUnknown,
				"%s: outcome unknown, because the registry was restored from a backup; check whether that has the request before you sign another: %v", name, err)
		}
		if err != nil {
			canLearn = apierror.ReasonOf(err) != apierror.FailedPrecondition
			err = getOutcome(apierror.From(err), true)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return response, nil
}

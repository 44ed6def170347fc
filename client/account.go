package client

import (
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"fmt"
	"sync/atomic"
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

// registryCacheTime is how long an Account reuses an answer to GetRegistry.
const registryCacheTime = time.Second

// Account signs and sends the requests of one key. After an unknown outcome its methods resend the same
// request until the outcome is known or ctx ends, because a new call would sign a second request. They also
// return OutcomeUnknown if a resend gets FailedPrecondition, as it does from a proxy that refuses it, or WrongEpoch.
type Account struct {
	client  *Client
	key     *ecdsa.PrivateKey
	address common.Address
	recent  atomic.Pointer[recentRegistry]
}

type recentRegistry struct {
	response *bcrv1.GetRegistryResponse
	expiry   time.Time
}

// NewAccount returns the account of key.
func NewAccount(client *Client, key *ecdsa.PrivateKey) *Account {
	return &Account{client: client, key: key, address: crypto.PubkeyToAddress(key.PublicKey)}
}

// Address returns the account's Ethereum address.
func (a *Account) Address() common.Address { return a.address }

// getRegistry returns a recent answer to GetRegistry if its checkpoint reaches minHeight, and otherwise a new one.
func (a *Account) getRegistry(ctx context.Context, minHeight uint64) (*bcrv1.GetRegistryResponse, error) {
	if recent := a.recent.Load(); recent != nil && time.Now().Before(recent.expiry) && recent.response.GetCheckpoint().GetHeight() >= minHeight {
		return recent.response, nil
	}
	expiry := time.Now().Add(registryCacheTime)
	response, err := a.client.GetRegistry(ctx, &bcrv1.GetRegistryRequest{})
	if err == nil && response.GetCheckpoint() != nil && !response.GetFrozen() {
		a.recent.Store(&recentRegistry{response, expiry})
	}
	return response, err
}

// Transfer moves amount to recipient.
func (a *Account) Transfer(ctx context.Context, recipient common.Address, amount uint64) (*bcrv1.SubmitTransferResponse, error) {
	authorization, err := a.newAuthorization(ctx)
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

func (a *Account) newAuthorization(ctx context.Context) (claim.Authorization, error) {
	registry, err := a.getRegistry(ctx, 0)
	if err != nil {
		return claim.Authorization{}, err
	}
	authorization := claim.Authorization{
		Account:       a.Address(),
		RegistryEpoch: registry.GetRegistryEpoch(),
		ExpiryClockMs: registry.GetClockMs() + uint64(requestLifetime.Milliseconds()),
	}
	rand.Read(authorization.Salt[:])
	authorization.RegistryID, err = hexfield.ParseHash("registry_id", registry.GetRegistryId())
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

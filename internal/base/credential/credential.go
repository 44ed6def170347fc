// Package credential encodes the bearer token with which a designated account claims its reserved capacity.
//
// A token is "EXPIRY.SIGNATURE": a Unix time in seconds, and the account's secp256k1 signature (r, s, v with v of 0 or 1,
// in hex) of keccak256("bcr credential", the audience, EXPIRY as text). It authorizes no write. The audience is the
// registry id for a replica and the source id for a source, so an untrusted source cannot replay a token to a replica.
package credential

import (
	"context"
	"crypto/ecdsa"
	"encoding/hex"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

const (
	// Header is the request header that carries a token.
	Header = "Bcr-Credential"
	// An Issuer's token expires in one to two renewalIntervals, so clocks may differ by one in either direction.
	renewalInterval = time.Hour
	maxLifetime     = 3 * renewalInterval
	maxTokenLength  = 160
)

// Issuer signs one account's tokens for one audience. It is safe for concurrent use.
type Issuer struct {
	Key      *ecdsa.PrivateKey
	Audience common.Hash

	mutex  sync.Mutex
	token  string
	expiry time.Time
}

// GetToken returns a token that is valid now.
func (i *Issuer) GetToken() (string, error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if expiry := time.Now().Truncate(renewalInterval).Add(2 * renewalInterval); !expiry.Equal(i.expiry) {
		expiryText := strconv.FormatInt(expiry.Unix(), 10)
		signature, err := crypto.Sign(computeDigest(i.Audience, expiryText), i.Key)
		if err != nil {
			return "", fmt.Errorf("sign the credential: %w", err)
		}
		i.token, i.expiry = expiryText+"."+hex.EncodeToString(signature), expiry
	}
	return i.token, nil
}

// SetHeader adds a token to the header of a request. A nil Issuer adds none.
func (i *Issuer) SetHeader(header http.Header) error {
	if i == nil {
		return nil
	}
	token, err := i.GetToken()
	header.Set(Header, token)
	return err
}

type sourceIssuerKey struct{}

// WithSourceKey makes the calls to sources under ctx authenticate with key, unless it is nil.
func WithSourceKey(ctx context.Context, key *ecdsa.PrivateKey, sourceID common.Hash) context.Context {
	if key == nil {
		return ctx
	}
	return context.WithValue(ctx, sourceIssuerKey{}, &Issuer{Key: key, Audience: sourceID})
}

// CopySourceIssuer returns ctx with the Issuer of origin, or with none.
func CopySourceIssuer(ctx, origin context.Context) context.Context {
	return context.WithValue(ctx, sourceIssuerKey{}, GetSourceIssuer(origin))
}

// GetSourceIssuer returns the Issuer of WithSourceKey, or nil.
func GetSourceIssuer(ctx context.Context) *Issuer {
	issuer, _ := ctx.Value(sourceIssuerKey{}).(*Issuer)
	return issuer
}

// Credential is a parsed token. One for another audience has an arbitrary Account, whose key nobody holds.
type Credential struct {
	Account common.Address
	expiry  time.Time
}

// Parse recovers the account that signed token for audience.
func Parse(token string, audience common.Hash) (Credential, error) {
	if len(token) > maxTokenLength {
		return Credential{}, fmt.Errorf("the credential exceeds %d bytes", maxTokenLength)
	}
	expiryText, signatureText, _ := strings.Cut(token, ".")
	expiry, err := strconv.ParseUint(expiryText, 10, 40)
	if err != nil {
		return Credential{}, fmt.Errorf("parse the credential's expiry: %w", err)
	}
	signature, err := hex.DecodeString(signatureText)
	if err != nil {
		return Credential{}, fmt.Errorf("parse the credential's signature: %w", err)
	}
	publicKey, err := crypto.SigToPub(computeDigest(audience, expiryText), signature)
	if err != nil {
		return Credential{}, fmt.Errorf("recover the credential's signer: %w", err)
	}
	return Credential{Account: crypto.PubkeyToAddress(*publicKey), expiry: time.Unix(int64(expiry), 0)}, nil
}

// IsCurrent reports whether the credential expires within the next maxLifetime.
func (c Credential) IsCurrent() bool {
	remaining := time.Until(c.expiry)
	return remaining > 0 && remaining <= maxLifetime
}

func computeDigest(audience common.Hash, expiryText string) []byte {
	return crypto.Keccak256([]byte("bcr credential"), audience[:], []byte(expiryText))
}

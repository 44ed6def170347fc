// Package genesis reads and writes the public file that defines a registry and its initial state.
package genesis

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"net"
	"net/url"
	"strconv"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Genesis is the initial state of a registry. It holds no secret.
type Genesis struct {
	RegistryID common.Hash        `json:"registry_id"`
	Source     ledger.Source      `json:"-"`
	Attestors  ledger.AttestorSet `json:"-"`
	Replicas   []Replica          `json:"replicas"`
	// Signers sign the first certificates, and their successor. A file of v0.2.0 has none.
	Signers Signers `json:"signers,omitempty"`
	// CACertificate is the PEM certificate of the authority that issues the cluster's certificates.
	CACertificate string `json:"ca_certificate"`
	// OperatorTokenHash is the SHA-256 hash of the token that authorizes administration.
	OperatorTokenHash common.Hash               `json:"operator_token_hash"`
	Balances          map[common.Address]uint64 `json:"balances"`
	Limits            claim.Limits              `json:"limits"`
	Sweep             claim.SweepQuorum         `json:"sweep"`
	// Series holds each filter itself, so the initial state does not depend on a release's built-in policies.
	Series             []claim.SeriesDefinition `json:"series,omitempty"`
	DesignatedAccounts claim.DesignatedAccounts `json:"designated_accounts,omitzero"`
	// Unfreezes is no part of the initial state. `bcr cluster unfreeze` adds to it for offline verifiers, and replicas ignore it.
	Unfreezes []Unfreeze `json:"unfreezes,omitempty"`
	// SignerChanges succeed Signers. `bcr cluster remove` adds to them for offline verifiers, and replicas ignore them.
	SignerChanges []SignerChange `json:"signer_changes,omitempty"`
}

// Replica identifies one member of the cluster.
type Replica struct {
	ID uint64 `json:"id"`
	// PeerAddress is the host:port at which other replicas reach it.
	PeerAddress string `json:"peer_address"`
	ClientURL   string `json:"client_url"`
}

// Validate returns an error that names every invalid field.
func (g *Genesis) Validate() error {
	errs := []error{g.Attestors.Validate(), g.Limits.Validate(), g.Sweep.Validate(), g.DesignatedAccounts.Validate(), g.validateSeries(), g.validateSigners(), validateReplicas(g.Replicas)}
	if g.RegistryID == (common.Hash{}) {
		errs = append(errs, errors.New("registry_id must not be zero"))
	}
	var supply, carry uint64
	for _, amount := range g.Balances {
		if supply, carry = bits.Add64(supply, amount, 0); carry != 0 {
			errs = append(errs, errors.New("the sum of balances exceeds 2^64-1"))
			break
		}
	}
	return errors.Join(errs...)
}

func (g *Genesis) validateSeries() error {
	if len(g.Series) > claim.MaxActiveSeries {
		return fmt.Errorf("there are %d series; the limit is %d", len(g.Series), claim.MaxActiveSeries)
	}
	for i, series := range g.Series {
		if err := cmp.Or(series.Validate(), g.Limits.Check(series.Bond, series.WindowMs)); err != nil {
			return fmt.Errorf("series %d: %w", i, err)
		}
		for _, earlier := range g.Series[:i] {
			if err := series.CheckDistinct(earlier); err != nil {
				return err
			}
		}
	}
	return nil
}

// CheckRegistryID returns an error if a replica reports another registry than expected, which is zero without a genesis file.
func CheckRegistryID(expected common.Hash, reported string) error {
	if expected != (common.Hash{}) && reported != expected.Hex() {
		return fmt.Errorf("the replica serves registry %s, but the genesis file names %s", reported, expected)
	}
	return nil
}

// ListClientURLs returns the client URL of each initial replica.
func (g *Genesis) ListClientURLs() []string {
	urls := make([]string, len(g.Replicas))
	for i, replica := range g.Replicas {
		urls[i] = replica.ClientURL
	}
	return urls
}

func validateReplicas(replicas []Replica) error {
	if len(replicas) == 0 {
		return errors.New("replicas must not be empty")
	}
	for i, replica := range replicas {
		if err := replica.Validate(); err != nil {
			return err
		}
		for _, earlier := range replicas[:i] {
			if earlier.ID == replica.ID || earlier.PeerAddress == replica.PeerAddress {
				return fmt.Errorf("replicas %d and %d have the same id or peer_address", earlier.ID, replica.ID)
			}
		}
	}
	return nil
}

// Validate checks the id and the form of both addresses.
func (r Replica) Validate() error {
	if r.ID == 0 {
		return errors.New("a replica id must not be 0")
	}
	if _, _, err := net.SplitHostPort(r.PeerAddress); err != nil {
		return fmt.Errorf("replica %d: peer_address %q must have the form host:port", r.ID, r.PeerAddress)
	}
	if _, err := ParseURL(r.ClientURL); err != nil {
		return fmt.Errorf("replica %d: %w", r.ID, err)
	}
	return nil
}

// ShiftPorts returns r with offset added to the port of both addresses.
func (r Replica) ShiftPorts(offset int) (Replica, error) {
	if offset == 0 {
		return r, nil
	}
	clientURL, err := ParseURL(r.ClientURL)
	if err != nil {
		return r, err
	}
	for _, address := range []*string{&r.PeerAddress, &clientURL.Host} {
		host, portText, _ := net.SplitHostPort(*address)
		port, err := strconv.Atoi(portText)
		if port += offset; err != nil || port < 1 || port > math.MaxUint16 {
			return r, fmt.Errorf("replica %d: address %q must have a port that stays between 1 and %d with an offset of %d", r.ID, *address, math.MaxUint16, offset)
		}
		*address = net.JoinHostPort(host, strconv.Itoa(port))
	}
	r.ClientURL = clientURL.String()
	return r, nil
}

// ToProto returns the API form of r.
func (r Replica) ToProto() *bcrv1.Replica {
	return &bcrv1.Replica{Id: r.ID, PeerAddress: r.PeerAddress, ClientUrl: r.ClientURL}
}

// ReplicaFromProto is the inverse of ToProto.
func ReplicaFromProto(message *bcrv1.Replica) Replica {
	return Replica{ID: message.GetId(), PeerAddress: message.GetPeerAddress(), ClientURL: message.GetClientUrl()}
}

// ParseURL parses the base URL of a service.
func ParseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("URL %q must have the form http://host:port or https://host:port", text)
	}
	return parsed, nil
}

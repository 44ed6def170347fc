package attestor

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"os"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/jsonfile"
	"github.com/wuyan-lending/bcr/ledger"
	cliv1 "github.com/wuyan-lending/bcr/proto/bcr/cli/v1"
)

// Proposal is a rotation that collects signatures offline.
type Proposal struct {
	Rotation ledger.Rotation
	// Current is the set that must sign. It only detects mistakes early: the registry verifies against its own.
	Current ledger.AttestorSet
}

// LoadProposal reads the JSON form of Proposal.ToProto.
func LoadProposal(path string) (*Proposal, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var message cliv1.RotationProposal
	syntaxErr := jsonfile.Unmarshal(text, &message)
	rotation, rotationErr := ledger.RotationFromProto(message.GetRotation())
	current, currentErr := ledger.AttestorSetFromProto(message.GetCurrent())
	if err := cmp.Or(syntaxErr, rotationErr, currentErr); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	return &Proposal{Rotation: rotation, Current: current}, nil
}

// AddSignature signs the rotation with key, which must be in p.Current. It replaces an earlier signature of key.
func (p *Proposal) AddSignature(key ed25519.PrivateKey) error {
	attestation := p.Rotation.Sign(key)
	isSigner := func(publicKey ed25519.PublicKey) bool { return publicKey.Equal(attestation.PublicKey) }
	if !slices.ContainsFunc(p.Current.PublicKeys, isSigner) {
		return fmt.Errorf("public key %#x is not in the current attestor set, of epoch %d", []byte(attestation.PublicKey), p.Current.Epoch)
	}
	p.Rotation.Attestations = slices.DeleteFunc(p.Rotation.Attestations, func(earlier ledger.Attestation) bool { return isSigner(earlier.PublicKey) })
	p.Rotation.Attestations = append(p.Rotation.Attestations, attestation)
	return nil
}

// ToProto returns p as a message.
func (p *Proposal) ToProto() *cliv1.RotationProposal {
	return &cliv1.RotationProposal{Rotation: p.Rotation.ToProto(), Current: p.Current.ToProto()}
}

// String describes the next set and the signatures so far.
func (p *Proposal) String() string {
	next := p.Rotation.Next
	return fmt.Sprintf("The rotation to epoch %d (%d of %d attestors) is signed by %d of the current attestors, and needs %d.",
		next.Epoch, next.Threshold, len(next.PublicKeys), len(p.Rotation.Attestations), p.Current.Threshold)
}

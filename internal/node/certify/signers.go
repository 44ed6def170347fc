package certify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/commandid"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// addressTimeout is how long a paused or partitioned signer delays a change of signers.
const addressTimeout = 2 * time.Second

var errNoSigners = apierror.New(apierror.FailedPrecondition, "the genesis file has no signers: the operator must run bcr rotate signers")

// statement is a certificate under construction.
type statement struct {
	certificate.Certificate
	// signers has the replica of each member of SignerSet.
	signers     genesis.Signers
	commitIndex uint64
}

// loadStatement sets the fields of target that follow from view.
func (c *Certifier) loadStatement(view *registry.View, target *statement) error {
	initial := c.config.Genesis
	if initial.Signers == nil {
		return errNoSigners
	}
	target.RegistryID, target.ChainID, target.commitIndex = initial.RegistryID, initial.Source.ChainID, uint64(view.CommitIndex())
	target.RegistryEpoch, target.AttestorEpoch, target.signers = view.Epoch(), view.AttestorEpoch(), initial.Signers
	changes, err := view.ListSignerChanges(c.genesisSet)
	if err != nil {
		return err
	}
	for _, change := range changes {
		target.signers = decodeSigners(change)
		succession := certificate.Succession{NextSet: target.signers.BuildSet(change.GetSequence())}
		for _, signature := range change.GetSignatures() {
			succession.Signatures = append(succession.Signatures, claim.Signature(signature))
		}
		target.Successions = append(target.Successions, succession)
	}
	target.SignerSet = target.signers.BuildSet(uint64(len(changes)))
	return nil
}

func (c *Certifier) readStatement(ctx context.Context) (*statement, error) {
	current := new(statement)
	return current, c.config.Replica.ReadState(ctx, func(view *registry.View) error { return c.loadStatement(view, current) })
}

// ListSuccessions returns the successions from the signers of genesis to the current ones.
func (c *Certifier) ListSuccessions(ctx context.Context) ([]*bcrv1.Succession, error) {
	current, err := c.readStatement(ctx)
	return current.ToProto().GetSuccessions(), err
}

func decodeSigners(change *registrypb.SignerChange) genesis.Signers {
	signers := genesis.Signers{}
	for id, address := range change.GetSigners() {
		signers[id] = common.BytesToAddress(address)
	}
	return signers
}

// AddSigner makes the key that a voter now holds a signer. It does nothing if that key is one, or if genesis has no signers.
func (c *Certifier) AddSigner(ctx context.Context, commandID commandid.ID, voterID uint64) error {
	return c.changeSigners(ctx, commandID, func(next genesis.Signers) error {
		ctx, cancel := context.WithTimeout(ctx, peerTimeout)
		defer cancel()
		address := <-c.callSigners(ctx, genesis.Signers{voterID: {}}, 1, addressMethod, nil, c.getAddress).replies
		if address.err != nil {
			return apierror.New(apierror.Unavailable, "get the signing address of replica %d: %v", voterID, address.err)
		}
		next[voterID] = common.BytesToAddress(address.payload)
		return nil
	})
}

// RemoveSigner must precede the removal of the replica from the membership, because the majority may need its signature.
func (c *Certifier) RemoveSigner(ctx context.Context, commandID commandid.ID, replicaID uint64) error {
	return c.changeSigners(ctx, commandID, func(next genesis.Signers) error {
		if delete(next, replicaID); len(next) == 0 {
			return apierror.New(apierror.FailedPrecondition, "replica %d is the only voter that signs certificates", replicaID)
		}
		return nil
	})
}

// changeSigners commits the successor that edit makes of the current signers, as a step of the operator's command commandID.
func (c *Certifier) changeSigners(ctx context.Context, commandID commandid.ID, edit func(next genesis.Signers) error) error {
	if c.config.Genesis.Signers == nil {
		return nil
	}
	current, err := c.readStatement(ctx)
	if err != nil {
		return err
	}
	next := maps.Clone(current.signers)
	if err := edit(next); err != nil || maps.Equal(next, current.signers) {
		return err
	}
	change := &registrypb.SignerChange{GenesisSet: c.genesisSet[:], Sequence: current.SignerSet.Sequence + 1, Signers: map[uint64][]byte{}}
	for id, address := range next {
		change.Signers[id] = address.Bytes()
	}
	digest, err := c.checkSuccession(ctx, change)
	if err == nil {
		err = c.checkMajorityResponds(ctx, next)
	}
	if err != nil {
		return err
	}
	signatures, err := c.collectSignatures(ctx, current, successionMethod, change, digest, 0)
	if err != nil {
		return err
	}
	for _, signature := range signatures {
		change.Signatures = append(change.Signatures, signature[:])
	}
	// Of two concurrent successors only one commits, and the signatures of the other never reach a client.
	return c.config.Replica.CommitCommand(ctx, registry.EncodeOperatorCommand(commandID, registry.EncodeSignerChange(change)))
}

// checkMajorityResponds refuses a successor that could not sign, and so could never be succeeded itself.
func (c *Certifier) checkMajorityResponds(ctx context.Context, signers genesis.Signers) error {
	ctx, cancel := context.WithTimeout(ctx, addressTimeout)
	defer cancel()
	replies, missingCount := c.callSigners(ctx, signers, len(signers), addressMethod, nil, c.getAddress).replies, signers.BuildSet(0).Threshold()
	var failures []error
	for range signers {
		switch next := <-replies; {
		case next.err != nil:
			failures = append(failures, fmt.Errorf("replica %d: %w", next.replicaID, next.err))
		case common.BytesToAddress(next.payload) != signers[next.replicaID]:
			failures = append(failures, fmt.Errorf("replica %d: its signer.key is not that of %s", next.replicaID, signers[next.replicaID]))
		case missingCount == 1:
			return nil
		default:
			missingCount--
		}
	}
	return apierror.New(apierror.Unavailable, "no majority of the %d next signers could sign: %v", len(signers), errors.Join(failures...))
}

// checkSuccession returns the digest of change if it succeeds the current signers, and adds only voters.
func (c *Certifier) checkSuccession(ctx context.Context, change *registrypb.SignerChange) (common.Hash, error) {
	current, err := c.readStatement(ctx)
	if err != nil {
		return common.Hash{}, err
	}
	signers := decodeSigners(change)
	next := signers.BuildSet(change.GetSequence())
	if err := next.Validate(); err != nil {
		return common.Hash{}, apierror.New(apierror.FailedPrecondition, "%v", err)
	}
	if next.Sequence != current.SignerSet.Sequence+1 {
		return common.Hash{}, apierror.New(apierror.Unavailable, "signer set %d cannot succeed set %d", next.Sequence, current.SignerSet.Sequence)
	}
	for id, address := range signers {
		if address != current.signers[id] && !slices.Contains(c.config.Replica.ListVoters(), id) {
			return common.Hash{}, apierror.New(apierror.Unavailable, "replica %d is not a voter", id)
		}
	}
	return current.SignerSet.ComputeSuccessionDigest(current.RegistryID, next), nil
}

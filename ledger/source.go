package ledger

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Source identifies a source ledger. Its header log is an RFC 6962 tree in which the header at a height is
// record height - FirstHeight. A parameter named log reads the stored hashes of that tree.
type Source struct {
	ID          common.Hash
	FirstHeight uint64
	// ChainID is the EIP-155 id of the source's chain, or 0 if the descriptor does not name it. No header or
	// checkpoint commits to it.
	ChainID uint64
}

// MainnetChainID is the chain id of Ethereum mainnet, and of the simulated chain, which imitates its contracts.
const MainnetChainID = 1

// ToProto returns the descriptor of the source with the given attestors.
func (s Source) ToProto(attestors AttestorSet) *bcrv1.SourceDescriptor {
	return &bcrv1.SourceDescriptor{SourceId: s.ID.Hex(), FirstHeight: s.FirstHeight, ChainId: s.ChainID, Attestors: attestors.ToProto()}
}

// SourceFromProto is the inverse of Source.ToProto.
func SourceFromProto(message *bcrv1.SourceDescriptor) (Source, AttestorSet, error) {
	id, err := hexfield.ParseHash("source_id", message.GetSourceId())
	if err != nil {
		return Source{}, AttestorSet{}, err
	}
	attestors, err := AttestorSetFromProto(message.GetAttestors())
	return Source{ID: id, FirstHeight: message.GetFirstHeight(), ChainID: message.GetChainId()}, attestors, err
}

// CheckID returns a WrongSource error unless sourceID is the id of s.
func (s Source) CheckID(sourceID common.Hash) error {
	if sourceID != s.ID {
		return apierror.New(apierror.WrongSource, "source_id is %s; expected %s", sourceID, s.ID)
	}
	return nil
}

// CheckHeight returns a RangeNotAttested error unless a checkpoint at checkpointHeight attests height.
func (s Source) CheckHeight(height, checkpointHeight uint64) error {
	switch {
	case checkpointHeight > MaxHeight:
		return apierror.New(apierror.RangeNotAttested, "checkpoint height %d is above the limit %d", checkpointHeight, uint64(MaxHeight))
	case height < s.FirstHeight:
		return apierror.New(apierror.RangeNotAttested, "height %d is below the source's first height %d", height, s.FirstHeight)
	case height > checkpointHeight:
		return apierror.New(apierror.RangeNotAttested, "height %d is past the attested head %d", height, checkpointHeight)
	}
	return nil
}

func (s Source) recordIndex(height uint64) int64 { return int64(height - s.FirstHeight) }

func (s Source) logSize(height uint64) int64 { return s.recordIndex(height) + 1 }

// BuildCheckpoint returns the checkpoint at height.
func (s Source) BuildCheckpoint(log tlog.HashReader, attestorEpoch, height uint64) (Checkpoint, error) {
	if err := s.CheckHeight(height, height); err != nil {
		return Checkpoint{}, err
	}
	headerHash, err := readSubtreeHash(log, s.recordIndex(height), s.logSize(height))
	if err != nil {
		return Checkpoint{}, err
	}
	root, err := tlog.TreeHash(s.logSize(height), log)
	if err != nil {
		return Checkpoint{}, fmt.Errorf("compute headers_root at height %d: %w", height, err)
	}
	return Checkpoint{
		SourceID:      s.ID,
		AttestorEpoch: attestorEpoch,
		Height:        height,
		HeaderHash:    common.Hash(headerHash),
		HeadersRoot:   common.Hash(root),
	}, nil
}

// ProveHeader returns the path of the header at height under the checkpoint at checkpointHeight.
func (s Source) ProveHeader(log tlog.HashReader, height, checkpointHeight uint64) ([]common.Hash, error) {
	if err := s.CheckHeight(height, checkpointHeight); err != nil {
		return nil, err
	}
	path, err := tlog.ProveRecord(s.logSize(checkpointHeight), s.recordIndex(height), log)
	if err != nil {
		return nil, fmt.Errorf("prove header %d under checkpoint %d: %w", height, checkpointHeight, err)
	}
	return convertHashes[common.Hash](path), nil
}

// VerifyHeader checks that path proves header under checkpoint.
func (s Source) VerifyHeader(checkpoint Checkpoint, header Header, path []common.Hash) error {
	if err := s.checkAttested(checkpoint, header.SourceID, header.Height); err != nil {
		return err
	}
	err := tlog.CheckRecord(convertHashes[tlog.Hash](path), s.logSize(checkpoint.Height), tlog.Hash(checkpoint.HeadersRoot),
		s.recordIndex(header.Height), tlog.Hash(header.Hash()))
	if err != nil {
		return apierror.New(apierror.InvalidProof, "invalid proof of header %d under checkpoint %d", header.Height, checkpoint.Height)
	}
	return nil
}

// ProveConsistency returns the proof that the checkpoint at newerHeight extends the one at olderHeight.
func (s Source) ProveConsistency(log tlog.HashReader, olderHeight, newerHeight uint64) ([]common.Hash, error) {
	if err := s.CheckHeight(olderHeight, newerHeight); err != nil {
		return nil, err
	}
	proof, err := tlog.ProveTree(s.logSize(newerHeight), s.logSize(olderHeight), log)
	if err != nil {
		return nil, fmt.Errorf("prove that checkpoint %d extends checkpoint %d: %w", newerHeight, olderHeight, err)
	}
	return convertHashes[common.Hash](proof), nil
}

// VerifyConsistency checks that the headers of older are a prefix of the headers of newer.
func (s Source) VerifyConsistency(older, newer Checkpoint, proof []common.Hash) error {
	err := s.checkAttested(newer, older.SourceID, older.Height)
	if err == nil {
		err = tlog.CheckTree(convertHashes[tlog.Hash](proof), s.logSize(newer.Height), tlog.Hash(newer.HeadersRoot),
			s.logSize(older.Height), tlog.Hash(older.HeadersRoot))
	}
	if err != nil {
		return apierror.New(apierror.CheckpointMismatch, "checkpoint %d does not extend checkpoint %d: %v", newer.Height, older.Height, err)
	}
	return nil
}

// checkAttested checks that checkpoint and sourceID belong to s, and that checkpoint covers height.
func (s Source) checkAttested(checkpoint Checkpoint, sourceID common.Hash, height uint64) error {
	if err := s.CheckID(checkpoint.SourceID); err != nil {
		return err
	}
	if err := s.CheckID(sourceID); err != nil {
		return err
	}
	return s.CheckHeight(height, checkpoint.Height)
}

func convertHashes[To, From ~[common.HashLength]byte](hashes []From) []To {
	if len(hashes) == 0 {
		return nil
	}
	converted := make([]To, len(hashes))
	for i, hash := range hashes {
		converted[i] = To(hash)
	}
	return converted
}

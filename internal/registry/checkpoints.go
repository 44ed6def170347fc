package registry

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/checkpointtable"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// cachedCheckpoint is a checkpoint that every state from commitIndex on contains.
type cachedCheckpoint struct {
	checkpoint  ledger.Checkpoint
	commitIndex CommitIndex
}

func (t *transaction) applyCheckpoint(extension *registrypb.CheckpointExtension) error {
	signed, err := t.settings.VerifyCheckpoint(extension.GetCheckpoint(), t.rulesVersion)
	if err != nil {
		return err
	}
	committed, err := t.loadCheckpoint(signed.AttestorEpoch, signed.Height)
	if err == nil && committed != signed.Checkpoint {
		t.freezeRegistry()
	}
	if apierror.ReasonOf(err) != apierror.NotFound {
		return err
	}
	if t.followsRules(4) {
		if isConflict, err := t.conflictsWithEarlierEpoch(signed.Checkpoint); err != nil {
			return err
		} else if isConflict {
			t.freezeRegistry()
			return nil
		}
	}
	if err := t.settings.CheckNotFrozen(); err != nil {
		return err
	}
	if latest := t.settings.Checkpoint; latest != nil {
		if chunk := extension.GetCommittedHeaderChunk(); len(chunk) > 0 && signed.Height < latest.Height && t.followsRules(4) {
			if isPrefix, err := t.settings.Source.IsPrefix(signed.Checkpoint, *latest, chunk); err != nil {
				return err
			} else if !isPrefix {
				t.freezeRegistry()
				return nil
			}
		}
		proof, err := hexfield.ParseHashes("consistency_proof", extension.GetConsistencyProof())
		if err != nil {
			return err
		}
		if err := t.settings.Source.VerifyConsistency(*latest, signed.Checkpoint, proof); err != nil {
			return err
		}
	}
	t.putBytes(checkpointtable.ID{AttestorEpoch: signed.AttestorEpoch, Height: signed.Height}.MakeKey(), checkpointtable.Encode(signed, t.rulesVersion))
	edited := t.editSettings()
	edited.Checkpoint, edited.AwaitsCheckpoint = &signed.Checkpoint, false
	for _, series := range t.series {
		if series.FirstHeight == nil {
			t.editSeries(series.GetId()).FirstHeight = new(signed.Height)
		}
	}
	return nil
}

func (t *transaction) applyRotation(message *bcrv1.Rotation) error {
	rotation, err := ledger.RotationFromProto(message)
	if err != nil {
		return err
	}
	key := keyspace.RotationTable.MakeKey(rotation.Next.Epoch)
	var committed bcrv1.Rotation
	if _, err := t.tables.GetMessage(key, &committed); err != nil || proto.Equal(committed.GetNext(), rotation.Next.ToProto()) {
		return err
	}
	// A set that signed conflicting checkpoints must not choose its successor.
	if err := t.settings.CheckNotFrozen(); err != nil {
		return err
	}
	if err := t.settings.Attestors.VerifyRotation(t.settings.Source.ID, rotation); err != nil {
		return err
	}
	t.putMessage(key, rotation.ToProto())
	t.editSettings().Attestors = rotation.Next
	return nil
}

func (r *reader) loadSignedCheckpoint(attestorEpoch, height uint64) (ledger.SignedCheckpoint, error) {
	signed, err := checkpointtable.Load(&r.tables, r.settings.Source.ID, checkpointtable.ID{AttestorEpoch: attestorEpoch, Height: height})
	if signed == nil {
		return ledger.SignedCheckpoint{}, cmp.Or(err, r.newRefusal(apierror.NotFound, "no checkpoint of attestor epoch %d is committed at height %d", attestorEpoch, height))
	}
	return *signed, nil
}

// loadCheckpoint returns a committed checkpoint, revoked or not.
func (r *reader) loadCheckpoint(attestorEpoch, height uint64) (ledger.Checkpoint, error) {
	if latest := r.settings.Checkpoint; latest != nil && latest.AttestorEpoch == attestorEpoch && latest.Height == height {
		return *latest, nil
	}
	id := checkpointtable.ID{AttestorEpoch: attestorEpoch, Height: height}
	if cached, ok := r.database.checkpointsByID.Get(id); ok && cached.commitIndex <= r.counters.CommitIndex {
		return cached.checkpoint, nil
	}
	signed, err := r.loadSignedCheckpoint(attestorEpoch, height)
	if err != nil {
		return ledger.Checkpoint{}, err
	}
	r.database.checkpointsByID.Add(id, cachedCheckpoint{signed.Checkpoint, r.counters.CommitIndex})
	return signed.Checkpoint, nil
}

// GetCheckpoint returns a committed checkpoint with its attestations, and every rotation.
func (v *View) GetCheckpoint(attestorEpoch, height uint64) (*bcrv1.GetCheckpointResponse, error) {
	signed, err := v.loadSignedCheckpoint(attestorEpoch, height)
	if err != nil {
		return nil, err
	}
	response := &bcrv1.GetCheckpointResponse{CommitIndex: uint64(v.CommitIndex()), Checkpoint: signed.ToProto(), Revoked: v.settings.IsRevoked(attestorEpoch, height)}
	err = v.tables.ScanRange(keyspace.RotationTable.MakeKey(), keyspace.RotationTable.MakeUpperBound(), func(key, value []byte) (bool, error) {
		rotation := new(bcrv1.Rotation)
		response.Rotations = append(response.Rotations, rotation)
		return true, v.tables.DecodeValue(key, value, rotation)
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}

// FindCheckpointThrough is GetCheckpoint for the latest checkpoint with at most attestorEpoch and height.
func (v *View) FindCheckpointThrough(attestorEpoch, height uint64) (*bcrv1.GetCheckpointResponse, error) {
	for {
		found, err := checkpointtable.FindLastThrough(&v.tables, checkpointtable.ID{AttestorEpoch: attestorEpoch, Height: height})
		if found == nil {
			return nil, cmp.Or(err, error(apierror.New(apierror.NotFound, "no checkpoint through height %d is committed", height)))
		}
		if attestorEpoch = found.AttestorEpoch; found.Height <= height {
			return v.GetCheckpoint(attestorEpoch, found.Height)
		}
	}
}

package registry

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/registry/checkpointtable"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (t *transaction) applyConflict(conflict *registrypb.Conflict) error {
	first, err := t.settings.VerifyCheckpoint(conflict.GetFirst(), t.rulesVersion)
	if err != nil {
		return err
	}
	second, err := t.settings.VerifyCheckpoint(conflict.GetSecond(), t.rulesVersion)
	if err != nil {
		return err
	}
	if first.Height != second.Height || first.Checkpoint == second.Checkpoint {
		return apierror.New(apierror.InvalidArgument,
			"checkpoints at heights %d and %d do not conflict: they must differ at one height", first.Height, second.Height)
	}
	t.freezeRegistry()
	return nil
}

// conflictsWithEarlierEpoch reports whether a committed checkpoint that is not revoked has another chain at the height of signed.
func (r *reader) conflictsWithEarlierEpoch(signed ledger.Checkpoint) (bool, error) {
	if latest := r.settings.Checkpoint; latest == nil || signed.Height > latest.Height {
		return false, nil
	}
	for {
		earlier, err := checkpointtable.FindLastBefore(&r.tables, checkpointtable.ID{AttestorEpoch: signed.AttestorEpoch})
		if earlier == nil {
			return false, err
		}
		signed.AttestorEpoch = earlier.AttestorEpoch
		switch committed, err := r.loadCheckpoint(signed.AttestorEpoch, signed.Height); {
		case apierror.ReasonOf(err) == apierror.NotFound:
		case err != nil:
			return false, err
		case committed != signed && !r.settings.IsRevoked(signed.AttestorEpoch, signed.Height):
			return true, nil
		}
	}
}

func (t *transaction) freezeRegistry() {
	if !t.settings.Frozen {
		t.editSettings().Frozen = true
	}
}

// applyUnfreeze revokes every checkpoint above the last good height. Open claims on a revoked checkpoint become
// void, and reads ignore final claims on one and events above that height.
func (t *transaction) applyUnfreeze(unfreeze *registrypb.Unfreeze) error {
	attestors, err := ledger.AttestorSetFromProto(unfreeze.GetAttestors())
	if err != nil {
		return err
	}
	revocation := &registrypb.Revocation{AttestorEpoch: attestors.Epoch, LastGoodHeight: unfreeze.GetLastGoodHeight()}
	if !t.settings.Frozen {
		if isRetry, err := t.isRepeatedUnfreeze(attestors, unfreeze.GetLastGoodHeight()); isRetry || err != nil {
			return err
		}
		return apierror.New(apierror.FailedPrecondition, "registry is not frozen")
	}
	if attestors.Epoch <= t.settings.Attestors.Epoch {
		return apierror.New(apierror.InvalidArgument,
			"attestor epoch %d is not above the frozen epoch %d", attestors.Epoch, t.settings.Attestors.Epoch)
	}
	if t.rulesVersion >= 4 {
		revocation.Attestors = attestors.ToProto()
	}
	t.lowerRevokedFirstHeights(revocation.GetLastGoodHeight())
	edited := t.editSettings()
	edited.Frozen, edited.Attestors = false, attestors
	edited.Revocations = append(slices.Clip(edited.Revocations), revocation)
	if edited.Checkpoint, err = t.findLatestValidCheckpoint(); err != nil {
		return err
	}
	if t.rulesVersion > 0 {
		if revocation.UnattestedCount = revocation.GetLastGoodHeight(); edited.Checkpoint != nil {
			revocation.UnattestedCount -= edited.Checkpoint.Height
		}
	}
	if err := t.revokeSeriesClaims(revocation.GetLastGoodHeight()); err != nil {
		return err
	}
	t.counters.VoidedThrough, t.counters.VoidLimit = t.counters.SettledThrough, t.counters.LastSequence
	t.counters.IsResuming = true
	return t.voidRevokedClaims()
}

// isRepeatedUnfreeze reports whether an earlier unfreeze has installed attestors with lastGoodHeight. One from before rules
// version 4 has not stored its set, which is the current one or else has signed the last message of its epoch, if there is one.
func (t *transaction) isRepeatedUnfreeze(attestors ledger.AttestorSet, lastGoodHeight uint64) (bool, error) {
	index := slices.IndexFunc(t.settings.Revocations, func(earlier *registrypb.Revocation) bool {
		return earlier.GetAttestorEpoch() == attestors.Epoch && earlier.GetLastGoodHeight() == lastGoodHeight
	})
	if index < 0 {
		return false, nil
	}
	installed := cmp.Or(t.settings.Revocations[index].GetAttestors(), t.settings.Attestors.ToProto())
	if installed.GetEpoch() == attestors.Epoch || t.rulesVersion < 4 {
		return proto.Equal(installed, attestors.ToProto()), nil
	}
	signed, err := t.FindLastSignedMessage(attestors.Epoch)
	return err == nil && (signed == nil || signed.Verify(attestors) == nil), err
}

// SignedMessage is a committed rotation or checkpoint.
type SignedMessage struct {
	Description  string
	Attestations []ledger.Attestation
	Verify       func(ledger.AttestorSet) error
}

// FindLastSignedMessage returns the rotation that ended the attestor epoch, or else its last checkpoint. It returns nil if there
// is neither, in which case no evidence of the registry has signatures of epoch.
func (r *reader) FindLastSignedMessage(epoch uint64) (*SignedMessage, error) {
	sourceID := r.settings.Source.ID
	rotation, err := r.FindRotationFrom(epoch)
	if err != nil {
		return nil, err
	}
	if rotation != nil {
		verify := func(attestors ledger.AttestorSet) error { return attestors.VerifyRotation(sourceID, *rotation) }
		return &SignedMessage{"the next rotation", rotation.Attestations, verify}, nil
	}
	last, err := checkpointtable.FindLastThrough(&r.tables, checkpointtable.ID{AttestorEpoch: epoch, Height: math.MaxUint64})
	if last == nil || last.AttestorEpoch != epoch {
		return nil, err
	}
	checkpoint, err := r.loadSignedCheckpoint(epoch, last.Height)
	verify := func(attestors ledger.AttestorSet) error { return attestors.VerifyCheckpoint(sourceID, checkpoint) }
	return &SignedMessage{"that epoch's last checkpoint", checkpoint.Attestations, verify}, err
}

// FindRotationFrom returns the rotation that ended the attestor epoch, or nil.
func (r *reader) FindRotationFrom(epoch uint64) (*ledger.Rotation, error) {
	var message bcrv1.Rotation
	if found, err := r.tables.GetMessage(keyspace.RotationTable.MakeKey(epoch+1), &message); !found || err != nil {
		return nil, err
	}
	rotation, err := ledger.RotationFromProto(&message)
	if err != nil {
		return nil, err
	}
	return &rotation, nil
}

// findLatestValidCheckpoint returns the last committed checkpoint that is not revoked, or nil.
func (r *reader) findLatestValidCheckpoint() (*ledger.Checkpoint, error) {
	id, err := checkpointtable.FindLastThrough(&r.tables, checkpointtable.ID{AttestorEpoch: math.MaxUint64, Height: math.MaxUint64})
	for id != nil && r.settings.IsRevoked(id.AttestorEpoch, id.Height) {
		id, err = checkpointtable.FindLastBefore(&r.tables, *id)
	}
	if id == nil {
		return nil, err
	}
	checkpoint, err := r.loadCheckpoint(id.AttestorEpoch, id.Height)
	return &checkpoint, err
}

// ListRevocations returns the revocation of each unfreeze, oldest first. The caller must not modify them.
func (v *View) ListRevocations() []*registrypb.Revocation { return v.settings.Revocations }

func (v *View) listUnfreezes() (records []*bcrv1.UnfreezeRecord) {
	for _, revocation := range v.settings.Revocations {
		record := &bcrv1.UnfreezeRecord{
			AttestorEpoch: revocation.GetAttestorEpoch(), LastGoodHeight: revocation.GetLastGoodHeight(), Attestors: proto.CloneOf(revocation.GetAttestors()),
		}
		if record.GetAttestorEpoch() == v.AttestorEpoch() {
			record.Attestors = v.Attestors().ToProto()
		}
		records = append(records, record)
	}
	return records
}

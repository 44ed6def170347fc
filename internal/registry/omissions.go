package registry

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/packedproof"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (t *transaction) applyRefutation(omission *registrypb.Omission) (Result, error) {
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	target, err := t.loadOmissionTarget(loader, omission)
	if err != nil {
		return Result{}, err
	}
	if target.settlement != nil {
		return answerLateRefutation(target, omission)
	}
	if t.settings.HasRevokedCheckpoint(target.record) {
		return Result{}, apierror.New(apierror.Frozen, "claim %s has a revoked checkpoint and is about to be void", getID(target.record))
	}
	proof, err := t.verifyOmission(target, omission)
	if err != nil {
		return Result{}, err
	}
	deadline, err := loader.loadDeadline(target)
	if err != nil {
		return Result{}, err
	}
	settlement := &registrypb.Settlement{Status: statusRefuted, DeadlineClockMs: uint64(deadline), Payee: omission.GetPayee()}
	if packed := omission.GetPackedProof(); len(packed) > 0 && t.followsRules(5) {
		settlement.PackedOmission = packed // A proof has only one packed form.
	} else {
		t.setOmission(settlement, proof)
	}
	if err := t.settleClaim(settlement, target); err != nil {
		return Result{}, err
	}
	if err := t.recordOmission(target, &proof.Event); err != nil {
		return Result{}, err
	}
	record := &registrypb.FeedRecord{SettledSequences: []uint64{uint64(target.sequence)}, Refuted: true}
	if t.followsRules(5) {
		record.RefutingPosition = proof.Event.Position.ToProto()
	}
	t.appendFeed(record)
	target.settlement = settlement
	return Result{refuted: &target}, nil
}

func (t *transaction) setOmission(settlement *registrypb.Settlement, proof *ledger.EventProof) {
	if t.followsRules(5) {
		settlement.PackedOmission = packedproof.Encode(proof)
	} else {
		settlement.Omission = proof.ToProto()
	}
}

// decodeProof decodes whichever of the two forms is set.
func decodeProof(packed []byte, message *bcrv1.EventProof) (ledger.EventProof, error) {
	if len(packed) > 0 {
		return packedproof.Decode(packed)
	}
	return ledger.EventProofFromProto(message)
}

func decodeOmissionProof(omission *registrypb.Omission) (*ledger.EventProof, error) {
	proof, err := decodeProof(omission.GetPackedProof(), omission.GetProof())
	return &proof, err
}

// describeOmission returns the API form of the proof in settlement, or nil if it has none.
func describeOmission(settlement *registrypb.Settlement) *bcrv1.EventProof {
	if len(settlement.GetPackedOmission()) == 0 {
		return settlement.GetOmission()
	}
	proof, _ := packedproof.Decode(settlement.GetPackedOmission()) // Apply has encoded it, and Pebble verifies checksums.
	return proof.ToProto()
}

// isRefutedBy reports whether event is that of the refutation of c.
func (c storedClaim) isRefutedBy(event *ledger.Event) bool {
	proof, err := decodeProof(c.settlement.GetPackedOmission(), c.settlement.GetOmission())
	return c.getStatus() == statusRefuted && err == nil && bytes.Equal(proof.Event.AppendPacked(nil), event.AppendPacked(nil))
}

// recordOmission indexes a proven event that target omits, and removes target from the coverage of its series.
func (t *transaction) recordOmission(target storedClaim, event *ledger.Event) error {
	if err := t.putMatches(target.record, []ledger.Event{*event}); err != nil || !target.isInSeries() {
		return err
	}
	isRemoved, err := t.removeSeriesClaim(target)
	if isRemoved {
		t.reserveSeries(target.record)
	}
	return err
}

// answerLateRefutation acknowledges a retry of the refutation that settled target, and refuses any other.
func answerLateRefutation(target storedClaim, omission *registrypb.Omission) (Result, error) {
	settlement := target.settlement
	if bytes.Equal(settlement.GetPayee(), omission.GetPayee()) {
		if proof, err := decodeProof(omission.GetPackedProof(), omission.GetProof()); err == nil && target.isRefutedBy(&proof.Event) {
			return Result{CommitIndex: CommitIndex(settlement.GetCommitIndex()), refuted: &target}, nil
		}
	}
	return Result{}, apierror.New(apierror.ClaimSettled, "claim %s was settled as %s at commit index %d",
		getID(target.record), settlement.GetStatus(), settlement.GetCommitIndex())
}

// applyEvidence stores an omission from a settled claim. One that is already stored against that claim, as evidence
// or as its refutation, succeeds without a write.
func (t *transaction) applyEvidence(omission *registrypb.Omission) (Result, error) {
	loader := t.newClaimLoader()
	defer loader.closeCursors()
	target, err := t.loadOmissionTarget(loader, omission)
	if err != nil {
		return Result{}, err
	}
	proof, err := t.verifyOmission(target, omission)
	if err != nil {
		return Result{}, err
	}
	if target.settlement == nil {
		return Result{}, apierror.New(apierror.FailedPrecondition, "claim %s is open: submit the omission as a refutation", getID(target.record))
	}
	if t.hasEvictedPositions(target) && !omission.GetIsAbsenceVerified() {
		return t.recordUnverifiedEvidence(target, &proof.Event)
	}
	return Result{}, t.disproveClaim(target, proof)
}

// disproveClaim stores the proof of an omission from target, which is settled.
func (t *transaction) disproveClaim(target storedClaim, proof *ledger.EventProof) error {
	t.separateSettlement(target)
	if t.rulesVersion >= 2 && target.settlement.GetOmission() == nil && len(target.settlement.GetPackedOmission()) == 0 { // Earlier rules kept no proof.
		t.setOmission(target.settlement, proof)
		t.putMessage(keyspace.SettlementTable.MakeKey(uint64(target.sequence)), target.settlement)
	}
	if isNew, err := t.deduplicateEvidence(target, &proof.Event); err != nil || !isNew {
		return err
	}
	if target.isCoverage() {
		if err := t.recordCoverageLoss(target); err != nil {
			return err
		}
	}
	if err := t.recordOmission(target, &proof.Event); err != nil {
		return err
	}
	if !target.settlement.GetHasLateEvidence() {
		t.cache.counts.CountDisproof(&t.tables, target.sequence, target.isInSeries())
	}
	target.settlement.HasLateEvidence = true
	t.putMessage(keyspace.SettlementTable.MakeKey(uint64(target.sequence)), target.settlement)
	evidence := &bcrv1.Evidence{ClaimId: getID(target.record).Hex(), Event: proof.Event.ToProto()}
	if subject := getSubject(target.record); subject != nil {
		evidence.Subject = hexfield.FormatAddress(*subject)
	}
	t.appendFeed(&registrypb.FeedRecord{Evidence: evidence})
	return nil
}

// unverifiedEvidence is the value in keyspace.EvidenceTable of an event that is indexed, and may be a member of the claim.
var unverifiedEvidence = []byte{1}

// recordUnverifiedEvidence indexes event once, and leaves target as it is. The event is attested whether or not it is a member, so
// verdicts can report it while the archive is unavailable.
func (t *transaction) recordUnverifiedEvidence(target storedClaim, event *ledger.Event) (Result, error) {
	key := makeEvidenceKey(target, event)
	stored, err := t.tables.GetBytes(key)
	if err != nil || stored != nil && len(stored) == 0 || target.isRefutedBy(event) { // An earlier command has verified it.
		return Result{}, err
	}
	if stored == nil {
		t.putBytes(key, unverifiedEvidence)
		err = t.putMatches(target.record, []ledger.Event{*event})
	}
	return Result{NeedsPositions: true}, err
}

func makeEvidenceKey(target storedClaim, event *ledger.Event) []byte {
	return keyspace.EvidenceTable.MakeKey(uint64(target.sequence), event.Height, uint64(event.LogIndex))
}

func (r *reader) hasEvictedPositions(target storedClaim) bool {
	return target.record.GetMemberCount() > 0 && target.sequence <= r.GetEvictedThrough()
}

// deduplicateEvidence reports whether event must be stored as evidence against target, and does so only once.
func (t *transaction) deduplicateEvidence(target storedClaim, event *ledger.Event) (isNew bool, _ error) {
	if t.rulesVersion == 0 {
		subject := getSubject(target.record)
		if subject == nil {
			return target.isCoverage(), nil
		}
		isLatest, err := t.getMatchIndex().IsLatest(*subject, event)
		return isLatest || target.isCoverage(), err
	}
	key := makeEvidenceKey(target, event)
	stored, err := t.tables.GetBytes(key)
	if err != nil || stored != nil && len(stored) == 0 || target.isRefutedBy(event) {
		return false, err
	}
	t.putBytes(key, nil)
	return true, nil
}

func (c storedClaim) isCoverage() bool {
	return c.getStatus() == statusFinal && !c.settlement.GetHasLateEvidence()
}

func (t *transaction) loadOmissionTarget(loader *claimLoader, omission *registrypb.Omission) (storedClaim, error) {
	if t.verified != nil {
		return loader.loadSettlement(t.verified.target)
	}
	id := common.BytesToHash(omission.GetClaimId())
	found, err := t.findSealedClaim(id, 1)
	if err != nil {
		return storedClaim{}, err
	}
	if found.sequence == 0 {
		return storedClaim{}, t.newUnsealedRefusal(id)
	}
	return loader.loadSettlement(found)
}

// verifyOmission checks that the registry accepts the event of omission, and that checkOmission does.
func (t *transaction) verifyOmission(target storedClaim, omission *registrypb.Omission) (_ *ledger.EventProof, err error) {
	if err := t.settings.CheckNotFrozen(); err != nil {
		return nil, err
	}
	var proof *ledger.EventProof
	if t.verified != nil {
		proof = t.verified.proof
	} else if proof, err = decodeOmissionProof(omission); err != nil {
		return nil, err
	}
	if epoch := target.record.GetAttestorEpoch(); t.settings.IsRevoked(epoch, proof.Event.Height) {
		return nil, apierror.New(apierror.InvalidProof, "event height %d is above the last good height of attestor epoch %d", proof.Event.Height, epoch)
	}
	if t.verified != nil {
		return proof, nil
	}
	return proof, t.checkOmission(target, proof)
}

// checkOmission checks that the event of proof is in the scope of target, is attested, and is no member unless the positions are evicted.
// The positions of an open claim never are, so every state in which target is open gives the same result.
func (r *reader) checkOmission(target storedClaim, proof *ledger.EventProof) error {
	record := target.record
	filter, err := r.GetFilter(record.GetFilterId())
	if err != nil {
		return err
	}
	var members sealcodec.Positions
	if record.GetMemberCount() > 0 && !r.hasEvictedPositions(target) {
		if members, err = r.getClaimValue(claimlog.Positions, target.sequence); err != nil {
			return err
		}
	}
	if !members.Contains(proof.Event.Position) {
		members = nil // Only the refusal of a member needs all of them, for its index.
	}
	checkpoint, err := r.loadCheckpoint(record.GetAttestorEpoch(), record.GetCheckpointHeight())
	if err != nil {
		return err
	}
	scope := getScope(record, r.settings.Source.ID, filter)
	return scope.VerifyOmission(r.settings.Source, checkpoint, members.Decompress(), proof)
}

package genesis

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// Unfreeze tells offline verifiers that the operator replaced the attestors, and revoked the checkpoints of all earlier
// attestor epochs above LastGoodHeight.
type Unfreeze struct {
	LastGoodHeight uint64
	Attestors      ledger.AttestorSet
}

// unfreezeDocument is the JSON form of an Unfreeze.
type unfreezeDocument struct {
	LastGoodHeight uint64 `json:"last_good_height"`
	// Attestors is a bcrv1.AttestorSet.
	Attestors json.RawMessage `json:"attestors"`
}

// MarshalJSON implements json.Marshaler.
func (u Unfreeze) MarshalJSON() ([]byte, error) {
	attestors, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(u.Attestors.ToProto())
	if err != nil {
		return nil, err
	}
	return json.Marshal(unfreezeDocument{u.LastGoodHeight, attestors})
}

// UnmarshalJSON implements json.Unmarshaler.
func (u *Unfreeze) UnmarshalJSON(content []byte) (err error) {
	var parsed unfreezeDocument
	if err := json.Unmarshal(content, &parsed); err != nil {
		return err
	}
	var attestors bcrv1.AttestorSet
	if err := protojson.Unmarshal(parsed.Attestors, &attestors); err != nil {
		return fmt.Errorf("unfreezes: attestors: %w", err)
	}
	u.LastGoodHeight = parsed.LastGoodHeight
	u.Attestors, err = ledger.AttestorSetFromProto(&attestors)
	return err
}

// Revokes reports whether u revoked checkpoint.
func (u Unfreeze) Revokes(checkpoint ledger.Checkpoint) bool {
	return checkpoint.AttestorEpoch < u.Attestors.Epoch && checkpoint.Height > u.LastGoodHeight
}

// AddUnfreeze adds added to g.Unfreezes, in place of any record of the same attestor epoch.
func (g *Genesis) AddUnfreeze(added Unfreeze) {
	g.Unfreezes = append(slices.DeleteFunc(g.Unfreezes, func(earlier Unfreeze) bool { return earlier.Attestors.Epoch == added.Attestors.Epoch }), added)
}

// IsSameCluster reports whether other is a genesis of the same registry with no restore between the two. A restore keeps the
// registry id, and is the only command that replaces both the first signers and every certificate authority.
func (g *Genesis) IsSameCluster(other *Genesis) bool {
	sharesAuthority := strings.Contains(g.CACertificate, other.CACertificate) || strings.Contains(other.CACertificate, g.CACertificate)
	return other.RegistryID == g.RegistryID && (maps.Equal(other.Signers, g.Signers) || sharesAuthority)
}

// MergeRevocations adds what only other revokes, if that is a genesis of the same cluster. A restore discards every unfreeze
// after its backup.
func (g *Genesis) MergeRevocations(other *Genesis) {
	if !g.IsSameCluster(other) {
		return
	}
	for _, unfreeze := range other.Unfreezes {
		g.MergeUnfreeze(unfreeze)
	}
	if maps.Equal(other.Signers, g.Signers) {
		for _, change := range other.SignerChanges {
			g.AddSignerChange(change)
		}
	}
}

// MergeUnfreeze is AddUnfreeze, unless a record of the same attestor epoch revokes at least as much.
func (g *Genesis) MergeUnfreeze(added Unfreeze) {
	if !g.revokesAbove(added.Attestors.Epoch, added.LastGoodHeight) {
		g.AddUnfreeze(added)
	}
}

// HasUnfreeze reports whether g records an unfreeze to attestorEpoch. It is true for 0.
func (g *Genesis) HasUnfreeze(attestorEpoch uint64) bool {
	return attestorEpoch == 0 || slices.ContainsFunc(g.Unfreezes, func(known Unfreeze) bool { return known.Attestors.Epoch == attestorEpoch })
}

// FindUnrecordedUnfreeze returns the first of a registry's unfreezes that revokes more than g's record of its epoch, or nil.
func (g *Genesis) FindUnrecordedUnfreeze(reported []*bcrv1.UnfreezeRecord) *bcrv1.UnfreezeRecord {
	for _, record := range reported {
		if !g.revokesAbove(record.GetAttestorEpoch(), record.GetLastGoodHeight()) {
			return record
		}
	}
	return nil
}

func (g *Genesis) revokesAbove(attestorEpoch, lastGoodHeight uint64) bool {
	return slices.ContainsFunc(g.Unfreezes, func(known Unfreeze) bool {
		return known.Attestors.Epoch == attestorEpoch && known.LastGoodHeight <= lastGoodHeight
	})
}

// getUnfreezeEpoch returns the attestor epoch that the latest unfreeze started, or 0.
func (g *Genesis) getUnfreezeEpoch() (epoch uint64) {
	for _, unfreeze := range g.Unfreezes {
		epoch = max(epoch, unfreeze.Attestors.Epoch)
	}
	return epoch
}

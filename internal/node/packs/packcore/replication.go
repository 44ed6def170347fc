package packcore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

// retentionEntryCount is how many log entries may pass between the write of a pack and its seals.
const retentionEntryCount = 1 << 18

// A request of HandlePut is name ‖ keep_until_index u64 ‖ pack.
const putHeaderBytes = common.HashLength + 8

// Placement says where a pack becomes durable, and under which conditions that still holds when its seals are applied.
//
// It must be taken before the first write. A holder that restarts afterwards raises the term or the configuration index before it
// checks its packs, so each seal that counted on it either precedes that check or is refused as stale. An outdated Placement is safe.
type Placement struct {
	Term                               uint64
	ConfigurationIndex, KeepUntilIndex statemachine.CommitIndex
	VoterIDs                           []uint64
	LeaderID                           uint64
	// ArchiveURL is set if the operator allows packs that only the archive holds. ArchiveIndex is the registry.Archive.URLIndex
	// of any archive.
	ArchiveURL   string
	ArchiveIndex statemachine.CommitIndex
}

// NewPlacement returns the placement that follows from a replica's status. It has the term of the last applied entry, because
// the fence of a recovering replica need not exceed that of a candidate.
func NewPlacement(status core.Status, archive registry.Archive) Placement {
	placement := Placement{
		Term: status.AppliedTerm, ConfigurationIndex: statemachine.CommitIndex(status.Membership.Index), KeepUntilIndex: status.AppliedIndex + retentionEntryCount,
		VoterIDs: status.Membership.GetVoters(), LeaderID: status.LeaderID, ArchiveIndex: archive.URLIndex,
	}
	if archive.AllowsEviction {
		placement.ArchiveURL = archive.URL
	}
	return placement
}

// CheckQuorum returns a retryable refusal unless a majority of the voters is responsive.
func (p Placement) CheckQuorum(isResponsive func(replicaID uint64) bool) error {
	if unresponsive := slices.DeleteFunc(slices.Clone(p.VoterIDs), isResponsive); 2*len(unresponsive) >= len(p.VoterIDs) {
		return apierror.New(apierror.NoQuorum, "voters %v of %v are unresponsive", unresponsive, p.VoterIDs)
	}
	return nil
}

// Entry is the body of a claim. NewReplication sets Offset.
type Entry struct {
	ClaimID common.Hash
	Body    []byte
	Offset  uint32
}

// Put is one call of HandlePut.
type Put struct {
	ReplicaID uint64
	Priority  packstore.Priority
}

// Replication is one attempt to make a pack durable. It is not safe for concurrent use.
type Replication struct {
	placement    Placement
	request      []byte
	successCount int
	failures     []error
}

// NewReplication builds the pack of entries. Without the last one, they must be smaller than packcodec.TargetBytes.
func NewReplication(placement Placement, entries []Entry) *Replication {
	size := putHeaderBytes + 1
	for _, entry := range entries {
		size += packcodec.EntryHeaderBytes + len(entry.Body)
	}
	request := packcodec.AppendHeader(binary.BigEndian.AppendUint64(make([]byte, common.HashLength, size), uint64(placement.KeepUntilIndex)))
	for i, entry := range entries {
		entries[i].Offset = uint32(len(request) - putHeaderBytes)
		request = packcodec.AppendEntry(request, entry.ClaimID, entry.Body)
	}
	copy(request, packcodec.ComputeName(request[putHeaderBytes:]).Bytes())
	return &Replication{placement: placement, request: request}
}

// GetRequest returns the request of every Put. It is immutable.
func (r *Replication) GetRequest() []byte { return r.request }

// GetPack returns the bytes of the pack. They are immutable.
func (r *Replication) GetPack() []byte { return r.request[putHeaderBytes:] }

// GetReference returns what the seals must carry.
func (r *Replication) GetReference() *registry.PackReference {
	return &registry.PackReference{
		Name: common.Hash(r.request), Size: uint32(len(r.GetPack())),
		Term: r.placement.Term, ConfigurationIndex: r.placement.ConfigurationIndex, KeepUntilIndex: r.placement.KeepUntilIndex,
	}
}

// ListPuts returns one Put for each voter, which saves each of them a fetch from a peer; see Delivery. While the followers have a majority and
// one to spare, the leader's copy has a lower priority, so that its disk is free for the log. That copy still counts.
func (r *Replication) ListPuts(priority packstore.Priority, isResponsive func(replicaID uint64) bool) (puts []Put) {
	followerCount := 0
	for _, voterID := range r.placement.VoterIDs {
		if voterID != r.placement.LeaderID && isResponsive(voterID) {
			followerCount++
		}
	}
	for _, voterID := range r.placement.VoterIDs {
		put := Put{ReplicaID: voterID, Priority: priority}
		if voterID == r.placement.LeaderID && priority == packstore.PriorityClaim && followerCount > r.getRequiredCount() {
			put.Priority = packstore.PrioritySpare
		}
		puts = append(puts, put)
	}
	return puts
}

func (r *Replication) getRequiredCount() int { return len(r.placement.VoterIDs)/2 + 1 }

// RecordResult takes the result of one Put. Once isDone, the pack is durable unless there is a refusal, which is retryable.
func (r *Replication) RecordResult(result error) (isDone bool, refusal error) {
	if result == nil {
		r.successCount++
		return r.successCount == r.getRequiredCount(), nil
	}
	if r.failures = append(r.failures, result); len(r.placement.VoterIDs)-len(r.failures) != r.getRequiredCount()-1 {
		return false, nil
	}
	cause := errors.Join(r.failures...)
	return true, apierror.New(cmp.Or(apierror.ReasonOf(cause), apierror.NoQuorum), "the pack is not durable on a majority of the voters: %v", cause)
}

func decodePut(request []byte) (packstore.Record, error) {
	if len(request) <= putHeaderBytes {
		return packstore.Record{}, apierror.New(apierror.Unavailable, "the request of %d bytes has no pack", len(request))
	}
	return packstore.Record{Name: common.Hash(request), KeepUntilIndex: binary.BigEndian.Uint64(request[common.HashLength:]), Content: request[putHeaderBytes:]}, nil
}

func describePutFailure(replicaID uint64, cause error) error {
	reason := cmp.Or(apierror.ReasonOf(cause), apierror.StorageFailure)
	if errors.Is(cause, packstore.ErrBacklog) {
		reason = apierror.Overloaded
	}
	if cause == nil {
		return nil
	}
	return apierror.New(reason, "replica %d: %v", replicaID, cause)
}

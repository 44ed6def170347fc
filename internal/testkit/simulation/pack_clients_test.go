package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// packRetentionCount replaces the retention of a placement, so that packs expire within seconds.
const packRetentionCount = 100

// drawReadyHost returns nil if there is none.
func (c *cluster) drawReadyHost() *host {
	ready := slices.DeleteFunc(slices.Clone(c.hosts), func(candidate *host) bool { return !candidate.isReady() })
	if len(ready) == 0 {
		return nil
	}
	return drawElement(&c.scheduler, ready...)
}

func (c *cluster) createPackedSeal() (*registry.Seal, packcore.Entry) {
	statement := &claim.Claim{Authorization: c.workload.createAuthorization(), Scope: getLedger().scope, Bond: 2, WindowMs: 500, MemberCount: 1}
	event := ledger.Event{Topics: []common.Hash{statement.Salt}}
	members := claim.Members(event.AppendPacked(nil))
	var err error
	statement.MembersRoot, err = members.ComputeRoot()
	require.NoError(c.t, err)
	seal := &registry.Seal{ID: statement.ID(), Claim: statement, Checkpoint: getLedger().checkpoint.Checkpoint}
	seal.Members.Positions = claim.EncodePositions([]ledger.Position{event.Position})
	return seal, packcore.Entry{ClaimID: seal.ID, Body: bodycodec.CompressMembers(members)}
}

// sendPack is one batch of a gateway. It often reaches a bare majority, and may pause or die between storing and proposing.
func (c *cluster) sendPack() {
	checker := c.drawReadyHost()
	if checker == nil {
		return
	}
	placement := packcore.NewPlacement(checker.getStatus(), registry.Archive{})
	placement.KeepUntilIndex = checker.getStatus().AppliedIndex + packRetentionCount
	seals, entries := make([]*registry.Seal, 1+c.random.IntN(3)), []packcore.Entry{}
	for i := range seals {
		var entry packcore.Entry
		seals[i], entry = c.createPackedSeal()
		entries = append(entries, entry)
	}
	replication := packcore.NewReplication(placement, entries)
	for i, seal := range seals {
		seal.BodyOffset, seal.BodySize = entries[i].Offset, uint32(len(entries[i].Body))
	}
	request := replication.GetRequest()
	c.packs.keepUntilIndexes[replication.GetReference().Name] = uint64(placement.KeepUntilIndex)
	if c.packs.bug == earlyCollection {
		request = slices.Clone(request)
		binary.BigEndian.PutUint64(request[common.HashLength:], 0)
	}
	puts := replication.ListPuts(packstore.PriorityClaim, func(uint64) bool { return true })
	c.random.Shuffle(len(puts), func(i, j int) { puts[i], puts[j] = puts[j], puts[i] })
	if c.drawChance(0.7) {
		puts = puts[:len(puts)/2+1]
	}
	if c.packs.bug == minorityWrite {
		puts = puts[1:]
		_, _ = replication.RecordResult(nil)
	}
	for _, put := range puts {
		// PrioritySpare would wait in real time.
		c.callPackReplica(0, put.ReplicaID, packTimeout, func(r *packReplica, answer func(error)) {
			r.packCore.HandlePut(packstore.PriorityClaim, request, answer)
		},
			func(result error) {
				if isDone, refusal := replication.RecordResult(result); isDone && refusal == nil {
					c.proposePack(replication.GetReference(), seals)
				}
			})
	}
}

func (c *cluster) proposePack(pack *registry.PackReference, seals []*registry.Seal) {
	if c.drawChance(0.3) {
		c.packs.abandonedCount++
		return
	}
	c.scheduleEvent(c.drawDuration(drawElement(&c.scheduler, 0, 0, 100*time.Millisecond, c.packs.maxGatewayPause)), func() {
		proposer := c.drawReadyHost()
		if proposer == nil {
			return
		}
		switch current := packcore.NewPlacement(proposer.getStatus(), registry.Archive{}); c.packs.bug {
		case placementAfterWrites:
			pack.Term, pack.ConfigurationIndex = current.Term, current.ConfigurationIndex
		case sealAfterExpiry:
			pack.KeepUntilIndex = current.KeepUntilIndex
		}
		proposed := c.proposeCommand(proposer, core.PriorityNormal, registry.EncodeSealBatch(pack, seals))
		c.scheduleEvent(maxResponseTime, func() {
			if result, isApplied := proposed.result.(registry.Result); isApplied && result.Seals[0].Err != nil && result.Seals[0].Err.Reason == apierror.StaleSeal {
				c.packs.staleCount++
			}
		})
	})
}

// waitForPacks calls next once a majority of replicaIDs has met request.
func (c *cluster) waitForPacks(replicaIDs []uint64, request packcore.Completion, next func()) {
	remainingCount := len(replicaIDs)/2 + 1
	if c.packs.bug == membershipWithoutPacks {
		c.scheduleEvent(0, next)
		return
	}
	for _, id := range replicaIDs {
		var attempt func()
		attempt = func() {
			c.callPackReplica(0, id, packTimeout, func(r *packReplica, answer func(error)) { r.packCore.RequestCompletion(0, request, answer) }, func(err error) {
				if err != nil && remainingCount > 0 {
					c.scheduleEvent(50*time.Millisecond, attempt)
				} else if remainingCount--; remainingCount == 0 {
					next()
				}
			})
		}
		attempt()
	}
}

// runMembershipCommand follows replica.Replica.AddMember or RemoveMember, and calls done where they return.
func (c *cluster) runMembershipCommand(id uint64, isRemoval bool, done func()) {
	startIndex := statemachine.CommitIndex(c.getLastAppliedIndex())
	var reconcile func()
	reconcile = func() {
		membership := c.membership
		member, isMember := membership.FindMember(id)
		if isMember != isRemoval && !member.Learner {
			c.waitForPacks(membership.GetVoters(), packcore.Completion{CommitIndex: statemachine.CommitIndex(membership.Index)}, done)
			return
		}
		change := core.MembershipChange{ExpectedIndex: membership.Index, Member: core.Member{ID: id, Learner: !isMember}, Remove: isRemoval}
		request := packcore.Completion{CommitIndex: statemachine.CommitIndex(c.getLastAppliedIndex())}
		if isRemoval && c.packs.bug != removalWithoutVerification {
			request.VerifyIndex = startIndex
		}
		waitForVoters := func() {
			c.waitForPacks(membership.WithChange(change).GetVoters(), request, func() {
				c.proposeMembershipChange(change)
				c.scheduleEvent(c.drawDuration(300*time.Millisecond), reconcile)
			})
		}
		if member.Learner {
			c.waitForPacks([]uint64{id}, request, waitForVoters)
		} else {
			waitForVoters()
		}
	}
	reconcile()
}

func (c *cluster) proposeMembershipChange(change core.MembershipChange) {
	proposer := c.drawReadyHost()
	if proposer == nil {
		return
	}
	running := proposer.process
	running.postEvent(func() {
		if change.Remove && running.status.LeaderID == change.Member.ID {
			running.core.RequestHandover(core.AnyVoter)
		} else {
			running.core.ChangeMembership(change, func(error) {})
		}
	})
}

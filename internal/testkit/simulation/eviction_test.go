package simulation

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/ledger"
)

// evictionLoad seals claims with members from the archive, verifies their packs, and proves omissions from them. Every other claim has
// the ledger's event as a member, so a replica that lacked its positions would decide differently.
type evictionLoad struct {
	*cluster
	seals []*registry.Seal
}

func (l *evictionLoad) sendRequest() {
	target := l.drawReadyHost()
	if target == nil {
		return
	}
	view, err := target.process.store.View()
	if err != nil {
		return
	}
	defer view.Release()
	// The history requires distinct commands, so each ends with an unknown field.
	propose := func(command []byte) {
		l.workload.commandCount++
		l.proposeCommand(target, core.PriorityNormal, protowire.AppendVarint(protowire.AppendTag(command, 1000, protowire.VarintType), l.workload.commandCount))
	}
	switch choice, archive := l.random.IntN(6), view.GetArchive(); {
	case !archive.AllowsEviction:
		propose(registry.EncodeCheckpoint(getLedger().checkpoint, nil))
		propose(registry.EncodeSetArchive("file:///archive", true))
	case choice == 0:
		propose(registry.EncodeVerifiedPacks(archive.URLIndex, view.GetPackCount()))
	case choice == 1 && len(l.seals) > 0:
		claimID := drawElement(&l.scheduler, l.seals...).ID
		propose(registry.EncodeRefutation(claimID, common.Address{1}, getLedger().omission))
		propose(registry.EncodeEvidence(claimID, getLedger().omission))
	default:
		seal, _ := l.createPackedSeal()
		seal.Members.Positions = claim.EncodePositions([]ledger.Position{{Height: uint64(len(l.seals) % 2)}, {Height: math.MaxUint32}})
		seal.BodySize, l.seals = 1, append(l.seals, seal)
		propose(registry.EncodeSealBatch(&registry.PackReference{Name: seal.ID, Size: 1, ArchiveIndex: archive.URLIndex}, []*registry.Seal{seal}))
	}
}

func TestEvictionKeepsTheReplicasEqualThroughRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*packSeedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			var load evictionLoad
			isLoaded := true
			c := runRandomFaults(t, seed, disableLogRetention, func(c *cluster) {
				load.cluster, c.stateSegmentBytes = c, 256
				c.repeatEvent(func() time.Duration { return c.drawDuration(30 * time.Millisecond) }, func() bool {
					load.sendRequest()
					return isLoaded
				})
			})
			isLoaded = false
			c.runFor(maxResponseTime) // Pending writes could have the pin refused.
			leader, _ := c.getRoles()
			pin := c.proposeCommand(leader, core.PriorityNormal, registry.EncodePinState())
			require.NoError(t, c.waitForAnswer(pin))
			pinIndex, hashes, deletedCount := pin.result.(registry.Result).CommitIndex, map[common.Hash]bool{}, 0
			for _, voterID := range c.membership.GetVoters() {
				member := c.getHost(voterID)
				c.waitUntil("the replica applies the pin", func() bool { return member.getStatus().AppliedIndex >= pinIndex })
				hash, err := member.process.store.HashPinnedState(t.Context(), pinIndex)
				require.NoError(t, err)
				hashes[hash] = true
				deletedCount += countDeletedPositions(t, member.process.store)
			}
			require.Len(t, hashes, 1)
			require.Positive(t, deletedCount)
		})
	}
}

// countDeletedPositions also checks that only evicted ones are absent.
func countDeletedPositions(t *testing.T, store *registry.Store) (deletedCount int) {
	view, err := store.View()
	require.NoError(t, err)
	defer view.Release()
	for sequence := registry.Sequence(1); sequence <= view.LastSequence(); sequence++ {
		body, bodyErr := view.GetBody(sequence)
		positions, err := view.FindPositions(sequence)
		require.NoError(t, errors.Join(bodyErr, err))
		if body.MemberCount > 0 && positions == nil {
			require.LessOrEqual(t, sequence, view.GetEvictedThrough())
			deletedCount++
		}
	}
	return deletedCount
}

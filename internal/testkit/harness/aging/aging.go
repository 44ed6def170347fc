// Package aging builds the state of a registry that retains many final claims. It applies commands to the state machine,
// without a cluster, so it does not depend on how the state is stored.
//
// A claim's positions and inline body are random bytes of the usual sizes. A body that would be stored outside the state
// is left out, so the state cannot be audited.
package aging

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/sync/errgroup"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/singleseal"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// A round is the seals between two ticks.
	claimsPerRound = 500
	roundsPerBatch = 16
	// The claim index merges its files only after a sync.
	roundsPerSync = 32 * roundsPerBatch
	cacheBytes    = 4 << 30
	agingEpoch    = 1

	positionBytesPerMember, bodyBytesPerMember = 3, 25
	maxInlineBodyBytes                         = 4096
)

// Config describes an aged state.
type Config struct {
	// Directory is the new state directory.
	Directory  string
	Genesis    *genesis.Genesis
	Checkpoint ledger.SignedCheckpoint
	// Account bonds every claim, and gets every bond back.
	Account    common.Address
	ClaimCount int
	// EvictsPositions gives the state of a registry that has evicted the positions of every claim.
	EvictsPositions bool
	// DrawClaim returns a claim without its source id, authorization and members root. It is called concurrently.
	DrawClaim func(*rand.Rand) claim.Claim

	archiveIndex registry.CommitIndex
}

// BuildState writes a state from which a new cluster can start, as from a restored one. It returns the cursor of the first
// decision after the aging.
func BuildState(ctx context.Context, config Config) (next *bcrv1.Cursor, err error) {
	store, err := registry.Open(registry.Config{FS: vfs.Default, Directory: config.Directory, Genesis: config.Genesis, CacheBytes: cacheBytes})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if err := applyEntries(store, []statemachine.Entry{{Command: registry.EncodeCheckpoint(config.Checkpoint, nil)}}); err != nil {
		return nil, err
	}
	if config.EvictsPositions {
		if err := applyEntries(store, []statemachine.Entry{{Command: registry.EncodeSetArchive("file:///", true)}}); err != nil {
			return nil, err
		}
		config.archiveIndex = store.GetApplied().Index
	}
	if err := config.sealClaims(ctx, store); err != nil {
		return nil, err
	}
	for hasOpenClaims := true; hasOpenClaims; hasOpenClaims = store.HasBacklog() {
		if err := applyEntries(store, config.appendTick(nil, store.GetApplied().Index)); err != nil {
			return nil, err
		}
	}
	if err := store.Sync(); err != nil {
		return nil, err
	}
	return &bcrv1.Cursor{RegistryEpoch: agingEpoch + 1, CommitIndex: uint64(store.GetApplied().Index + 1)}, store.BeginEpoch(agingEpoch+1, false)
}

// sealClaims builds each batch of entries while it applies the previous one.
func (c *Config) sealClaims(ctx context.Context, store *registry.Store) error {
	entriesPerRound := registry.CommitIndex(claimsPerRound + len(c.appendTick(nil, 0)))
	roundCount, initialIndex := (c.ClaimCount+claimsPerRound-1)/claimsPerRound, store.GetApplied().Index
	applier, ctx := errgroup.WithContext(ctx)
	applier.SetLimit(1)
	for firstRound := 0; firstRound < roundCount; firstRound += roundsPerBatch {
		rounds := make([][]statemachine.Entry, min(roundsPerBatch, roundCount-firstRound))
		err := parallel.ForEach(ctx, len(rounds), func(i int) error {
			rounds[i] = c.buildRound(firstRound+i, initialIndex+registry.CommitIndex(firstRound+i)*entriesPerRound)
			return nil
		})
		if err != nil {
			return errors.Join(applier.Wait(), err)
		}
		applier.Go(func() error { return applyEntries(store, slices.Concat(rounds...)) })
		if firstRound%roundsPerSync == 0 {
			if err := store.Sync(); err != nil {
				return errors.Join(applier.Wait(), err)
			}
		}
	}
	return applier.Wait()
}

// buildRound returns the entries that follow previousIndex.
func (c *Config) buildRound(roundNumber int, previousIndex registry.CommitIndex) []statemachine.Entry {
	source := rand.NewChaCha8(common.BytesToHash(binary.BigEndian.AppendUint64(nil, uint64(roundNumber))))
	entries := make([]statemachine.Entry, min(claimsPerRound, c.ClaimCount-roundNumber*claimsPerRound))
	for i := range entries {
		statement := c.DrawClaim(rand.New(source))
		statement.SourceID, statement.MembersRoot = c.Genesis.Source.ID, claim.EmptyMembersRoot
		statement.Authorization = claim.Authorization{Account: c.Account, RegistryID: c.Genesis.RegistryID, RegistryEpoch: agingEpoch, ExpiryClockMs: math.MaxInt64}
		_, _ = source.Read(statement.Salt[:]) // ChaCha8 cannot fail.
		seal := &registry.Seal{Claim: &statement, Checkpoint: c.Checkpoint.Checkpoint, AbsentAtIndex: previousIndex}
		var inlineBody []byte
		if statement.MemberCount > 0 {
			inlineBody = addMembers(seal, source)
		}
		seal.ID = statement.ID()
		entries[i].Command = singleseal.Encode(seal, inlineBody, registry.PackReference{})
	}
	return c.appendTick(entries, previousIndex+registry.CommitIndex(len(entries)))
}

// addMembers returns an inline body, because the replicas would search for a pack that does not exist.
func addMembers(seal *registry.Seal, source *rand.ChaCha8) (inlineBody []byte) {
	drawBytes := func(count uint32) []byte {
		drawn := make([]byte, count)
		_, _ = source.Read(drawn) // ChaCha8 cannot fail.
		return drawn
	}
	statement := seal.Claim
	statement.MembersRoot = common.Hash(drawBytes(common.HashLength))
	seal.Members.Positions, inlineBody = drawBytes(statement.MemberCount*positionBytesPerMember), []byte{0}
	if bodyBytes := statement.MemberCount * bodyBytesPerMember; bodyBytes <= maxInlineBodyBytes {
		inlineBody = drawBytes(bodyBytes)
	}
	for logIndex, term := range statement.Filter.Terms() {
		topics := []common.Hash{term.Topic0, common.BytesToHash(drawBytes(common.AddressLength)), common.BytesToHash(drawBytes(common.AddressLength))}
		topics[1+term.Slot-claim.Topic1] = common.BytesToHash(statement.Subject[:])
		match := ledger.Event{Position: ledger.Position{Height: statement.ThroughHeight, LogIndex: uint32(logIndex)}, Contract: term.Contract, Topics: topics}
		match.SetData(drawBytes(common.HashLength))
		seal.Members.LastMatches = append(seal.Members.LastMatches, match)
	}
	return inlineBody
}

// appendTick appends the watermarks that pass sweptIndex, and a tick that ends every window that has started.
func (c *Config) appendTick(entries []statemachine.Entry, sweptIndex registry.CommitIndex) []statemachine.Entry {
	for _, watcher := range c.Genesis.Sweep.Watchers {
		watermark := &claim.Watermark{Watcher: watcher, RegistryID: c.Genesis.RegistryID, RegistryEpoch: agingEpoch, CommitIndex: uint64(sweptIndex)}
		entries = append(entries, statemachine.Entry{Command: registry.EncodeWatermark(watermark)})
	}
	if c.EvictsPositions {
		entries = append(entries, statemachine.Entry{Command: registry.EncodeVerifiedPacks(c.archiveIndex, 0)})
	}
	return append(entries, statemachine.Entry{Tick: &statemachine.Tick{CreditMs: c.Genesis.Limits.MaxWindowMs}})
}

func applyEntries(store *registry.Store, entries []statemachine.Entry) error {
	applied := store.GetApplied()
	for i := range entries {
		applied.Index++
		entries[i].Index, entries[i].RulesVersion = applied.Index, singleseal.RulesVersion
	}
	results, err := store.Apply(entries, applied)
	for i, result := range results {
		if refusal := result.(registry.Result).Err; refusal != nil {
			return fmt.Errorf("entry %d is refused: %w", entries[i].Index, refusal)
		}
	}
	return err
}

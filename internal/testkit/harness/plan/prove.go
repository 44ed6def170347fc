package plan

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/encoding/memberproof"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/history"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// blockGroupsPerTask is the number of block groups that one goroutine proves at a time.
const blockGroupsPerTask = 4096

// blockGroup is the members of one set in one block: set.positions[start:end].
type blockGroup struct {
	height     uint64
	set        *memberSet
	start, end int
}

// partialProof is the proven members of one set within the heights of one task.
type partialProof struct {
	builder memberproof.Builder
	digest  uint64
}

// proveMemberSets builds the proofs of sets. It works in height order, so that a block is read and hashed once
// however many sets have members in it.
func proveMemberSets(ctx context.Context, blocks ledger.BlockReader, sets []*memberSet, encodeMembers func(*memberproof.Builder) claim.ProvenMembers) error {
	tasks := slices.Collect(slices.Chunk(listBlockGroups(sets), blockGroupsPerTask))
	partials := make([]map[*memberSet]*partialProof, len(tasks))
	err := parallel.ForEach(ctx, len(tasks), func(index int) (err error) {
		partials[index], err = proveBlockGroups(blocks, tasks[index])
		return err
	})
	if err != nil {
		return err
	}
	return parallel.ForEach(ctx, len(sets), func(index int) error {
		set := sets[index]
		var builder memberproof.Builder
		for _, proofs := range partials {
			if partial := proofs[set]; partial != nil {
				builder.Append(&partial.builder)
				set.MembersDigest += partial.digest
				*partial = partialProof{}
			}
		}
		set.positions, set.root, set.proven = nil, builder.MembersRoot(), encodeMembers(&builder)
		return nil
	})
}

func listBlockGroups(sets []*memberSet) []blockGroup {
	var groups []blockGroup
	for _, set := range sets {
		for i, position := range set.positions {
			if i == 0 || position.Height != set.positions[i-1].Height {
				groups = append(groups, blockGroup{height: position.Height, set: set, start: i})
			}
			groups[len(groups)-1].end = i + 1
		}
	}
	slices.SortFunc(groups, func(left, right blockGroup) int { return cmp.Compare(left.height, right.height) })
	return groups
}

func proveBlockGroups(blocks ledger.BlockReader, groups []blockGroup) (map[*memberSet]*partialProof, error) {
	proofs := map[*memberSet]*partialProof{}
	var block ledger.Block
	var tree merkle.Tree
	for i, group := range groups {
		if i == 0 || group.height != block.Height {
			if err := blocks.ReadBlock(group.height, &block); err != nil {
				return nil, fmt.Errorf("read block %d: %w", group.height, err)
			}
			block.BuildTree(&tree)
		}
		if proofs[group.set] == nil {
			proofs[group.set] = new(partialProof)
		}
		proofs[group.set].addGroup(group, &block, &tree)
	}
	return proofs, nil
}

func (p *partialProof) addGroup(group blockGroup, block *ledger.Block, tree *merkle.Tree) {
	var members []ledger.Event
	var logIndexes []uint32
	for memberIndex := group.start; memberIndex < group.end; memberIndex++ {
		member := block.Events[group.set.positions[memberIndex].LogIndex]
		if group.set.Truth == history.Forged && memberIndex == len(group.set.positions)/2 {
			// The last data word is never the subject, and members_root covers the altered event. So only the
			// inclusion proof shows the forgery.
			if member = member.Clone(); len(member.DataPrefix) == 0 {
				member.SetData(make([]byte, common.HashLength)) // The live liquidations of an earlier run have no data.
			}
			member.DataPrefix[len(member.DataPrefix)-1] ^= 1
		}
		p.digest += history.DigestMember(memberIndex, &member)
		members, logIndexes = append(members, member), append(logIndexes, member.LogIndex)
	}
	p.builder.AddProven(members, uint32(len(block.Events)), tree.AppendMultiproof(nil, logIndexes))
}

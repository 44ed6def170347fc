package fullbook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/base/parallel"
	"github.com/wuyan-lending/bcr/internal/source/simulated"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/oracle"
	"github.com/wuyan-lending/bcr/internal/testkit/harness/workload"
)

// recentBlockCount is the number of blocks below the head at which an empty claim may end.
const recentBlockCount = 100

func getChainConfig(config *workload.Workload) (simulated.Config, error) {
	chain, err := simulated.GetPreset(config.Chain)
	chain.BlockCount = cmp.Or(uint64(config.BookBlockCount), chain.BlockCount)
	return chain, err
}

// CheckPlannedFor returns an error if the book has another chain, size or seed than PlanBook would give it.
func (b *Book) CheckPlannedFor(config *workload.Workload, seed uint64) error {
	chain, err := getChainConfig(config)
	if err == nil && (b.Chain != chain || len(b.Claims) != config.BookClaimCount || b.Seed != seed) {
		return fmt.Errorf("the book has %d claims on %d blocks with seed %d, expected %d on %d with seed %d",
			len(b.Claims), b.Chain.BlockCount, b.Seed, config.BookClaimCount, chain.BlockCount, seed)
	}
	return err
}

// PlanBook scans the chain of config on all cores, and draws its claims. The result depends only on config and seed.
func PlanBook(ctx context.Context, config *workload.Workload, seed uint64) (*Book, error) {
	chain, err := getChainConfig(config)
	if err != nil {
		return nil, err
	}
	if chain.BlockCount <= recentBlockCount {
		return nil, fmt.Errorf("the chain has %d blocks, expected over %d", chain.BlockCount, recentBlockCount)
	}
	truth, err := newGroundTruth(chain)
	if err != nil {
		return nil, err
	}
	wallets := make([]common.Address, chain.WalletCount)
	for rank := range wallets {
		wallets[rank] = truth.chain.Wallet(rank)
	}
	// A series starts at the first checkpoint, so the registry holds no event of an earlier block.
	book, lastHeight := &Book{Chain: chain, Seed: seed}, uint32(chain.BlockCount-2)
	lists, err := oracle.ScanHeights(ctx, truth.chain, lastHeight+1, wallets,
		oracle.Query{Terms: truth.filters[liquidationFilter].Terms()}, oracle.Query{Terms: truth.filters[transferFilter].Terms()})
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(seed, 0))
	book.Claims = drawSizes(config, random)
	isTaken := make([]bool, len(wallets))
	for filterIndex := range uint8(filterCount) {
		claimsByWallet, err := assignWallets(book.Claims, filterIndex, lists[filterIndex])
		if err != nil {
			return nil, err
		}
		err = parallel.ForEach(ctx, len(wallets), func(rank int) error {
			if claims := claimsByWallet[uint32(rank)]; len(claims) > 0 {
				isTaken[rank] = true
				return cutRanges(claims, lists[filterIndex][rank].Decode(), lastHeight, rand.New(rand.NewPCG(seed, 1+uint64(rank))))
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	drawEmptyScopes(book.Claims, lastHeight, random, func(rank int) bool {
		return rank >= len(wallets) || !isTaken[rank] && lists[liquidationFilter][rank].BlockCount == 0
	})
	keys, err := deriveKeys(ctx, seed, len(book.Claims))
	if err != nil {
		return nil, err
	}
	book.Accounts = make([]common.Address, len(keys))
	for index := range keys {
		book.Accounts[index] = keys[index].computeAddress()
	}
	return book, nil
}

// drawSizes returns claims with a filter, a truth and the intended EventCount. A false claim of the empty class omits a liquidation.
func drawSizes(config *workload.Workload, random *rand.Rand) []Claim {
	claims, useCounts := make([]Claim, config.BookClaimCount), map[workload.SizeClass]int{}
	for index := range claims {
		planned, class := &claims[index], config.DrawClass(random)
		if class.MaxMembers > 0 {
			planned.FilterIndex, planned.EventCount = transferFilter, uint32(class.ChooseMemberCount(useCounts[class]))
			useCounts[class]++
		}
		if planned.IsFalse = random.Float64() < config.FalseShare; planned.IsFalse {
			planned.EventCount = min(planned.EventCount+1, claim.MaxMembers)
		}
	}
	return claims
}

// assignWallets sets the wallet of each claim with filterIndex and events, and returns those claims by wallet. It goes from the largest
// claim to the smallest, and takes a wallet with the fewest claims among those that have as many unassigned blocks as the claim has events.
func assignWallets(claims []Claim, filterIndex uint8, lists []oracle.HeightList) (map[uint32][]*Claim, error) {
	var unassigned []*Claim
	for index := range claims {
		if claims[index].FilterIndex == filterIndex && claims[index].EventCount > 0 {
			unassigned = append(unassigned, &claims[index])
		}
	}
	slices.SortStableFunc(unassigned, func(left, right *Claim) int { return cmp.Compare(right.EventCount, left.EventCount) })
	claimsByWallet, freeCounts := map[uint32][]*Claim{}, make([]uint32, len(lists))
	// A wallet waits in tooShort, at its free block count, until the claims have become that small. It is then in eligible, at its claim count.
	var tooShort [claim.MaxMembers + 1][]uint32
	var eligible [][]uint32
	size, lowestClaimCount := uint32(claim.MaxMembers), 0
	enqueueWallet := func(rank uint32) {
		if freeCounts[rank] < size {
			tooShort[freeCounts[rank]] = append(tooShort[freeCounts[rank]], rank)
			return
		}
		claimCount := len(claimsByWallet[rank])
		if claimCount >= len(eligible) {
			eligible = append(eligible, make([][]uint32, claimCount+1-len(eligible))...)
		}
		eligible[claimCount], lowestClaimCount = append(eligible[claimCount], rank), min(lowestClaimCount, claimCount)
	}
	for rank := range lists {
		freeCounts[rank] = uint32(lists[rank].BlockCount)
		enqueueWallet(uint32(rank))
	}
	for _, planned := range unassigned {
		for size > planned.EventCount {
			size--
			for _, rank := range tooShort[size] {
				enqueueWallet(rank)
			}
		}
		for lowestClaimCount < len(eligible) && len(eligible[lowestClaimCount]) == 0 {
			lowestClaimCount++
		}
		if lowestClaimCount == len(eligible) {
			return nil, fmt.Errorf("the chain has no unused range with %d events: use more blocks or fewer claims", size)
		}
		rank := eligible[lowestClaimCount][0]
		eligible[lowestClaimCount] = eligible[lowestClaimCount][1:]
		planned.WalletRank, claimsByWallet[rank] = rank, append(claimsByWallet[rank], planned)
		freeCounts[rank] -= size
		enqueueWallet(rank)
	}
	return claimsByWallet, nil
}

// cutRanges places the claims of one wallet at random among the heights of its events. A range consists of whole blocks, so a
// claim gets the most events that do not exceed its EventCount, or else those of one block.
func cutRanges(claims []*Claim, heights []uint32, lastHeight uint32, random *rand.Rand) error {
	var blockStarts []int
	for index, height := range heights {
		if index == 0 || height != heights[index-1] {
			blockStarts = append(blockStarts, index)
		}
	}
	spareCount := len(blockStarts)
	blockStarts = append(blockStarts, len(heights))
	for _, planned := range claims {
		spareCount -= int(planned.EventCount)
	}
	skippedCounts := make([]int, len(claims))
	for i := range skippedCounts {
		skippedCounts[i] = random.IntN(spareCount + 1)
	}
	slices.Sort(skippedCounts)
	random.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	assignedCount, minFromHeight := 0, uint32(0)
	for i, planned := range claims {
		firstBlock := skippedCounts[i] + assignedCount
		assignedCount += int(planned.EventCount)
		start, endBlock := blockStarts[firstBlock], firstBlock+1
		for endBlock+1 < len(blockStarts) && blockStarts[endBlock+1]-start <= int(planned.EventCount) {
			endBlock++
		}
		end, maxThroughHeight := blockStarts[endBlock], lastHeight
		if end-start > claim.MaxMembers {
			return errors.New("a wallet has more events in one block than a claim can list")
		}
		if start > 0 {
			minFromHeight = max(minFromHeight, heights[start-1]+1)
		}
		if end < len(heights) {
			maxThroughHeight = heights[end] - 1
		}
		planned.FromHeight = minFromHeight + random.Uint32N(heights[start]-minFromHeight+1)
		planned.ThroughHeight = heights[end-1] + random.Uint32N(maxThroughHeight-heights[end-1]+1)
		planned.EventCount, minFromHeight = uint32(end-start), planned.ThroughHeight+1
		if planned.IsFalse {
			planned.drawOmission(heights[start:end], random)
		}
	}
	return nil
}

// drawOmission chooses, with equal probability, the first event, the last, any, or one that follows another in its block if there is one.
func (c *Claim) drawOmission(heights []uint32, random *rand.Rand) {
	index := random.IntN(len(heights))
	switch random.IntN(4) {
	case 0:
		index = 0
	case 1:
		index = len(heights) - 1
	case 2:
		for next := range len(heights) - 1 {
			if heights[next] == heights[next+1] {
				index = next + 1
				break
			}
		}
	}
	firstInBlock, _ := slices.BinarySearch(heights, heights[index])
	c.OmittedHeight, c.OmittedOrdinal = heights[index], uint32(index-firstInBlock)
}

// drawEmptyScopes gives each claim without events a wallet of its own, and the full history or a renewal over up to a tenth of it.
func drawEmptyScopes(claims []Claim, lastHeight uint32, random *rand.Rand, isUnusedWallet func(rank int) bool) {
	rank := 0
	for index := range claims {
		planned := &claims[index]
		if planned.EventCount > 0 {
			continue
		}
		for !isUnusedWallet(rank) {
			rank++
		}
		planned.WalletRank, planned.ThroughHeight = uint32(rank), lastHeight-random.Uint32N(recentBlockCount)
		if rank++; random.IntN(2) == 0 {
			planned.FromHeight = planned.ThroughHeight - random.Uint32N(planned.ThroughHeight/10+1)
		}
	}
}

// Summary describes a book.
type Summary struct {
	BlockCount      uint64 `json:"block_count"`
	ClaimCount      int    `json:"claim_count"`
	FalseClaimCount int    `json:"false_claim_count"`
	EmptyClaimCount int    `json:"empty_claim_count"`
	// MemberCount counts distinct events.
	MemberCount          int `json:"member_count"`
	WalletCount          int `json:"wallet_count"`
	MaxClaimsOfOneWallet int `json:"max_claims_of_one_wallet"`
}

// Summarize counts the claims, members and wallets of the book.
func (b *Book) Summarize() Summary {
	summary, claimCounts := Summary{BlockCount: b.Chain.BlockCount, ClaimCount: len(b.Claims)}, make(map[uint32]int, len(b.Claims))
	for index := range b.Claims {
		planned := &b.Claims[index]
		if planned.IsFalse {
			summary.FalseClaimCount++
		}
		if planned.CountMembers() == 0 {
			summary.EmptyClaimCount++
		}
		claimCounts[planned.WalletRank]++
		summary.MemberCount += int(planned.CountMembers())
		summary.MaxClaimsOfOneWallet = max(summary.MaxClaimsOfOneWallet, claimCounts[planned.WalletRank])
	}
	summary.WalletCount = len(claimCounts)
	return summary
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/encoding/verdictrank"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// maxReadRounds bounds the reads of a chain for one combined verdict.
const maxReadRounds = 3

// partResponse is one chain's answer to one combined call.
type partResponse struct {
	commitIndex uint64
	// Either verdicts or summaries is set.
	verdicts  []*bcrv1.Verdict
	summaries []*bcrv1.Summary
	// outlineIndexes, unless nil, has each wallet's index in verdicts. Otherwise that is the wallet's own index.
	outlineIndexes []uint32
	certificate    *bcrv1.Certificate
}

// partResult is the latest response of a chain. If failure is set, only its EVENTS_FOUND verdicts count.
type partResult struct {
	partResponse
	failure error
	// expiryTime is max_lag after the response arrived, or zero for a policy without a tail.
	expiryTime time.Time
}

// readPartFunc reads the chain at chainIndex under lenderPolicy.
type readPartFunc func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error)

// GetVerdict returns the combined verdict on wallet, from a linearizable read of each chain.
func (c *Combined) GetVerdict(ctx context.Context, wallet string) (*bcrv1.CombinedVerdict, error) {
	verdict, _, err := c.readWallet(ctx, wallet, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		response, err := c.readers[chainIndex].connection.client.GetVerdict(ctx, &bcrv1.GetVerdictRequest{Wallet: wallet, Policy: lenderPolicy, OmitFullGapTerms: true})
		return partResponse{commitIndex: response.GetCommitIndex(), verdicts: []*bcrv1.Verdict{response.GetVerdict()}}, err
	})
	return verdict, err
}

// GetVerdicts is GetVerdict for each of up to 10,000 wallets. It fails with LimitExceeded if a chain's response would be too large.
func (c *Combined) GetVerdicts(ctx context.Context, wallets []string) ([]*bcrv1.CombinedVerdict, error) {
	results, err := c.readParts(ctx, wallets, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		response, err := c.readers[chainIndex].connection.client.BatchGetVerdicts(ctx, &bcrv1.BatchGetVerdictsRequest{Wallets: wallets, Policy: lenderPolicy})
		return partResponse{commitIndex: response.GetCommitIndex(), verdicts: response.GetVerdicts()}, err
	}, 0)
	if err != nil {
		return nil, err
	}
	return c.combineResults(wallets, results), nil
}

// GetOutlines is GetVerdicts without any wallet, coverage and final height. It returns the distinct results, and for each of wallets
// the index of its own. Most wallets of a book share one, so a further chain adds almost no work for the caller.
func (c *Combined) GetOutlines(ctx context.Context, wallets []string) (outlines []*bcrv1.CombinedVerdict, indexes []uint32, _ error) {
	packed, err := packWallets(wallets)
	if err != nil {
		return nil, nil, err
	}
	results, err := c.readValidParts(ctx, len(wallets), func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		request := &bcrv1.BatchGetVerdictsRequest{PackedWallets: packed, Policy: lenderPolicy, Outline: true}
		response, err := c.readers[chainIndex].connection.client.BatchGetVerdicts(ctx, request)
		return partResponse{commitIndex: response.GetCommitIndex(), verdicts: response.GetOutlines(), outlineIndexes: listOutlineIndexes(response)}, err
	}, 0)
	if err != nil {
		return nil, nil, err
	}
	indexes = make([]uint32, len(wallets))
	for chainIndex := range results {
		refineClasses(indexes, results[chainIndex].outlineIndexes)
	}
	for walletIndex, index := range indexes {
		if int(index) == len(outlines) {
			outlines = append(outlines, c.combineWallet("", walletIndex, results))
		}
	}
	return outlines, indexes, nil
}

// refineClasses renumbers classes, in the order of their first wallets, so that two wallets share one only if they did before and
// have the same element of outlineIndexes. That is empty for a chain without a response.
func refineClasses(classes, outlineIndexes []uint32) {
	classesByKey, key, class := map[[2]uint32]uint32{}, [2]uint32{}, uint32(0)
	for i, outlineIndex := range outlineIndexes {
		if nextKey := [2]uint32{classes[i], outlineIndex}; i == 0 || nextKey != key {
			var isKnown bool
			if class, isKnown = classesByKey[nextKey]; !isKnown {
				class = uint32(len(classesByKey))
				classesByKey[nextKey] = class
			}
			key = nextKey
		}
		classes[i] = class
	}
}

func (c *Combined) readWallet(ctx context.Context, wallet string, read readPartFunc) (*bcrv1.CombinedVerdict, []partResult, error) {
	results, err := c.readParts(ctx, []string{wallet}, func(ctx context.Context, chainIndex int, lenderPolicy *bcrv1.Policy) (partResponse, error) {
		response, err := read(ctx, chainIndex, lenderPolicy)
		return response, cmp.Or(err, checkWalletBatch("verdicts", []string{wallet}, response.verdicts)) // The client does that only for a batch.
	}, c.partTimeout)
	if err != nil {
		return nil, nil, err
	}
	return c.combineResults([]string{wallet}, results)[0], results, nil
}

func packWallets(wallets []string) ([]byte, error) {
	packed := make([]byte, 0, len(wallets)*common.AddressLength)
	for _, text := range wallets {
		wallet, err := hexfield.ParseAddress("wallet", text)
		if err != nil {
			return nil, err
		}
		packed = append(packed, wallet[:]...)
	}
	return packed, nil
}

// readParts is readValidParts after a check of wallets.
func (c *Combined) readParts(ctx context.Context, wallets []string, read readPartFunc, timeout time.Duration) ([]partResult, error) {
	if _, err := packWallets(wallets); err != nil {
		return nil, err
	}
	return c.readValidParts(ctx, len(wallets), read, timeout)
}

// readValidParts reads all chains concurrently, and then again each whose response has become older than its max_lag meanwhile.
// timeout, unless 0, bounds each read.
func (c *Combined) readValidParts(ctx context.Context, walletCount int, read readPartFunc, timeout time.Duration) ([]partResult, error) {
	results, indexes := make([]partResult, len(c.readers)), make([]int, len(c.readers))
	for i := range indexes {
		indexes[i] = i
	}
	for round := 0; round < maxReadRounds && len(indexes) > 0; round++ {
		var reads sync.WaitGroup
		for _, index := range indexes[1:] {
			reads.Go(func() { c.readPart(ctx, index, read, timeout, &results[index]) })
		}
		c.readPart(ctx, indexes[0], read, timeout, &results[indexes[0]])
		reads.Wait()
		if err := cmp.Or(ctx.Err(), c.findRefusal(results, walletCount)); err != nil {
			return nil, err
		}
		indexes = listExpiredParts(results)
	}
	for _, index := range indexes {
		results[index].failure = fmt.Errorf("each of its %d responses became older than max_lag while the other chains were read", maxReadRounds)
	}
	return results, nil
}

// readPart updates result. After a failure, result keeps its earlier response.
func (c *Combined) readPart(ctx context.Context, chainIndex int, read readPartFunc, timeout time.Duration, result *partResult) {
	reader, readCtx := c.readers[chainIndex], ctx
	if timeout > 0 {
		var cancel context.CancelFunc
		readCtx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	if reader.connection != nil {
		if result.failure = reader.connection.checkOutage(readCtx); result.failure != nil {
			return
		}
	}
	var response partResponse
	lenderPolicy, err := reader.getPolicy(readCtx)
	if err == nil {
		response, err = read(readCtx, chainIndex, lenderPolicy)
	}
	if err == nil {
		err = cmp.Or(checkChainID(reader, response.verdicts), checkChainID(reader, response.summaries))
	}
	if result.failure = err; err == nil {
		result.partResponse = response
		if maxLag, hasTail := getMaxLag(lenderPolicy); hasTail {
			result.expiryTime = time.Now().Add(maxLag)
		}
	} else if reader.connection != nil && ctx.Err() == nil {
		reader.connection.recordFailure(err)
	}
}

// checkChainID does not rely on the header that names the registry, which a proxy can drop.
func checkChainID[Answer interface{ GetChainId() uint64 }](reader *chainReader, answers []Answer) error {
	for _, answer := range answers {
		if answer.GetChainId() != reader.getChainID() {
			return apierror.New(apierror.WrongRegistry, "its response is about chain %d, expected %d", answer.GetChainId(), reader.getChainID())
		}
	}
	return nil
}

func getMaxLag(lenderPolicy *bcrv1.Policy) (maxLag time.Duration, hasTail bool) {
	_, isAboutPast := lenderPolicy.GetTarget().(*bcrv1.Policy_ThroughHeight)
	const maxMilliseconds = 1 << 40 // It keeps the conversion from overflowing.
	maxLag = time.Duration(min(lenderPolicy.GetMaxLagMs(), maxMilliseconds)) * time.Millisecond
	return cmp.Or(maxLag, policy.DefaultMaxLag), !isAboutPast && !lenderPolicy.GetMaxLagOff()
}

func isEventFound(verdict *bcrv1.Verdict) bool {
	return verdict.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_EVENTS_FOUND
}

// listExpiredParts returns the indexes of the responses that are older than their max_lag. A proven event does not expire.
func listExpiredParts(results []partResult) (indexes []int) {
	now := time.Now()
	for index := range results {
		result := &results[index]
		if result.failure == nil && !result.expiryTime.IsZero() && now.After(result.expiryTime) &&
			(result.summaries != nil || slices.ContainsFunc(result.verdicts, func(verdict *bcrv1.Verdict) bool { return !isEventFound(verdict) })) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// findRefusal returns an error if every chain has refused the request, or if one needs a smaller batch.
func (c *Combined) findRefusal(results []partResult, walletCount int) error {
	isRefusedByAll := true
	for index := range results {
		result := &results[index]
		if apierror.ReasonOf(result.failure) == apierror.LimitExceeded && walletCount > 1 {
			return fmt.Errorf("chain %s: %w", c.readers[index].name, result.failure)
		}
		isRefusedByAll = isRefusedByAll && result.failure != nil && result.verdicts == nil && !apierror.IsRetryable(result.failure)
	}
	if isRefusedByAll {
		return fmt.Errorf("chain %s: %w", c.readers[0].name, results[0].failure)
	}
	return nil
}

// getVerdict returns nil for a part that is CHAIN_UNAVAILABLE.
func (r *partResult) getVerdict(walletIndex int) *bcrv1.Verdict {
	index := walletIndex
	if r.outlineIndexes != nil {
		index = int(r.outlineIndexes[walletIndex])
	}
	if r.failure == nil || r.verdicts != nil && isEventFound(r.verdicts[index]) {
		return r.verdicts[index]
	}
	return nil
}

func (c *Combined) combineResults(wallets []string, results []partResult) []*bcrv1.CombinedVerdict {
	verdicts := make([]*bcrv1.CombinedVerdict, len(wallets))
	for i, wallet := range wallets {
		verdicts[i] = c.combineWallet(strings.ToLower(wallet), i, results)
	}
	return verdicts
}

func (c *Combined) combineWallet(wallet string, walletIndex int, results []partResult) *bcrv1.CombinedVerdict {
	parts := make([]*bcrv1.VerdictPart, len(results))
	for i, reader := range c.readers {
		parts[i] = &bcrv1.VerdictPart{Chain: reader.name, RegistryId: reader.registryIDText, CommitIndex: results[i].commitIndex, Verdict: results[i].getVerdict(walletIndex)}
		if parts[i].GetVerdict() == nil {
			parts[i].CommitIndex, parts[i].Verdict = 0, &bcrv1.Verdict{
				Wallet: wallet, ChainId: reader.getChainID(), Remedy: reader.describeFailure(results[i].failure),
				Kind: bcrv1.VerdictKind_VERDICT_KIND_UNKNOWN, Reason: bcrv1.VerdictReason_VERDICT_REASON_CHAIN_UNAVAILABLE,
			}
		}
	}
	return verdictrank.CombineParts(wallet, parts)
}

// describeFailure returns the remedy of a CHAIN_UNAVAILABLE part.
func (r *chainReader) describeFailure(failure error) string {
	return fmt.Sprintf("the registry of the chain %s gave no verdict: %.400v", r.name, failure)
}

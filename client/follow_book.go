package client

import (
	"context"
	"slices"
	"sync"
	"time"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// cleanCursor is the cursor of every clean verdict.
const cleanCursor = 1

// FollowBook is FollowVerdicts, but reports an outage once, and its end once, instead of for each wallet. An outage is the
// time in which the registry cannot keep clean verdicts current, for example because the watchers have stopped.
//
// Both reports are a change without wallets. The first is pending or unknown, and applies to every wallet whose last change
// was clean. The second is clean, and makes those wallets' changes valid again. All other changes, such as a proven event,
// arrive as usual meanwhile. To resume, set isInOutage if the last report that you processed was the start of an outage.
func (c *Client) FollowBook(ctx context.Context, request *bcrv1.StreamVerdictsRequest, isInOutage bool, handle func(*bcrv1.StreamVerdictsResponse) error) error {
	startTime := time.Now()
	shards, err := splitVerdictRequest(request)
	if err != nil {
		return err
	}
	return c.followShards(ctx, request, startTime, shards, filterOutages(len(shards), isInOutage, handle))
}

// filterOutages returns a function that gives each of shardCount shards its outageFilter.
func filterOutages(shardCount int, isInOutage bool, handle verdictHandler) func(*bcrv1.StreamVerdictsRequest) verdictHandler {
	outage := &bookOutage{handle: handle}
	if isInOutage {
		outage.streamCount = shardCount
	}
	return func(shard *bcrv1.StreamVerdictsRequest) verdictHandler {
		filter := &outageFilter{outage: outage, wallets: shard.GetWallets(), states: make([]walletState, len(shard.GetWallets())), isAffected: isInOutage}
		for i, cursor := range shard.GetCursors() {
			if cursor == cleanCursor {
				filter.states[i] = walletClean
			}
		}
		return filter.handleResponse
	}
}

// bookOutage is the outage of any of a follower's streams.
type bookOutage struct {
	handle verdictHandler
	// mutex guards streamCount, the number of affected streams, and orders the reports.
	mutex       sync.Mutex
	streamCount int
}

// addStreams adds 1 or -1 to the affected streams, and passes on report if that starts or ends the outage.
func (o *bookOutage) addStreams(delta int, report *bcrv1.StreamVerdictsResponse) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.streamCount += delta; o.streamCount == max(0, delta) {
		return o.handle(report)
	}
	return nil
}

// walletState is what the subscriber knows about a wallet.
type walletState uint8

const (
	walletNotClean walletState = iota
	walletClean
	// walletInOutage is a wallet that the subscriber has as clean, but that is not clean now.
	walletInOutage
)

// outageFilter withholds the changes of one stream that an outage explains. That stream's goroutine owns it.
type outageFilter struct {
	outage *bookOutage
	// wallets ascends, and states has one element for each.
	wallets    []string
	states     []walletState
	isAffected bool
}

// isOutage reports whether change is about the head or the series, which all wallets share.
func isOutage(change *bcrv1.VerdictChange) bool {
	switch change.GetReason() {
	case bcrv1.VerdictReason_VERDICT_REASON_UNSPECIFIED, bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN,
		bcrv1.VerdictReason_VERDICT_REASON_HISTORY_UNCLAIMED, bcrv1.VerdictReason_VERDICT_REASON_HISTORY_OPEN:
		return false
	default:
		return !change.GetNeedsWalletClaim()
	}
}

// handleResponse reports the end of an outage after the changes of the wallets that did not become clean again.
func (f *outageFilter) handleResponse(response *bcrv1.StreamVerdictsResponse) error {
	change := &bcrv1.VerdictChange{Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN}
	response.Changes = slices.DeleteFunc(response.Changes, func(received *bcrv1.VerdictChange) bool {
		walletCount := len(received.GetWallets())
		received.Wallets = slices.DeleteFunc(received.Wallets, func(wallet string) bool { return f.recordChange(wallet, received) })
		if isOutage(received) && len(received.GetWallets()) < walletCount {
			change = &bcrv1.VerdictChange{Kind: received.GetKind(), Reason: received.GetReason(), Remedy: received.GetRemedy(), Chain: received.GetChain()}
		}
		return len(received.GetWallets()) == 0
	})
	report := &bcrv1.StreamVerdictsResponse{
		CommitIndex: response.GetCommitIndex(), RegistryEpoch: response.GetRegistryEpoch(), PendingCount: response.GetPendingCount(),
		CleanVerdictsCurrent: response.GetCleanVerdictsCurrent(), Changes: []*bcrv1.VerdictChange{change},
	}
	if err := f.outage.handle(response); err != nil {
		return err
	}
	switch {
	case !f.isAffected && isOutage(change):
		f.isAffected = true
		return f.outage.addStreams(1, report)
	case f.isAffected && confirmsCleanVerdicts(response) && !slices.Contains(f.states, walletInOutage):
		f.isAffected, report.Changes[0] = false, &bcrv1.VerdictChange{Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN}
		return f.outage.addStreams(-1, report)
	default:
		return nil
	}
}

// recordChange updates the state of wallet, and reports whether the subscriber does without change.
func (f *outageFilter) recordChange(wallet string, change *bcrv1.VerdictChange) (isWithheld bool) {
	index, isFollowed := slices.BinarySearch(f.wallets, wallet)
	if !isFollowed {
		return false
	}
	wasClean := f.states[index] != walletNotClean
	switch {
	case change.GetKind() == bcrv1.VerdictKind_VERDICT_KIND_CLEAN:
		f.states[index] = walletClean
	case wasClean && isOutage(change):
		f.states[index] = walletInOutage
	default:
		f.states[index] = walletNotClean
	}
	return wasClean && f.states[index] != walletNotClean
}

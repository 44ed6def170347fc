package verdict

import (
	"context"
	"math"
	"slices"
	"sort"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// MonitorBytesPerWallet is the memory that a Monitor retains, with its stack of pending wallets.
	MonitorBytesPerWallet = int(unsafe.Sizeof(monitoredWallet{})) + 16
	// walletsPerUpdate bounds the time for which Monitor.Update holds a worker, and the events in its changes.
	walletsPerUpdate = 512
)

type monitoredWallet struct {
	address   common.Address
	isPending bool
	// cursor identifies the verdict that the subscriber has.
	cursor uint64
	// group is nil, and triggers unused, while the wallet is pending or has a proven event.
	group *walletGroup
	triggers
}

// walletGroup stands for the wallets of one signature, of which one evaluation serves all.
type walletGroup struct {
	signature
	cursor uint64
	// memberIndex is a wallet that is or was in the group.
	memberIndex int
}

// Monitor finds the changes of the verdicts on a set of wallets under one policy. An update evaluates one wallet of each
// signature, and those whose claims or events changed or whose triggers fired. One goroutine owns it.
// See journal/verdict-monitoring.md.
type Monitor struct {
	evaluator *Evaluator
	// wallets ascends by address.
	wallets []monitoredWallet
	groups  []*walletGroup
	// pendingIndexes is a stack, so that a new event does not wait for the evaluation of a whole book. It can repeat a wallet.
	pendingIndexes []int32
	pendingCount   int
	walletCursor   registry.WalletCursor
	inputs         sharedInputs
	// emptyRanges contain no trigger, so inputs advance through them without a scan of the wallets.
	emptyRanges [axisCount][]heightRange
	changes     []*bcrv1.VerdictChange
}

// NewMonitor returns a Monitor in which every wallet is pending. cursors is empty, or has one element for each wallet.
func (e *Evaluator) NewMonitor(wallets []common.Address, cursors []uint64) (*Monitor, error) {
	if len(wallets) == 0 || len(cursors) != 0 && len(cursors) != len(wallets) {
		return nil, apierror.New(apierror.InvalidArgument,
			"the request has %d wallets and %d cursors, but needs at least one wallet, and no cursors or one for each", len(wallets), len(cursors))
	}
	m := &Monitor{evaluator: e, wallets: make([]monitoredWallet, len(wallets))}
	for i, wallet := range wallets {
		if m.wallets[i].address = wallet; len(cursors) > 0 {
			m.wallets[i].cursor = cursors[i]
		}
	}
	sort.Slice(m.wallets, func(i, j int) bool { return m.wallets[i].address.Cmp(m.wallets[j].address) < 0 })
	for i := range m.wallets[1:] {
		if wallet := m.wallets[i].address; wallet == m.wallets[i+1].address {
			return nil, apierror.New(apierror.InvalidArgument, "wallets repeats %s", hexfield.FormatAddress(wallet))
		}
	}
	return m, nil
}

// Update advances m to view, which must not precede that of an earlier call, and evaluates some of the pending wallets.
// Only the timestamps of required may differ between calls. After an error, the next call returns the changes.
func (m *Monitor) Update(ctx context.Context, view *registry.View, required *Policy, now time.Time) (*bcrv1.StreamVerdictsResponse, error) {
	run, err := m.evaluator.beginEvaluation(ctx, view, required)
	if err != nil {
		return nil, err
	}
	defer run.reader.Close()
	run.prepareVerdicts(now)
	if err := m.invalidateChangedWallets(run); err != nil {
		return nil, err
	}
	if err := m.updateGroups(ctx, run); err != nil {
		return nil, err
	}
	for finalCount := max(m.pendingCount-walletsPerUpdate, 0); m.pendingCount > finalCount; m.pendingIndexes = m.pendingIndexes[:len(m.pendingIndexes)-1] {
		if index := int(m.pendingIndexes[len(m.pendingIndexes)-1]); m.wallets[index].isPending {
			if err := m.updateWallet(ctx, run, index); err != nil {
				return nil, err
			}
		}
	}
	if m.pendingCount == 0 {
		m.pendingIndexes = nil
	}
	response := &bcrv1.StreamVerdictsResponse{CommitIndex: uint64(view.CommitIndex()), RegistryEpoch: view.Epoch(), PendingCount: uint32(m.pendingCount)}
	response.Changes, m.changes = m.changes, nil
	return response, nil
}

func (m *Monitor) invalidateChangedWallets(run *evaluation) error {
	inputs, err := run.loadSharedInputs(&m.inputs)
	if err != nil {
		return err
	}
	cursor, changes, isContinuous := run.view.ListWalletChanges(m.walletCursor)
	if isContinuous {
		inputs.visitPassedRanges(&m.inputs, m.invalidateRange)
	} else {
		for index := len(m.wallets) - 1; index >= 0; index-- {
			if !m.wallets[index].isPending {
				m.invalidateWallet(index)
			}
		}
	}
	for _, change := range changes {
		if change.Wallet.Cmp(m.wallets[0].address) < 0 || change.Wallet.Cmp(m.wallets[len(m.wallets)-1].address) > 0 {
			continue // The streams of a large book have disjoint ranges of addresses.
		}
		if index, isMonitored := sort.Find(len(m.wallets), func(i int) int { return change.Wallet.Cmp(m.wallets[i].address) }); isMonitored {
			m.invalidateWallet(index)
		}
	}
	m.inputs, m.walletCursor = inputs, cursor
	return nil
}

// invalidateWallet makes a wallet pending, and puts it on top of the stack unless that is full of repetitions.
func (m *Monitor) invalidateWallet(index int) {
	wallet := &m.wallets[index]
	if !wallet.isPending {
		wallet.isPending, wallet.group = true, nil
		m.pendingCount++
	} else if len(m.pendingIndexes) >= 2*len(m.wallets) {
		return
	}
	m.pendingIndexes = append(m.pendingIndexes, int32(index))
}

// invalidateRange invalidates the wallets with a trigger in passed.
func (m *Monitor) invalidateRange(selected axis, passed heightRange) {
	if slices.ContainsFunc(m.emptyRanges[selected], func(empty heightRange) bool { return empty.from <= passed.from && passed.through <= empty.through }) {
		return
	}
	empty := heightRange{0, math.MaxUint64}
	for index := len(m.wallets) - 1; index >= 0; index-- {
		wallet := &m.wallets[index]
		for _, trigger := range wallet.getValues(selected) {
			switch {
			case wallet.group == nil:
			case trigger < passed.from:
				empty.from = max(empty.from, trigger+1)
			case trigger > passed.through:
				empty.through = min(empty.through, trigger-1)
			default:
				m.invalidateWallet(index)
			}
		}
	}
	m.emptyRanges[selected] = append(m.emptyRanges[selected], empty)
}

// updateGroups evaluates a member of each group, drops the empty groups, and merges those whose signatures have converged.
func (m *Monitor) updateGroups(ctx context.Context, run *evaluation) error {
	var updated []*walletGroup
	for _, group := range m.groups {
		if m.wallets[group.memberIndex].group != group {
			m.visitMembers(group, func(index int) { group.memberIndex = index })
		}
		member := m.wallets[group.memberIndex] // A copy, whose triggers are discarded.
		if member.group != group {
			continue
		}
		change, key, err := m.evaluateWallet(ctx, run, &member)
		if err != nil {
			return err
		}
		group.signature = key
		target := findGroup(updated, key)
		if target == nil {
			target, updated = group, append(updated, group)
		}
		if target != group || group.cursor != change.GetCursor() {
			group.cursor = change.GetCursor()
			m.visitMembers(group, func(index int) {
				m.wallets[index].group = target
				m.recordVerdict(&m.wallets[index], change)
			})
		}
	}
	m.groups = updated
	return nil
}

func (m *Monitor) visitMembers(group *walletGroup, visit func(index int)) {
	for index := range m.wallets {
		if m.wallets[index].group == group {
			visit(index)
		}
	}
}

func findGroup(groups []*walletGroup, key signature) *walletGroup {
	if index := slices.IndexFunc(groups, func(group *walletGroup) bool { return group.signature == key }); index >= 0 {
		return groups[index]
	}
	return nil
}

// updateWallet evaluates a pending wallet.
func (m *Monitor) updateWallet(ctx context.Context, run *evaluation, index int) error {
	wallet := &m.wallets[index]
	change, key, err := m.evaluateWallet(ctx, run, wallet)
	if err != nil {
		return err
	}
	if change.GetEvent() == nil {
		if wallet.group = findGroup(m.groups, key); wallet.group == nil {
			wallet.group = &walletGroup{signature: key, cursor: change.GetCursor(), memberIndex: index}
			m.groups = append(m.groups, wallet.group)
		}
		clear(m.emptyRanges[:])
	}
	wallet.isPending = false
	m.pendingCount--
	m.recordVerdict(wallet, change)
	return nil
}

// evaluateWallet returns the verdict on wallet as a change without wallets. Unless it has an event, it also returns the
// signature and sets the triggers.
func (m *Monitor) evaluateWallet(ctx context.Context, run *evaluation, wallet *monitoredWallet) (_ *bcrv1.VerdictChange, key signature, _ error) {
	run.reader.SelectWallet(wallet.address)
	proven, err := run.findEvent(ctx, wallet.address)
	if err != nil {
		return nil, key, err
	}
	if proven != nil {
		change := newChange(bcrv1.VerdictReason_VERDICT_REASON_EVENT_PROVEN)
		// The cursor fits a signed 64-bit column, and differs from that of every other reason.
		change.Cursor = xxhash.Sum64(proven.Event.AppendPacked(nil))>>1 | 1<<62
		change.Event, change.EventClaimId = proven.Event.ToProto(), proven.ClaimID.Hex()
		return change, key, nil
	}
	covered, err := run.loadCoverage(wallet.address, registry.StageOpen)
	if err != nil {
		return nil, key, err
	}
	assessed, err := run.assessCoverage(&covered)
	if err == nil {
		key, wallet.triggers = run.findDependencies(wallet.address, &covered, assessed.final, assessed.swept, &m.inputs)
	}
	return newChange(assessed.reason), key, err
}

func newChange(reason bcrv1.VerdictReason) *bcrv1.VerdictChange {
	return &bcrv1.VerdictChange{Cursor: uint64(reason) + 1, Kind: explanations[reason].kind, Reason: reason, Remedy: explanations[reason].remedy}
}

// recordVerdict adds wallet to the changes, unless the subscriber has the verdict of change.
func (m *Monitor) recordVerdict(wallet *monitoredWallet, change *bcrv1.VerdictChange) {
	if wallet.cursor == change.GetCursor() {
		return
	}
	if count := len(m.changes); count == 0 || m.changes[count-1].GetCursor() != change.GetCursor() || change.GetEvent() != nil {
		m.changes = append(m.changes, change)
	}
	last := m.changes[len(m.changes)-1]
	wallet.cursor, last.Wallets = change.GetCursor(), append(last.Wallets, hexfield.FormatAddress(wallet.address))
}

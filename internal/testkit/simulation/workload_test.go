package simulation

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/ledger"
)

const (
	totalSupply = 1_000_000
	// maxResponseTime is the request timeout of the core, plus a few timer intervals.
	maxResponseTime = 5*time.Second + 100*time.Millisecond
)

var borrower = common.Address{0xb0}

// testLedger is a chain with one event of the borrower, so that every empty claim can be refuted.
type testLedger struct {
	genesis    *genesis.Genesis
	checkpoint ledger.SignedCheckpoint
	scope      claim.Scope
	omission   *ledger.EventProof
}

var getLedger = sync.OnceValue(func() testLedger {
	term := claim.Term{Contract: common.Address{1}, Topic0: common.Hash{2}, Slot: claim.Topic1}
	filter, err := claim.NewFilter([]claim.Term{term})
	if err != nil {
		panic(err)
	}
	chain := ledgertest.NewChain(0)
	block := chain.AddBlock(ledgertest.NewEvent(term, borrower))
	return testLedger{
		genesis: &genesis.Genesis{
			RegistryID: common.Hash{3},
			Source:     chain.Source,
			Attestors:  chain.Attestors,
			Balances:   map[common.Address]uint64{borrower: totalSupply},
			Limits:     claim.Limits{MinBond: 2, MinWindowMs: 1, MaxWindowMs: 10_000},
		},
		checkpoint: chain.SignCheckpoint(0),
		scope:      claim.Scope{SourceID: chain.Source.ID, Subject: &borrower, Filter: filter},
		omission:   chain.ProveEvent(block.Events[0].Position, 0),
	}
})

// workload creates registry commands, all of them distinct.
type workload struct {
	commandCount uint64
	lastClaimID  common.Hash
}

func (w *workload) createAuthorization() claim.Authorization {
	w.commandCount++
	return claim.Authorization{
		Account:       borrower,
		RegistryID:    getLedger().genesis.RegistryID,
		RegistryEpoch: 1,
		Salt:          common.BytesToHash(binary.BigEndian.AppendUint64(nil, w.commandCount)),
		ExpiryClockMs: math.MaxUint32,
	}
}

// createTransfer returns a command without a signature, which apply does not verify. The tests' limits count on its size.
func (w *workload) createTransfer() []byte {
	transfer := &claim.Transfer{Authorization: w.createAuthorization(), Recipient: common.Address{0xaa}, Amount: 1}
	command, _ := proto.Marshal(&registrypb.Command{Kind: &registrypb.Command_Transfer{Transfer: transfer.ToProto()}}) // Its strings are hexadecimal.
	return command
}

func (w *workload) createSeal() []byte {
	statement := &claim.Claim{Authorization: w.createAuthorization(), Scope: getLedger().scope, Bond: 11, WindowMs: 500}
	w.lastClaimID = statement.ID()
	return registry.EncodeSealBatch(nil, []*registry.Seal{{ID: w.lastClaimID, Claim: statement, Checkpoint: getLedger().checkpoint.Checkpoint}})
}

func (w *workload) createRefutation() []byte {
	payee := common.BytesToAddress(w.createAuthorization().Salt.Bytes())
	return registry.EncodeRefutation(w.lastClaimID, payee, getLedger().omission)
}

// request is a proposal or a read.
type request struct {
	isAnswered bool
	result     any
	err        error
}

// startRequest passes a request to the running replica on target, and checks that it is answered once and in time.
func (c *cluster) startRequest(target *host, start func(replica *core.Core, answer func(any, error))) *request {
	started, running := &request{}, target.process
	running.postEvent(func() {
		start(running.core, func(result any, err error) {
			if started.isAnswered {
				c.failTest("explicit outcomes: a request was answered twice")
			}
			*started = request{isAnswered: true, result: result, err: err}
		})
		c.scheduleEvent(maxResponseTime, func() {
			if !started.isAnswered && running.isRunning() && c.now > target.pausedUntil+electionTimeout {
				c.failTest("explicit outcomes: replica %d dropped a request", target.id)
			}
		})
	})
	return started
}

func (c *cluster) proposeCommand(target *host, priority core.Priority, command []byte) *request {
	return c.startRequest(target, func(replica *core.Core, answer func(any, error)) {
		replica.ProposeCommand(priority, command, func(result any, err error) {
			c.checkOutcome(command, result, err)
			answer(result, err)
		})
	})
}

func (c *cluster) proposeTransfer(target *host) *request {
	return c.proposeCommand(target, core.PriorityNormal, c.workload.createTransfer())
}

func (c *cluster) requestRead(target *host) *request {
	requiredIndex := c.getLastAppliedIndex()
	started := func() int {
		requiredIndex = c.getLastAppliedIndex()
		return c.readerCount
	}
	return c.startRequest(target, func(replica *core.Core, answer func(any, error)) {
		replica.Read(started, func(appliedIndex uint64, err error) {
			if visibleIndex := min(statemachine.CommitIndex(appliedIndex), target.process.store.GetApplied().Index); err == nil && visibleIndex < statemachine.CommitIndex(requiredIndex) {
				c.failTest("linearizability: replica %d read index %d after index %d was applied", target.id, visibleIndex, requiredIndex)
			}
			answer(appliedIndex, err)
		})
	})
}

func (c *cluster) changeMembership(target *host, change core.MembershipChange) *request {
	change.ExpectedIndex = target.getStatus().Membership.Index
	c.logger.Info("proposing a membership change", "replica", target.id, "change", change)
	return c.startRequest(target, func(replica *core.Core, answer func(any, error)) {
		replica.ChangeMembership(change, func(err error) { answer(nil, err) })
	})
}

func (c *cluster) waitForAnswer(awaited *request) error {
	c.t.Helper()
	c.waitUntil("the request is answered", func() bool { return awaited.isAnswered })
	return awaited.err
}

// requireWrite commits one command through target and returns its index.
func (c *cluster) requireWrite(target *host) uint64 {
	c.t.Helper()
	written := c.proposeTransfer(target)
	require.NoError(c.t, c.waitForAnswer(written))
	result := written.result.(registry.Result)
	require.Nil(c.t, result.Err)
	return uint64(result.CommitIndex)
}

// startRandomLoad sends requests to random replicas until the given time.
func (c *cluster) startRandomLoad(until time.Duration) {
	if leader := c.findLeader(); leader != nil {
		c.proposeCommand(leader, core.PriorityNormal, registry.EncodeCheckpoint(getLedger().checkpoint, nil))
	}
	getDelay := func() time.Duration {
		return c.drawDuration(drawElement(&c.scheduler, time.Millisecond, 200*time.Millisecond))
	}
	c.repeatEvent(getDelay, func() bool {
		if target := drawElement(&c.scheduler, c.hosts...); target.process != nil {
			c.sendRandomRequest(target)
		}
		return c.now < until
	})
}

func (c *cluster) sendRandomRequest(target *host) {
	switch c.random.IntN(8) {
	case 0, 1:
		c.proposeCommand(target, core.PriorityNormal, c.workload.createSeal())
	case 2:
		c.proposeCommand(target, core.PriorityRefutation, c.workload.createRefutation())
	case 3:
		c.proposeTransfer(target)
	default:
		c.requestRead(target)
	}
}

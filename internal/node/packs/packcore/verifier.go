package packcore

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/base/progress"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/node/packs/packstore"
	"github.com/wuyan-lending/bcr/internal/registry"
)

const (
	// packsPerRead keeps a job far below Config.Timeout, also on a slow disk.
	packsPerRead = 16
	// maxPackChecks bounds the reads of whole packs that failed reads of bodies cause.
	maxPackChecks = 16
)

// verifier reads stored packs. The store suspects a copy that fails, which is how the copier learns of it.
type verifier struct {
	core *Core
	// readNumber is the last pack that was read for verifyIndex.
	verifyIndex statemachine.CommitIndex
	readNumber  registry.PackNumber
	isReading   bool
	completions []*pendingCompletion
	// reportProgress is that of verifyIndex.
	reportProgress progress.Func
	// checkedNames has the packs that checkPack is reading.
	checkedNames []common.Hash
}

func (v *verifier) addCompletion(pending *pendingCompletion) {
	if pending.VerifyIndex > v.verifyIndex {
		v.verifyIndex, v.readNumber = pending.VerifyIndex, 0
		v.reportProgress = progress.NewLoggerTo(v.core.config.Logger, "verifying the packs for a removal")
	}
	v.completions = append(v.completions, pending)
	v.continueReading()
}

func (v *verifier) failCompletions(err error) {
	failed := v.completions
	v.completions = nil
	finishCompletions(failed, err)
}

// continueReading passes each completion to the copier once its packs are read.
func (v *verifier) continueReading() {
	v.completions = slices.DeleteFunc(v.completions, func(pending *pendingCompletion) bool {
		isRead := pending.packCount <= v.readNumber
		if isRead {
			v.core.copier.addCompletion(pending)
		}
		return isRead
	})
	if v.isReading || len(v.completions) == 0 {
		return
	}
	v.isReading = true
	verifyIndex := v.verifyIndex
	v.reportProgress.Report("packs", uint64(v.readNumber), uint64(v.completions[0].packCount))
	v.core.readPacks(v.readNumber, func(lastNumber registry.PackNumber, _ int, err error) {
		if v.isReading = false; err != nil {
			v.failCompletions(v.core.describeLag(err))
		} else if verifyIndex == v.verifyIndex {
			v.readNumber = lastNumber
		}
		v.continueReading()
	})
}

// readPacks reads the local copies of some packs that follow after. It fails if the state has none.
func (c *Core) readPacks(after registry.PackNumber, done func(lastNumber registry.PackNumber, byteCount int, err error)) {
	lastNumber, byteCount := after, 0
	c.jobs.startJob(func() error {
		packs, err := c.listPacks(after, packsPerRead)
		for _, pack := range packs {
			if lastNumber = pack.Number; !pack.IsArchived {
				content, _ := c.config.Store.Read(pack.Name, packstore.Range{})
				byteCount += len(content)
			}
		}
		return err
	}, func(err error) { done(lastNumber, byteCount, err) })
}

// checkPack reads a pack in which the read of a body has failed.
func (v *verifier) checkPack(pack registry.Pack) {
	if len(v.checkedNames) >= maxPackChecks || slices.Contains(v.checkedNames, pack.Name) {
		return
	}
	v.checkedNames = append(v.checkedNames, pack.Name)
	v.core.jobs.startJob(func() error {
		_, err := v.core.config.Store.Read(pack.Name, packstore.Range{})
		return err
	}, func(error) {
		v.checkedNames = slices.DeleteFunc(v.checkedNames, func(name common.Hash) bool { return name == pack.Name })
	})
}

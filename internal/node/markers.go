package node

import (
	"context"
	"fmt"
	"time"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
)

const memberPollInterval = 250 * time.Millisecond

// loadMarkers reads the markers of the replica directory, and records the operator token of the genesis file.
func (n *node) loadMarkers() (err error) {
	markers, tokenHash := n.identity.Markers, n.identity.Genesis.OperatorTokenHash
	if n.knownMemberIDs, err = markers.ListMembers(); err == nil {
		n.tokenStates, err = markers.LoadTokenStates(tokenHash)
	}
	if err != nil {
		return fmt.Errorf("read the markers: %w", err)
	}
	if n.tokenStates[tokenHash] != provision.TokenUsable {
		n.config.Logger.Error("the genesis file has a retired operator token, so the replica refuses the operator's commands; " +
			"install the current file, or run bcr rotate token")
	} else if err := markers.RecordToken(tokenHash); err != nil {
		n.config.Logger.Error("cannot record the operator token; make the replica directory writable", "error", err)
	}
	return nil
}

// recordMembers gives each member a marker until ctx ends, and once more then.
func (n *node) recordMembers(ctx context.Context) {
	recordedIndex, isRecorded, hasFailed := uint64(0), false, false
	for isRunning := true; isRunning; {
		isRunning = wait.Sleep(ctx, memberPollInterval) == nil
		status := n.replica.GetStatus()
		if !status.Recovered || isRecorded && status.Membership.Index == recordedIndex {
			continue
		}
		var ids []uint64
		for _, member := range status.Membership.Members {
			ids = append(ids, member.ID)
		}
		err := n.identity.Markers.RecordMembers(ids...)
		if err != nil && !hasFailed {
			n.config.Logger.Error("cannot record the members; make the replica directory writable", "error", err)
		}
		recordedIndex, isRecorded, hasFailed = status.Membership.Index, err == nil, err != nil
	}
}

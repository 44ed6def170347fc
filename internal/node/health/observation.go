package health

import (
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/node/confirm"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// observation is what a replica knew at one time. It is immutable.
type observation struct {
	time time.Time
	// voters has the outcome of the latest call to each voter.
	voters []*bcrv1.LinkMember

	// registry is nil, and the remaining fields are zero, if the replica could not read its state.
	registry     *bcrv1.GetRegistryResponse
	series       []*bcrv1.Series
	defaultTerms []claim.Term
	// isSourceTooLate reports that a contract of defaultTerms may precede the source's first height.
	isSourceTooLate bool
	// lastSealIndex is the commit index of the last claim, and oldestOpenIndex that of the oldest open one. Both are 0 if
	// no claim is open.
	lastSealIndex, oldestOpenIndex uint64
	hasCurrentCheckpoint           bool
	// headTimestamp is that of the latest attested block whose header the replica has, or 0.
	headTimestamp uint64
	confirmations confirm.Status
	sources       []sourceState
	reports       map[reporter]report
	hasArchive    bool
	archiveLag    time.Duration
}

// sourceState is a source's latest answer to GetSource.
type sourceState struct {
	name       string
	answeredAt time.Time
	// nextHeight follows its checkpoint, and is 0 without one.
	nextHeight  uint64
	stallReason string
	// hasFailedCall reports that a later call got no answer.
	hasFailedCall bool
	// requestedAt is the start of the call that the answer ended, and failedAt the end of the latest call without an answer.
	requestedAt, failedAt time.Time
}

type reporter struct {
	role    bcrv1.DaemonRole
	account common.Address
}

// report is a daemon's latest heartbeat.
type report struct {
	receivedAt            time.Time
	problem, indexProblem string
	// problemSince is when the first of the consecutive heartbeats with either problem was received.
	problemSince time.Time
}

func (r report) hasProblem() bool { return r.problem != "" || r.indexProblem != "" }

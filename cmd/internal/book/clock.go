package book

import (
	"time"

	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// AdvanceLenderClock returns a result of policy.Policy.ToProtoAtTime for the current time, and any other requirement unchanged.
func AdvanceLenderClock(requirement *bcrv1.Policy) *bcrv1.Policy {
	advanced := proto.CloneOf(requirement)
	if target, hasClock := advanced.GetTarget().(*bcrv1.Policy_ThroughTimestamp); hasClock && advanced.GetMaxAgeMs() != 0 {
		nowMs := uint64(time.Now().UnixMilli())
		advanced.NowTimestamp, target.ThroughTimestamp = nowMs/1000, (nowMs-min(advanced.GetMaxAgeMs(), nowMs))/1000
	}
	return advanced
}

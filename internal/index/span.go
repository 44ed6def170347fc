package index

import (
	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/index/search"
	"github.com/wuyan-lending/bcr/internal/index/segment"
)

// segmentSpan is adjacent segments of one source and shard. An index without gaps is one span, so the coverage of a
// scope is checked once, not once for each segment.
type segmentSpan struct {
	HeightRange
	first *segment.Segment
}

func joinSegments(segments []*search.Target) (spans []segmentSpan) {
	for i, next := range segments {
		if i > 0 && segments[i-1].Summary.Through+1 == next.Summary.From &&
			segments[i-1].CheckIdentity(next.Summary.SourceID, next.Summary.Shard) == nil {
			spans[len(spans)-1].Through = next.Summary.Through
		} else {
			spans = append(spans, segmentSpan{next.Summary.HeightRange, next.Segment})
		}
	}
	return spans
}

// checkScope returns an error if scope belongs to another source or shard.
func (s *segmentSpan) checkScope(scope *claim.Scope) error {
	shard := s.first.Summary.Shard
	if !shard.Contains(scope.Subject) {
		return apierror.New(apierror.FailedPrecondition, "the scope belongs to shard %s, but this index is shard %s",
			Shard{Index: segment.SelectShard(scope.Subject, shard.Count), Count: shard.Count}, shard)
	}
	if scope.SourceID == s.first.Summary.SourceID {
		return nil
	}
	return s.first.CheckIdentity(scope.SourceID, shard)
}

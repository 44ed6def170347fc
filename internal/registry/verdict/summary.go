package verdict

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// maxPartialTerms, divided by the term count of a policy, is the number of partial claims on a wallet that count: those
// that cover only some of the terms. Each can be in the envelopes of every term. The oldest count, so that a new claim
// never displaces one.
const maxPartialTerms = 1 << 18

// summary is the coverage of the claims on one wallet, for the filter and window of one policy. It is immutable.
type summary struct {
	coverage
	// partialSpans ascends by Sequence.
	partialSpans []*span
	byteCount    int
}

var emptySummary = &summary{coverage: coverage{full: []*layerSet{emptyLayerSet}}}

// estimateBytes returns the approximate size of the memory that s refers to.
func (s *summary) estimateBytes() int {
	const spanBytes, segmentBytes = int(unsafe.Sizeof(span{})), int(unsafe.Sizeof(segment{}))
	byteCount, maxSegmentCount := len(s.partialSpans)*(spanBytes+int(unsafe.Sizeof(overlap{}))), 0
	addLayers := func(layers *layerSet) {
		byteCount += int(unsafe.Sizeof(*layers) + unsafe.Sizeof(termClass{}))
		for i := range layers {
			segmentCount := layers[i].countSegments()
			byteCount, maxSegmentCount = byteCount+segmentCount*segmentBytes, max(maxSegmentCount, segmentCount)
		}
	}
	addLayers(s.full[0])
	for i := range s.classes {
		addLayers(s.classes[i].partial[0])
	}
	return byteCount + maxSegmentCount*spanBytes
}

// summaryBuilder adds spans to a summary.
type summaryBuilder struct {
	*evaluation
	base                    *summary
	fullSpans, partialSpans []*span
}

// addSpan adds stored if it shares a term with the policy, and reports that. It is a registry.SpanVisitor.
func (b *summaryBuilder) addSpan(stored registry.Span) (isAdded bool, _ error) {
	terms, err := b.findOverlap(stored.FilterID)
	switch {
	case terms == nil:
		return false, err
	case *terms == b.allTerms:
		b.fullSpans = append(b.fullSpans, &span{Span: stored})
	default:
		if b.partialSpans = append(b.partialSpans, &span{Span: stored, partialTerms: terms}); len(b.partialSpans) > 2*b.getMaxPartialCount() {
			b.trimPartialSpans()
		}
	}
	return true, nil
}

func (b *summaryBuilder) getMaxPartialCount() int {
	return maxPartialTerms / len(b.policy.Filter.Terms())
}

// trimPartialSpans keeps the oldest partial claims, each with the span of its highest stage.
func (b *summaryBuilder) trimPartialSpans() {
	slices.SortFunc(b.partialSpans, func(left, right *span) int {
		return cmp.Or(cmp.Compare(left.Sequence, right.Sequence), cmp.Compare(right.Stage, left.Stage))
	})
	b.partialSpans = slices.CompactFunc(b.partialSpans, func(left, right *span) bool { return left.Sequence == right.Sequence })
	b.partialSpans = b.partialSpans[:min(len(b.partialSpans), b.getMaxPartialCount())]
}

func (b *summaryBuilder) buildSummary() *summary {
	if len(b.fullSpans)+len(b.partialSpans) == 0 {
		return b.base
	}
	built := *b.base
	built.maxBond = max(built.maxBond, findMaxBond(b.fullSpans), findMaxBond(b.partialSpans))
	built.full = []*layerSet{built.full[0].addSpans(b.fullSpans, b.policy.MinWindowMs)}
	if len(b.partialSpans) > 0 {
		b.partialSpans = slices.Concat(built.partialSpans, b.partialSpans)
		if b.trimPartialSpans(); !slices.Equal(b.partialSpans, built.partialSpans) {
			built.partialSpans = slices.Clone(b.partialSpans)
			built.classes = buildClasses(&b.allTerms, built.partialSpans, b.policy.MinWindowMs)
		}
	}
	built.byteCount = built.estimateBytes()
	return &built
}

func findMaxBond(spans []*span) (maxBond uint64) {
	for _, next := range spans {
		maxBond = max(maxBond, next.Bond)
	}
	return maxBond
}

// scanSummary reads the summary of the selected wallet from the state. It returns nil after maxKeyCount keys.
func (e *evaluation) scanSummary(maxKeyCount int) (*summary, error) {
	builder := summaryBuilder{evaluation: e, base: emptySummary}
	if isComplete, err := e.reader.ScanSpans(maxKeyCount, builder.addSpan); !isComplete {
		return nil, err
	}
	return builder.buildSummary(), nil
}

// updateSummary returns base after changes. It returns nil if they remove a span that base may contain, because an
// envelope has forgotten the spans beneath that one.
func (e *evaluation) updateSummary(base *summary, changes []registry.SpanChange) (*summary, error) {
	builder := summaryBuilder{evaluation: e, base: base}
	for i := range changes {
		if isAdded, err := builder.addSpan(changes[i].Span); err != nil || isAdded && changes[i].IsRemoval {
			return nil, err
		}
	}
	return builder.buildSummary(), nil
}

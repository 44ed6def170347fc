// Package walletrecord stores the claims on each wallet so that a verdict reads few of them, and a seal only appends.
//
// The claims on a wallet are the leaves of a forest, in seal order. GroupSize claims form a group, GroupSize equal groups form
// a larger one, and each group has the bounds of its claims, as in an R-tree. The wallet's record is the spans without a parent:
// at most 15 of each size. A search descends only into the groups whose bounds it needs. No claim is ever dropped or left out, so
// none can displace another, and the forest depends only on the wallet's claims.
//
// Each claim has one immutable node, which is stored under its sequence:
//
//	node:     sequence of the wallet's previous claim or 0 (varint), span
//	          and, if the claim completes a group: the groups of the record, then the children of each group that it completes
//	          or, if it is the wallet's first: its inline events, which may be empty
//
// Each of those lists is a count (varint) and spans, and the children begin with those of the smallest group. So the record is the
// claims from the wallet's Head back to the last one that completed a group, and the groups in that claim's node.
package walletrecord

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/failstop"
	"github.com/wuyan-lending/bcr/internal/registry/claimlog"
)

// GroupSize is the number of the children of a group.
const GroupSize = 16

// Head is the mutable part of a wallet's record. It is zero for a wallet without claims.
type Head struct {
	LastSequence claimlog.Sequence
	// UngroupedCount is the number of the claims that are in no group.
	UngroupedCount uint16
}

// NodeReader returns the node of a claim, which is valid until the next call.
type NodeReader func(claimlog.Sequence) ([]byte, error)

// node is a partly decoded node.
type node struct {
	previous claimlog.Sequence
	claim    Span
	// lists is the undecoded rest.
	lists []byte
}

func describeMalformedNode(sequence claimlog.Sequence) error {
	return fmt.Errorf("%w: wallet node of claim %d is missing or malformed", failstop.ErrCorrupt, sequence)
}

func (n *node) loadNode(read NodeReader, sequence claimlog.Sequence) error {
	encoded, err := read(sequence)
	if err != nil {
		return err
	}
	previous, size := binary.Uvarint(encoded)
	var isValid bool
	n.previous = claimlog.Sequence(previous)
	if n.lists, isValid = n.claim.decodeSpan(encoded[max(size, 0):]); size <= 0 || !isValid || n.claim.LastSequence != sequence || n.previous >= sequence {
		return describeMalformedNode(sequence)
	}
	return nil
}

// IsFirstClaim reports whether no claim on its wallet precedes the one with sequence.
func IsFirstClaim(read NodeReader, sequence claimlog.Sequence) (bool, error) {
	var stored node
	err := stored.loadNode(read, sequence)
	return err == nil && stored.previous == 0, err
}

// ReadInlineEvents returns the first claim of the wallet with head, and its inline events, which are valid until the next call of read.
func ReadInlineEvents(read NodeReader, head Head) (first Span, events []byte, _ error) {
	var stored node
	err := stored.loadNode(read, head.LastSequence)
	if err == nil && stored.previous != 0 {
		var record []Span
		if record, err = AppendRecord(make([]Span, 0, GroupSize), read, head); err == nil {
			err = stored.loadNode(read, record[0].FirstSequence)
		}
	}
	return stored.claim, stored.lists, err
}

// takeList appends the node's next list to dst.
func (n *node) takeList(dst []Span) ([]Span, error) {
	count, size := binary.Uvarint(n.lists)
	isValid := size > 0
	for n.lists = n.lists[max(size, 0):]; isValid && count > 0; count-- {
		dst = append(dst, Span{})
		n.lists, isValid = dst[len(dst)-1].decodeSpan(n.lists)
	}
	if !isValid {
		return nil, describeMalformedNode(n.claim.LastSequence)
	}
	return dst, nil
}

func appendList(dst []byte, spans []Span) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(spans)))
	for i := range spans {
		dst = spans[i].appendEncoded(dst)
	}
	return dst
}

// AppendRecord appends to dst the spans that together include each claim of the wallet with head exactly once, in seal order.
// It reads at most GroupSize nodes.
func AppendRecord(dst []Span, read NodeReader, head Head) (_ []Span, err error) {
	var next node
	start, sequence := len(dst), head.LastSequence
	for range head.UngroupedCount {
		if err := next.loadNode(read, sequence); err != nil {
			return nil, err
		}
		dst, sequence = append(dst, next.claim), next.previous
	}
	if sequence != 0 {
		groupStart := len(dst)
		if err = next.loadNode(read, sequence); err == nil {
			dst, err = next.takeList(dst)
		}
		if err != nil {
			return nil, err
		}
		slices.Reverse(dst[groupStart:])
	}
	slices.Reverse(dst[start:])
	return dst, nil
}

// AppendChildren appends to dst the spans that group summarizes, in seal order. It reads one node.
func AppendChildren(dst []Span, read NodeReader, group *Span) ([]Span, error) {
	var last node
	start, err := len(dst), last.loadNode(read, group.LastSequence)
	// The first list is the record, and the next has the children of the smallest group.
	for claimCount := uint64(1); err == nil && claimCount <= group.ClaimCount; claimCount *= GroupSize {
		dst, err = last.takeList(dst[:start])
	}
	return dst, err
}

// NeedsRecord reports whether AppendNode needs the record of the wallet with h.
func (h Head) NeedsRecord() bool { return h.UngroupedCount == GroupSize-1 }

// AddClaim returns the head after the wallet's next claim.
func (h Head) AddClaim(sequence claimlog.Sequence) Head {
	return Head{sequence, (h.UngroupedCount + 1) % GroupSize}
}

// AppendNode appends the node of the wallet's next claim to dst. record is the result of AppendRecord for h if
// NeedsRecord, and is overwritten. The caller appends any inline events.
func (h Head) AppendNode(dst []byte, claim *Span, record []Span) []byte {
	dst = claim.appendEncoded(binary.AppendUvarint(dst, uint64(h.LastSequence)))
	if !h.NeedsRecord() {
		return dst
	}
	var children []byte
	record = append(record, *claim)
	for first := len(record) - GroupSize; first >= 0 && record[first].ClaimCount == record[len(record)-1].ClaimCount; first = len(record) - GroupSize {
		children = appendList(children, record[first:])
		record = append(record[:first], mergeSpans(record[first:]))
	}
	return append(appendList(dst, record), children...)
}

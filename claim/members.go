package claim

import (
	"sync"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/bodycodec"
	"github.com/wuyan-lending/bcr/internal/encoding/leafhash"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/merkle"
)

// MaxMembers is the most members of one claim.
const MaxMembers = bodycodec.MaxMembers

// EmptyMembersRoot is the members root of a claim without members.
var EmptyMembersRoot = merkle.ComputeRoot(nil)

// Members is the body of a claim before compression: its members' packed events, in order.
type Members []byte

// Decode returns the members, which alias m.
func (m Members) Decode() ([]ledger.Event, error) {
	var events []ledger.Event
	err := m.visitMembers(func(event *ledger.Event, _ []byte) { events = append(events, *event) })
	return events, err
}

// ListPositions returns the members' positions.
func (m Members) ListPositions() ([]ledger.Position, error) {
	positions := make([]ledger.Position, 0, min(len(m)/ledger.MinPackedEventSize, MaxMembers))
	err := m.visitMembers(func(event *ledger.Event, _ []byte) { positions = append(positions, event.Position) })
	return positions, err
}

// ComputeRoot returns the members root.
func (m Members) ComputeRoot() (common.Hash, error) {
	hasher := leafHashers.Get().(*leafhash.Hasher)
	defer leafHashers.Put(hasher)
	leaves, err := m.hashLeaves(hasher)
	if err != nil {
		return common.Hash{}, err
	}
	return merkle.ComputeRoot(leaves), nil
}

var leafHashers = sync.Pool{New: func() any { return new(leafhash.Hasher) }}

func (m Members) hashLeaves(hasher *leafhash.Hasher) ([]common.Hash, error) {
	hasher.Reset()
	err := m.visitMembers(func(_ *ledger.Event, packed []byte) { hasher.Add(packed) })
	return hasher.Flush(), err
}

func (m Members) visitMembers(visit func(event *ledger.Event, packed []byte)) error {
	var event ledger.Event
	for index := 0; len(m) > 0; index++ {
		if err := checkMemberCount(uint32(index + 1)); err != nil {
			return err
		}
		rest, err := event.Decode(m)
		if err != nil {
			return apierror.From(err).AtMember(index)
		}
		visit(&event, m[:len(m)-len(rest)])
		m = rest
	}
	return nil
}

func checkMemberCount(memberCount uint32) error {
	if memberCount > MaxMembers {
		return apierror.New(apierror.TooManyMembers, "too many members: the claim has %d and the limit is %d", memberCount, MaxMembers).AtMember(MaxMembers)
	}
	return nil
}

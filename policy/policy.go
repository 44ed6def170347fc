// Package policy defines what a lender requires of a wallet: the built-in policies for lending protocols,
// and policy files.
package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	// NeverLiquidated names the union of the other built-in policies.
	NeverLiquidated = "never-liquidated"
	// DefaultMaxAge is the MaxAge of the built-in policies, and of a file that sets none.
	DefaultMaxAge = 24 * time.Hour
	// DefaultMaxLag applies if MaxLag is 0.
	DefaultMaxLag = 10 * time.Second
	// MaxLagOff is the MaxLag of a policy without a tail: its verdicts say nothing after their final coverage.
	MaxLagOff time.Duration = math.MaxInt64
	// DefaultMaxHeadAge applies if MaxHeadAge is 0.
	DefaultMaxHeadAge = time.Hour
)

// Policy is the events that a wallet must not have, and the claims that a lender accepts as evidence of that.
type Policy struct {
	Name        string
	Description string
	Filter      *claim.Filter
	// FirstHeight is the height at which coverage must start. Earlier events do not count.
	FirstHeight uint64
	MinBond     uint64
	MinWindow   time.Duration
	// MaxAge is how far the timestamp of the last covered block may be behind the lender's clock.
	MaxAge time.Duration
	// MaxLag requires swept claims up to a head that was the registry's latest at most this long ago.
	MaxLag time.Duration
	// MaxHeadAge is how far the timestamp of that head may be behind the lender's clock.
	MaxHeadAge time.Duration
}

// ToProtoAtHeight returns the API form of p, with coverage required through throughHeight instead of MaxAge.
// It asks about the past, so its verdicts have no tail.
func (p Policy) ToProtoAtHeight(throughHeight uint64) *bcrv1.Policy {
	message := p.buildProto()
	message.Target = &bcrv1.Policy_ThroughHeight{ThroughHeight: throughHeight}
	return message
}

// ToProtoAtTime returns the API form of p, with final coverage required through MaxAge before now, and swept
// coverage from there to the head.
func (p Policy) ToProtoAtTime(now time.Time) *bcrv1.Policy {
	message := p.buildProto()
	message.Target = &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: uint64(max(now.Add(-p.MaxAge).Unix(), 0))}
	message.NowTimestamp = uint64(max(now.Unix(), 1))
	return message
}

// buildProto sends the filter even for a built-in policy, since a replica's version can define it differently.
func (p Policy) buildProto() *bcrv1.Policy {
	message := &bcrv1.Policy{
		Filter:       p.Filter.ToEncodedProto(),
		FirstHeight:  p.FirstHeight,
		MinBond:      p.MinBond,
		MinWindowMs:  uint64(p.MinWindow.Milliseconds()),
		MaxLagOff:    p.MaxLag == MaxLagOff,
		MaxHeadAgeMs: uint64(max(cmp.Or(p.MaxHeadAge, DefaultMaxHeadAge).Milliseconds(), 1)),
	}
	if !message.GetMaxLagOff() {
		message.MaxLagMs = uint64(max(cmp.Or(p.MaxLag, DefaultMaxLag).Milliseconds(), 1))
	}
	return message
}

var getBuiltins = sync.OnceValue(func() []Policy {
	var (
		builtins   []Policy
		allClauses []claim.Clause
		titles     []string
	)
	for _, protocol := range protocols {
		var clauses []claim.Clause
		for _, event := range protocol.Events {
			if event.Kind == Liquidation {
				clauses = append(clauses, claim.Clause{Topic0: event.Topic0, Slots: event.BorrowerSlot.Mask(), Contracts: protocol.Contracts})
			}
		}
		builtins = append(builtins, defineBuiltin(protocol.Name, protocol.Title+": "+protocol.Markets, clauses))
		allClauses, titles = append(allClauses, clauses...), append(titles, protocol.Title)
	}
	return append(builtins, defineBuiltin(NeverLiquidated, strings.Join(titles, ", "), allClauses))
})

func defineBuiltin(name, coverage string, clauses []claim.Clause) Policy {
	return Policy{
		Name:        name,
		Description: fmt.Sprintf("No liquidation on Ethereum mainnet in %s.", coverage),
		Filter:      mustDefine(claim.NewFilterFromClauses(clauses)),
		MaxAge:      DefaultMaxAge,
	}
}

// ListBuiltins returns one policy for each protocol, and then NeverLiquidated.
func ListBuiltins() []Policy { return slices.Clone(getBuiltins()) }

// GetBuiltin returns the named built-in policy, or an InvalidArgument error that lists the names.
func GetBuiltin(name string) (Policy, error) {
	for _, builtin := range getBuiltins() {
		if builtin.Name == name {
			return builtin, nil
		}
	}
	var names []string
	for _, builtin := range getBuiltins() {
		names = append(names, builtin.Name)
	}
	return Policy{}, apierror.New(apierror.InvalidArgument, "%.200q is not a built-in policy (%s)", name, strings.Join(names, ", "))
}

// ResolveFilter returns the filter of a request that gives either the name of a built-in policy or a filter.
func ResolveFilter(builtin string, filter *bcrv1.Filter) (*claim.Filter, error) {
	if (builtin == "") == (filter == nil) {
		return nil, apierror.New(apierror.InvalidArgument, "set exactly one of builtin and filter")
	}
	if filter != nil {
		return claim.FilterFromProto(filter)
	}
	policy, err := GetBuiltin(builtin)
	return policy.Filter, err
}

// ToReport returns all of p as a message, which a request can use as it is. The replica's clock then applies.
func (p Policy) ToReport() *bcrv1.Policy {
	message := p.buildProto()
	message.Name, message.Description = p.Name, p.Description
	message.Filter, message.FilterHash, message.TermCount = p.Filter.ToProto(), p.Filter.Hash().Hex(), uint32(len(p.Filter.Terms()))
	message.MaxAgeMs = uint64(max(p.MaxAge.Milliseconds(), 1))
	return message
}

// ReportBuiltins returns the built-in policies as a message.
func ReportBuiltins() *bcrv1.PolicyList {
	list := new(bcrv1.PolicyList)
	for _, builtin := range getBuiltins() {
		list.Policies = append(list.Policies, builtin.ToReport())
	}
	return list
}

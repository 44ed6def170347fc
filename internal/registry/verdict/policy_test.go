package verdict_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/registry/verdict"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

var mainnet = ledger.Source{ChainID: ledger.MainnetChainID}

func TestEveryFormOfAPolicyHasTheSameDefaults(t *testing.T) {
	builtin, err := policy.GetBuiltin(policy.NeverLiquidated)
	require.NoError(t, err)
	printed, now := new(bcrv1.Policy), time.Unix(100_000, 0)
	require.NoError(t, protojson.Unmarshal([]byte(protojson.Format(builtin.ToReport())), printed))
	for name, message := range map[string]*bcrv1.Policy{"named": {Builtin: policy.NeverLiquidated}, "printed": printed, "sent": builtin.ToProtoAtTime(now)} {
		actual, err := verdict.PolicyFromProto(message, mainnet, now)
		require.NoError(t, err, name)
		require.Equal(t, builtin.Filter.Hash(), actual.Filter.Hash(), name)
		require.EqualExportedValues(t, &verdict.Policy{Filter: actual.Filter, TargetTimestamp: 13_600, MaxLag: 10 * time.Second, MinHeadTimestamp: 96_400}, actual, name)
		actual.AdvanceClock(now.Add(time.Minute))
		require.Equal(t, []uint64{13_660, 96_460}, []uint64{actual.TargetTimestamp, actual.MinHeadTimestamp}, name)
	}
}

func TestLendersClockOverridesTheReplicas(t *testing.T) {
	message := &bcrv1.Policy{Builtin: policy.NeverLiquidated, NowTimestamp: 5000, MaxAgeMs: 1<<64 - 1, MaxLagMs: 1<<64 - 1}
	actual, err := verdict.PolicyFromProto(message, mainnet, time.Now())
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 1400}, []uint64{actual.TargetTimestamp, actual.MinHeadTimestamp})
	require.Positive(t, actual.MaxLag)
}

func TestThroughHeightAndMaxLagOffHaveNoTail(t *testing.T) {
	for _, message := range []*bcrv1.Policy{{Builtin: "spark", MaxLagOff: true}, {Builtin: "spark", MaxLagMs: 5, Target: &bcrv1.Policy_ThroughHeight{}}} {
		actual, err := verdict.PolicyFromProto(message, mainnet, time.Now())
		require.NoError(t, err)
		require.Zero(t, actual.MaxLag)
	}
}

func TestPolicyOfAnotherChainIsRefused(t *testing.T) {
	_, err := verdict.PolicyFromProto(&bcrv1.Policy{Builtin: policy.NeverLiquidated}, ledger.Source{ChainID: 1337}, time.Now())
	require.Equal(t, apierror.FailedPrecondition, apierror.ReasonOf(err))
}

func TestInvalidPolicyIsRefused(t *testing.T) {
	withoutSlots, err := claim.NewFilter([]claim.Term{{Contract: common.Address{1}}})
	require.NoError(t, err)
	for name, message := range map[string]*bcrv1.Policy{
		"absent":                 nil,
		"no slots":               {Filter: withoutSlots.ToProto()},
		"empty range":            {Builtin: "spark", FirstHeight: 1, Target: &bcrv1.Policy_ThroughHeight{}},
		"large height":           {Builtin: "spark", FirstHeight: 1 << 63},
		"large target":           {Builtin: "spark", Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: 1 << 63}},
		"hash of another filter": {Builtin: "spark", FilterHash: withoutSlots.Hash().Hex()},
		"lag both set and off":   {Builtin: "spark", MaxLagMs: 1, MaxLagOff: true},
		"window above the age":   {Builtin: "spark", MinWindowMs: 48 * 3_600_000},
	} {
		_, err := verdict.PolicyFromProto(message, mainnet, time.Now())
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err), name)
	}
}

func TestNonstandardFilterNeedsAnOverride(t *testing.T) {
	builtin, err := policy.GetBuiltin("aave-v2")
	require.NoError(t, err)
	standard := builtin.Filter.Terms()[0]
	for expected, term := range map[string]claim.Term{
		"the borrower is in slot topic3, not topic2": {Contract: standard.Contract, Topic0: standard.Topic0, Slot: claim.Topic2},
		"the borrower is in slot topic3, not topic1": {Contract: common.Address{1}, Topic0: standard.Topic0, Slot: claim.Topic1},
		"the known events are LiquidationCall":       {Contract: standard.Contract, Topic0: common.Hash{1}, Slot: standard.Slot},
	} {
		filter, err := claim.NewFilter([]claim.Term{term})
		require.NoError(t, err)
		_, err = verdict.PolicyFromProto(&bcrv1.Policy{Filter: filter.ToProto()}, mainnet, time.Now())
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
		require.ErrorContains(t, err, expected)

		intended, err := policy.Parse(fmt.Appendf(nil, "clauses: [{contracts: %s, events: %s, slots: %s, allow_nonstandard: true}]", term.Contract, term.Topic0, term.Slot))
		require.NoError(t, err)
		for _, message := range []*bcrv1.Policy{intended.ToReport(), intended.ToProtoAtHeight(1), intended.ToProtoAtTime(time.Now())} {
			_, err = verdict.PolicyFromProto(message, mainnet, time.Now())
			require.NoError(t, err)
		}
	}
}

func TestPolicyKeepsItsTargetAndFirstHeight(t *testing.T) {
	now := time.Unix(100_000, 0)
	parse := func(message *bcrv1.Policy) *verdict.Policy {
		message.Builtin = "spark"
		actual, err := verdict.PolicyFromProto(message, mainnet, now)
		require.NoError(t, err)
		return actual
	}
	require.EqualValues(t, ledger.MaxHeight, parse(&bcrv1.Policy{Target: &bcrv1.Policy_ThroughHeight{ThroughHeight: ledger.MaxHeight}}).TargetHeight)
	require.EqualValues(t, 7, parse(&bcrv1.Policy{FirstHeight: 7}).FirstHeight)
	fixed := parse(&bcrv1.Policy{Target: &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: 500}, MaxAgeMs: 1000})
	require.EqualValues(t, 500, fixed.TargetTimestamp)
	fixed.AdvanceClock(now)
	require.EqualValues(t, 99_999, fixed.TargetTimestamp)
}

func TestBareNameFollowsThePolicyDateOfTheRegistry(t *testing.T) {
	state := registrytest.New(t, func(config *registry.Config) { config.Genesis.Source.ChainID = mainnet.ChainID })
	versions, bare := policy.Chain(mainnet.ChainID).ListVersions(policy.NeverLiquidated), &bcrv1.Policy{Builtin: policy.NeverLiquidated}
	resolvePolicy := func(message *bcrv1.Policy) *verdict.Policy {
		resolved, err := verdict.ResolvePolicy(state.View(), message, time.Now())
		require.NoError(t, err)
		return resolved
	}
	state.RulesVersion = 2
	state.AddBlocks(1)
	statement := state.NewClaim(0, 0)
	statement.Filter = versions[1].Filter
	state.Seal(statement)
	state.RulesVersion = statemachine.RulesVersion
	earlier, pinned := resolvePolicy(bare), resolvePolicy(&bcrv1.Policy{Builtin: versions[1].Version})
	require.Equal(t, versions[1].Version, getVerdict(t, state, *earlier).GetPolicyVersion())

	state.MustApply(registry.EncodePolicyDate(policy.NewestDate))
	_, err := verdict.NewEvaluator(loadInlineMembers).Evaluate(t.Context(), state.View(), earlier, time.Now(), registrytest.Borrower)
	require.Equal(t, apierror.Unavailable, apierror.ReasonOf(err))
	require.Equal(t, versions[1].Version, getVerdict(t, state, *pinned).GetPolicyVersion())
	require.Equal(t, versions[len(versions)-1].Version, getVerdict(t, state, *resolvePolicy(bare)).GetPolicyVersion())
}

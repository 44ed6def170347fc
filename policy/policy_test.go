package policy_test

import (
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/rpc/chainpolicy"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	aaveV2Pool          = "0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"
	aaveLiquidationHash = "0xe413a321e8681d831f4dbccbca790d2952b56f977908e45be37335533e005286"
)

func getBuiltin(t *testing.T, name string) policy.Policy {
	t.Helper()
	builtin, err := policy.GetBuiltin(name)
	require.NoError(t, err)
	return builtin
}

func TestBuiltinsSelectTheBorrowerOfEachLiquidation(t *testing.T) {
	for name, expected := range map[string]struct {
		termCount int
		topic0    string
		slot      claim.Slot
	}{
		"aave-v2":              {4, aaveLiquidationHash, claim.Topic3},
		"aave-v3":              {4, aaveLiquidationHash, claim.Topic3},
		"aave-v4":              {17, "0x2a1f12d996f530f89d8038aa293f9fde81cac44b6dfd6225e3358d09b78a4a37", claim.Topic3},
		"spark":                {1, aaveLiquidationHash, claim.Topic3},
		"compound-v2":          {20, "0x298637f684da70674f26509b10f07ec2fbc77a335ab1e7d6215a4b2484d8bb52", claim.Data1},
		"compound-v3":          {16, "0x1547a878dc89ad3c367b6338b4be6a65a5dd74fb77ae044da1e8747ef1f4f62f", claim.Topic2},
		"morpho-blue":          {1, "0xa4946ede45d0c6f06a0f5ce92c9ad3b4751452d2fe0e25010783bcab57a67e41", claim.Topic3},
		"compound-v1":          {1, "0x0938b1e79e1fd5816573487e5bd6a1e1329ec26f94f401a7b49d4b71d479657a", claim.Data0},
		"aave-v1":              {2, "0x56864757fd5b1fc9f38f5f3a981cd8ae512ce41b902cf73fc506ee369c6bc237", claim.Topic3},
		"morpho-midnight":      {1, "0xb137b989b9fd54b984273db8f16364f52f383aaca56076a320c1896e9fc2dad9", claim.Topic3},
		"morpho-optimizers-v2": {2, "0xc2c75a73164c2efcbb9f74bfa511cd0866489d90687831a7217b3dbeeb697088", claim.Topic1},
		"morpho-optimizer-v3":  {1, "0xc2c75a73164c2efcbb9f74bfa511cd0866489d90687831a7217b3dbeeb697088", claim.Topic2},
		"liquity-v1":           {1, "0xea67486ed7ebe3eea8ab3390efd4a3c8aae48be5bea27df104a8af786c408434", claim.Topic1},
		"crvusd":               {13, "0x642dd4d37ddd32036b9797cec464c0045dd2118c549066ae6b0f88e32240c2d0", claim.Topic2},
	} {
		filter := getBuiltin(t, name).Filter
		require.Len(t, filter.Terms(), expected.termCount, name)
		require.Equal(t, expected.topic0, filter.Clauses()[0].Topic0.Hex(), name)
		for _, term := range filter.Terms() {
			require.Equal(t, expected.slot, term.Slot, name)
		}
	}
}

func TestNeverLiquidatedIsTheUnionOfTheProtocols(t *testing.T) {
	union := getBuiltin(t, policy.NeverLiquidated)
	var terms []claim.Term
	for _, protocol := range policy.Mainnet.ListProtocols() {
		terms = append(terms, getBuiltin(t, protocol.Name).Filter.Terms()...)
		require.Contains(t, union.Description, protocol.Title)
	}
	require.ElementsMatch(t, terms, union.Filter.Terms())
}

func TestProtocolsMatchTheReferenceTable(t *testing.T) {
	content, err := os.ReadFile("../../shared/testdata/lending-events.md")
	if os.IsNotExist(err) {
		t.Skip("../shared/testdata/lending-events.md is absent")
	}
	require.NoError(t, err)
	rowPattern := regexp.MustCompile("(?m)^\\| (?:Aave|Compound|Morpho).*\\| `(.+)` \\| `(0x\\w{64})` \\|.*(topic|data)(?: word)? (\\d)\\W+$")
	rows := rowPattern.FindAllStringSubmatch(string(content), -1)
	require.Len(t, rows, 19)
	for _, row := range rows {
		layout, found := policy.FindEvent(common.HexToHash(row[2]))
		require.True(t, found, row[1])
		require.Equal(t, row[1], layout.Signature)
		require.Equal(t, row[3]+row[4], layout.BorrowerSlot.String(), row[1])
	}
	additions, err := os.ReadFile("../../shared/testdata/lending-events-additions.md")
	require.NoError(t, err)
	retired, err := os.ReadFile("testdata/retired-markets.md")
	require.NoError(t, err)
	var expected, listed []common.Address
	for _, row := range regexp.MustCompile(`(?m)^\| (Aave|Spark|Compound|Morpho|Liquity|crvUSD).*`).FindAllStringSubmatch(string(content)+string(additions)+string(retired), -1) {
		for _, address := range regexp.MustCompile(`0x\w{40}\b`).FindAllString(row[0], -1) {
			if contract := common.HexToAddress(address); !strings.Contains(row[0], "factory") {
				expected = append(expected, contract)
				require.NotNil(t, policy.Mainnet.FindProtocol(contract), row[0])
				require.Contains(t, policy.Mainnet.FindProtocol(contract).Title, regexp.MustCompile(row[1]+`( v\d| Blue)?`).FindString(row[0]))
			}
		}
	}
	facts, err := os.ReadFile("../../shared/testdata/chain-facts.md")
	require.NoError(t, err)
	for _, row := range regexp.MustCompile("(?m)^\\| \\w+ \\| `(0x\\w{40})` \\|$").FindAllStringSubmatch(string(facts), -1) {
		expected = append(expected, common.HexToAddress(row[1]))
	}
	for _, protocol := range policy.Mainnet.ListProtocols() {
		listed = append(listed, protocol.Contracts...)
	}
	require.ElementsMatch(t, expected, listed)
}

func TestMaxAgeBecomesATimestampOnTheLendersClock(t *testing.T) {
	lenderPolicy := getBuiltin(t, "spark")
	lenderPolicy.MaxAge = time.Hour
	require.EqualValues(t, 6400, lenderPolicy.ToProtoAtTime(time.Unix(10_000, 0)).GetThroughTimestamp())
	require.Zero(t, lenderPolicy.ToProtoAtTime(time.Unix(10, 0)).GetThroughTimestamp())
	require.EqualValues(t, 7, lenderPolicy.ToProtoAtHeight(7).GetThroughHeight())
}

func TestTailSettingsAreSentWithTheLendersClock(t *testing.T) {
	lenderPolicy := getBuiltin(t, "spark")
	message := lenderPolicy.ToProtoAtTime(time.Unix(10_000, 0))
	require.Equal(t, []uint64{10_000, 10_000, 3_600_000}, []uint64{message.GetNowTimestamp(), message.GetMaxLagMs(), message.GetMaxHeadAgeMs()})
	require.False(t, message.GetMaxLagOff())

	lenderPolicy.MaxLag = time.Microsecond
	require.EqualValues(t, 1, lenderPolicy.ToReport().GetMaxLagMs(), "0 would select the default")
	lenderPolicy.MaxLag = policy.MaxLagOff
	require.True(t, lenderPolicy.ToReport().GetMaxLagOff())
}

func TestResolveChainFilterNeedsExactlyOneOfNameAndFilter(t *testing.T) {
	expected := getBuiltin(t, "spark").Filter
	byName, err := chainpolicy.ResolveChainFilter(1, 0, "spark", nil)
	require.NoError(t, err)
	require.Same(t, expected, byName)
	byValue, err := chainpolicy.ResolveChainFilter(1, 0, "", expected.ToProto())
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), byValue.Hash())

	_, neitherErr := chainpolicy.ResolveChainFilter(1, 0, "", nil)
	_, bothErr := chainpolicy.ResolveChainFilter(1, 0, "spark", expected.ToProto())
	_, unknownErr := chainpolicy.ResolveChainFilter(1, 0, "maker", nil)
	for _, err := range []error{neitherErr, bothErr, unknownErr} {
		require.Equal(t, apierror.InvalidArgument, apierror.ReasonOf(err))
	}
}

func TestBuiltinsGiveTheirDateAndExclusions(t *testing.T) {
	report := getBuiltin(t, policy.NeverLiquidated).ToReport()
	_, err := time.Parse(time.DateOnly, report.GetDate())
	require.NoError(t, err)
	for _, expected := range []string{"pre-liquidations", "factories", "proxy"} {
		require.Contains(t, strings.Join(report.GetExclusions(), "\n"), expected)
	}
}

func TestLoanPoliciesHoldOnlyUnambiguousEvents(t *testing.T) {
	for name, eventName := range map[string]string{policy.Borrows: " Borrow", policy.Repayments: " Repay"} {
		builtin := getBuiltin(t, name)
		require.Len(t, builtin.Filter.Terms(), 47)
		require.Contains(t, builtin.Exclusions, "Compound v3")
		for _, term := range builtin.Filter.Terms() {
			require.Contains(t, policy.NameEvent(term.Contract, term.Topic0), eventName)
		}
	}
}

func TestMinWindowMustBeBelowMaxAge(t *testing.T) {
	lenderPolicy := getBuiltin(t, "spark")
	lenderPolicy.MinWindow = 24 * time.Hour
	for _, message := range []*bcrv1.Policy{lenderPolicy.ToReport(), lenderPolicy.ToProtoAtTime(time.Now()), {MinWindowMs: 86_400_000}} {
		require.ErrorContains(t, policy.CheckWindow(message), "min_window 24h0m0s must be below max_age 24h0m0s")
	}
	require.NoError(t, policy.CheckWindow(lenderPolicy.ToProtoAtHeight(7)))
	require.NoError(t, policy.CheckWindow(&bcrv1.Policy{MinWindowMs: 86_400_000, Target: &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: 5}}))
	require.NoError(t, policy.CheckWindow(&bcrv1.Policy{MinWindowMs: 86_399_999}))
}

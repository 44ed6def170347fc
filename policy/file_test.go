package policy_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/policy"
)

const (
	unlistedContract = "0x00000000000000000000000000000000000000aa"
	aaveLiquidation  = "LiquidationCall(address,address,address,uint256,uint256,address,bool)"
)

func formatClause(contract, event, slot string) []byte {
	return fmt.Appendf(nil, "clauses:\n  - contracts: [%s]\n    events:\n      - %s\n    slots: %s\n", contract, event, slot)
}

func TestYAMLAndJSONGiveTheSamePolicy(t *testing.T) {
	for _, content := range []string{
		"name: lender\ninclude: spark\nfirst_height: 010\nmin_bond: 1_000\nmax_age: 2d\nmin_window: 1h30m\nmax_lag: off\nmax_head_age: 5m\n",
		"\ufeff{\r\n\t" + `"name":"lender","include":["spark"],"first_height":"10","min_bond":1000,"max_age":"48h","min_window":"90m","max_lag":"off","max_head_age":"300s"}`,
	} {
		parsed, err := policy.Parse([]byte(content))
		require.NoError(t, err)
		require.Equal(t, getBuiltin(t, "spark").Filter.Hash(), parsed.Filter.Hash())
		parsed.Filter = nil
		require.Equal(t, policy.Policy{
			Name: "lender", ChainID: 1, Date: getBuiltin(t, "spark").Date, Exclusions: getBuiltin(t, "spark").Exclusions, FirstHeight: 10, MinBond: 1000,
			MinWindow: 90 * time.Minute, MaxAge: 48 * time.Hour, MaxLag: policy.MaxLagOff, MaxHeadAge: 5 * time.Minute,
		}, parsed)
	}
}

func TestJSONEscapesAreDecoded(t *testing.T) {
	parsed, err := policy.Parse([]byte(`{"name": "\"a\/b\" \ud83c\udfe6", "include": "spark"}`))
	require.NoError(t, err)
	require.Equal(t, "\"a/b\" \U0001f3e6", parsed.Name)
}

func TestEverySpellingOfAnEventGivesItsTerm(t *testing.T) {
	for _, test := range []struct {
		event, slotName, canonical string
		slot                       claim.Slot
	}{
		{aaveLiquidation, "topic3", aaveLiquidation, claim.Topic3},
		{aaveLiquidationHash, "user", aaveLiquidation, claim.Topic3},
		{strings.ToUpper(aaveLiquidationHash), "topic3", aaveLiquidation, claim.Topic3},
		{"Seize( uint , address )", "topic1", "Seize(uint256,address)", claim.Topic1},
		{"Seize(uint256,address)", "data1", "Seize(uint256,address)", claim.Data1},
		{"event Seize(uint id, address payable indexed owner);", "owner", "Seize(uint256,address)", claim.Topic1},
		{"Seize(string note, uint8[2] ids, tuple(bool, int) flags, address owner)", "owner", "Seize(string,uint8[2],(bool,int256),address)", claim.Data5},
		{"Seize((bytes, bool)[3] notes, (bool, address) loan)", "data2", "Seize((bytes,bool)[3],(bool,address))", claim.Data2},
	} {
		parsed, err := policy.Parse(formatClause(strings.ToUpper(unlistedContract), test.event, test.slotName))
		require.NoError(t, err)
		expected := claim.Term{Contract: common.HexToAddress(unlistedContract), Topic0: crypto.Keccak256Hash([]byte(test.canonical)), Slot: test.slot}
		require.Equal(t, []claim.Term{expected}, parsed.Filter.Terms(), test.event)
	}
}

func TestClauseThatCannotMatchIsAnError(t *testing.T) {
	for _, test := range []struct{ contract, event, slot, expected string }{
		{strings.Replace(aaveV2Pool, "d", "D", 1), aaveLiquidation, "topic3", "invalid EIP-55 checksum"},
		{unlistedContract, "Seize(address)", "topic2", "no address in slot topic2 (slots with an address: topic1, data0)"},
		{unlistedContract, "Seize(address,uint256)", "data1", "no address in slot data1"},
		{unlistedContract, "Seize(address owner)", "topic1", "no address in slot topic1"},
		{unlistedContract, "Seize(bytes32 indexed id, address[] owners)", "[topic1, data0]", "slots with an address: none"},
		{unlistedContract, "Seize(uint256[8] ids, address owner)", "owner", `unknown slot "owner"`},
		{unlistedContract, "LiquidateBorrow(address,address,uint256,address,uint256)", "topic2", "slots with an address: data0, data1, data3"},
		{aaveV2Pool, "LiquidationCall(address,address,address)", "topic3", "the signature is " + aaveLiquidation},
		{aaveV2Pool, "LiquidationCall(address,address user,address,uint256,uint256,address,bool)", "user", "in Aave v2 contract"},
		{unlistedContract, "Seize(uint257)", "topic1", `expected an ABI type, got "uint257"`},
		{unlistedContract, "Seize(address", "topic1", `expected "," or ")"`},
		{unlistedContract, "Seize(address indexed owner) anonymous", "topic1", `unexpected "anonymous"`},
		{unlistedContract, "Seize(int indexed, int indexed, int indexed, address indexed)", "topic1", "4 parameters are indexed"},
		{unlistedContract, "Seize", "topic1", "expected a signature"},
		{unlistedContract, "Seize(address)", "[]", "at least one entry"},
	} {
		_, err := policy.Parse(formatClause(test.contract, test.event, test.slot))
		require.ErrorContains(t, err, "clause at line 2")
		require.ErrorContains(t, err, test.expected)
	}
}

func TestNonstandardClauseNeedsAnOverride(t *testing.T) {
	const optimizerLiquidation = "Liquidated(address,address,address,uint256,address,uint256)"
	for _, test := range []struct{ contract, event, slot, expected string }{
		{aaveV2Pool, aaveLiquidation, "topic2", "the borrower is in slot topic3, not topic2"},
		{aaveV2Pool, aaveLiquidationHash, "liquidator", "the borrower is in slot topic3, not data2"},
		{unlistedContract, aaveLiquidation, "[topic1, topic2]", "the borrower is in slot topic3"},
		{aaveV2Pool, strings.Replace(aaveLiquidation, "Call", "", 1), "topic3", "the known events are LiquidationCall, Borrow, Repay"},
		{aaveV2Pool, "LiquidateBorrow(address,address,uint256,address,uint256)", "data1", "the known events are"},
		{aaveV2Pool, strings.Replace(aaveLiquidationHash, "e4", "e5", 1), "topic3", "the known events are"},
		{"0x8888882f8f843896699869179fb6e4f7e3b58888", optimizerLiquidation, "topic2", "the borrower is in slot topic1"},
		{"0x33333aea097c193e66081e930c33020272b33333", optimizerLiquidation, "topic1", "the borrower is in slot topic2"},
	} {
		content := formatClause(test.contract, test.event, test.slot)
		_, err := policy.Parse(content)
		require.ErrorContains(t, err, test.expected)
		_, err = policy.Parse(append(content, "    allow_nonstandard: true"...))
		require.NoError(t, err)
	}
}

func TestMalformedFileNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                 "the file is empty",
		"- spark":                          "line 1: expected a mapping",
		"name: lender":                     "neither clauses nor include",
		"include: maker":                   `"maker" is not a built-in policy`,
		"include: spark\nminbond: 5":       `line 2: unknown key "minbond"`,
		"clauses:\n- slot: topic1":         `line 2: unknown key "slot"`,
		"include: spark\ninclude: aave-v2": `line 2: key "include" is repeated`,
		"include: spark\nmin_bond:":        `key "min_bond" has no value`,
		"include: spark\nmin_bond: 1.5":    `line 2: min_bond: expected an unsigned 64-bit decimal integer, got "1.5"`,
		"include: spark\nmax_age: 3600":    `line 2: max_age: expected a duration`,
		"include: spark\nmin_window: -1h":  `line 2: min_window: expected a duration`,
		"include: spark\nmin_window: 2d":   "min_window 48h0m0s must be below max_age 24h0m0s",
		"include: spark\nmax_lag: 0s":      "max_lag: expected a positive duration",
		"include: spark\nmax_head_age: 0s": "max_head_age: expected a positive duration",
		"include: spark\ndate: 01/02/2027": "date: expected a date",
		"include: spark\nchain_id: 137":    "not a built-in policy of chain 137",
		"include: spark\n---\nmin_bond: 5": "content after its first document",
	} {
		_, err := policy.Parse([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(formatClause(aaveV2Pool, aaveLiquidation, "topic3"))
	f.Add(formatClause(unlistedContract, "Seize((bool, address)[2] loans, address indexed owner)", "[owner, data1]"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := policy.Parse(content); err == nil {
			require.True(t, parsed.Filter.HasSlots())
		}
	})
}

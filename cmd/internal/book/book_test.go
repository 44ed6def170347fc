package book_test

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// addressExpander turns $1, $2 and $3 into the addresses whose first byte is 1, 2 and 3, $digits into the 40 digits of $1, and $pad into 24 zeros.
var addressExpander = strings.NewReplacer("$1", common.Address{1}.Hex(), "$2", common.Address{2}.Hex(), "$3", common.Address{3}.Hex(),
	"$digits", common.Address{1}.Hex()[2:], "$pad", strings.Repeat("0", 24), "$hash", "0x"+strings.Repeat("9f", 32))

func readBook(content, column string, keptColumns ...string) ([]book.Entry, error) {
	return book.Read(strings.NewReader(addressExpander.Replace(content)), book.Columns{Wallet: column, Kept: keptColumns}, 1)
}

func TestReadFindsTheWalletOfEveryRow(t *testing.T) {
	// expected has "line:first byte" for each entry; the byte is 0 in an invalid one.
	for name, test := range map[string]struct{ content, column, expected string }{
		"no header":                {"$1\n$2\n$1", "", "1:1 2:2 3:1"},
		"title and blank rows":     {"Wallets in Q3\n\nwallet\n$1\n,\n$2\n", "", "4:1 6:2"},
		"semicolons":               {"sep=;\r\nSumme;Konto\r\n1,5;$1\r\n", "", "3:1"},
		"tabs and empty cells":     {"id\tnote\twallet\n1\t\t$1\n", "", "2:1"},
		"carriage returns":         {"wallet,id\r$1,1\r$2,2\r", "", "2:1 3:2"},
		"mixed line endings":       {"id,note,wallet\r1,\"a\nb\",$1\r2,c,$2\r\n3,d,$3\n", "", "2:1 4:2 5:3"},
		"trailing delimiters":      {"id,wallet\n1,$1,\n2,$2,,\n", "", "2:1 3:2"},
		"title with a role":        {"Lender's book,\nid,Address (ETH)\n1,$1\n", "", "3:1"},
		"beside a co-borrower":     {"Borrower wallet,Co-borrower wallet\n$1,$2\n", "", "2:1"},
		"quotes and padding":       {"note,wallet\n\"a,\nb\", \"$1\"\nc,\u00a0'$2\u200b \n", "", "2:1 4:2"},
		"wallet among tokens":      {"Token,Borrower Address\n$3,$1\n", "", "2:1"},
		"column by header":         {"from,to\n$1,$2\n", "TO", "2:2"},
		"column by number":         {"$1,$2\n", "2", "1:2"},
		"damaged first address":    {"0x12\n$1\n", "", "1:0 2:1"},
		"name in the first row":    {"bob.eth\n$1\n", "", "1:0 2:1"},
		"text in the first row":    {"no wallet\n$1\n", "", "1:0 2:1"},
		"first loan is pending":    {"1,pending\n2,$1\n", "", "1:0 2:1"},
		"first loan is unnumbered": {"Bob,TBD,n/a\nAnn,$1,5\n", "2", "1:0 2:1"},
		"name beside a guarantor":  {"Loan,Wallet,Guarantor\n1,bob.eth,$3\n", "", "2:0"},
		"guarantor's wallet":       {"Loan,Borrower,Guarantor wallet\n1,n/a,$3\n", "", "2:0"},
		"borrower's name":          {"Borrower,ETH Address\nBob,$1\n", "", "2:1"},
		"header word in a row":     {"Loan,Wallet,Role\nA,n/a,Borrower\nB,$1,Borrower\n", "", "2:0 3:1"},
		"repeated header":          {"Wallet\nTBD\nWallet\n$1\n", "", "2:0 3:0 4:1"},
		"padded to 32 bytes":       {"id;borrower\n1;0x$pad$digits\n", "", "2:1"},
		"chain prefixes":           {"1|eth:$1\n2|EIP155:1:$2\n", "", "1:1 2:2"},
		"prefixes of other chains": {"base:$1\neip155:10:$1\nmatic:$1\neip155:$1\n:$1\n$2\n", "", "1:0 2:0 3:0 4:0 5:0 6:2"},
		"text formulas":            {"Loan;Wallet\n=\"007\";=\"$1\"\n\"=\"\"8\"\"\";\"=\"\"$2\"\"\"\n", "", "2:1 3:2"},
		"equals sign in quotes":    {"\"a=\",$1\n\"b=\"\"\",$2\n", "", "1:1 2:2"},
		"bytea":                    {"1\t\\x$digits\n2\t\\x$pad$digits\n", "", "1:1 2:1"},
		"hash as wallet":           {"Wallet\n$hash\n0x$digits$pad\n", "", "2:0 3:0"},
		"beside a hash":            {"Name,Konto\n$hash,$1\n", "", "2:1"},
		"beside known roles":       {"Loan ID,Pool address,Wallet,collateralAsset\n$2,$3,$1,$3\n", "", "2:1"},
		"name beside a wallet":     {"Borrower,Address,Wallet\nBob,1 Main St,$1\n", "", "2:1"},
		"rows without a wallet":    {"id,wallet\n1,n/a\n2\n3,$1\n4,1.2E+47\n", "", "2:0 3:0 4:1 5:0"},
	} {
		entries, err := readBook(test.content, test.column)
		require.NoError(t, err, name)
		var descriptions []string
		for _, entry := range entries {
			require.Equal(t, entry.Wallet == common.Address{}, entry.Err != nil, name)
			descriptions = append(descriptions, fmt.Sprintf("%d:%d", entry.Line, entry.Wallet[0]))
		}
		require.Equal(t, test.expected, strings.Join(descriptions, " "), name)
	}
}

func TestAmbiguousOrMalformedBookIsAnError(t *testing.T) {
	for _, test := range []struct{ content, column, expected string }{
		{"", "", "holds an address"},
		{"wallet\n", "wallet", "no rows below its header"},
		{"from,to\n$1,$2\n", "", `columns 1 ("from"), 2 ("to") can all hold addresses; choose one with --column`},
		{"from,to\n$1,$2\n", "owner", `no column has the header "owner"`},
		{"1,bob.eth,$3\n", "", "columns 2 (\"\"), 3 (\"\") can all hold addresses"},
		{"1,,$3\n", "", "choose one with --column"},
		{"Loan,Customer,Backup\n1,,$3\n", "", `columns 2 ("Customer"), 3 ("Backup") can all hold addresses`},
		{"Loan,Customer,Guarantor\n1,n/a,$3\n", "", `column 3 ("Guarantor") names a role other than the borrower`},
		{"Loan,Debtor,Wallet (co-signer)\n1,$1,$3\n", "", `columns 2 ("Debtor"), 3 ("Wallet (co-signer)") can all hold`},
		{",Borrower,,Guarantor,\nLoan,Name,Address,Name,Wallet\n1,Ann,$1,Bob,$3\n", "", "--column"},
		{",Borrower,,Guarantor,\nLoan,Name,Address,Name,Wallet\n1,Ann,n/a,Bob,$3\n", "", "names a role other than"},
		{",Schuldner,Bürge\nLoan,Address,Wallet\n1,$1,$3\n", "", "--column"},
		{"Loan,Primary borrower wallet,Wallet (co-borrower)\n1,$1,$3\n", "", "--column"},
		{"Loan,Debtor wallet,Address (token)\n1,$1,$3\n", "", "--column"},
		{"Loan,Debtor wallet,Address (token)\n1,n/a,$3\n", "", "--column"},
		{"Loan,Debtor,Wallet\n1,eth:$1,$3\n", "", "--column"},
		{"Loan,Guaranteed party,Wallet\n1,$1,$3\n", "", "--column"},
		{"Loan,Borrower address (mainnet),Collateral token\n1,n/a,$3\n", "", "--column"},
		{"Loan,Borrower on chain,Collateral token\n1,,$3\n", "", "--column"},
		{"Loan,Borrower ID,Address\n1,$3,$1\n", "", "--column"},
		{"Guarantor,,\nWallet,Name,Debtor\n$3,Ann,n/a\n", "", "--column"},
		{"Wallet (mainnet)\n", "", "no rows below its header"},
		{"Borrower wallet,Second wallet\n$1,$2\n", "", "--column"},
		{"Wallet\n$1; $2\n", "", "line 2 has 2 cells, but line 1 has 1"},
		{"Wallet\n$1; $2\n", "Wallet", "line 2 has 2 cells, but line 1 has 1"},
		{"Loan,Name,Guarantor,Wallet\n1,Smith, John,$3,$1\n", "Wallet", "line 2 has 5 cells, but line 1 has 4"},
		{"Loan,Name,Guarantor,Wallet\n1,Smith, John,$3,\n", "", "line 2 has 5 cells"},
		{"Loan,Name,Wallet,Guarantor\n1,$1,$3\n", "Wallet", "line 2 has 3 cells"},
		{"Ann,$3,$1\nSmith, John,$3,$2\n", "3", "line 2 has 4 cells"},
		{"Wallet,Note\n$1,\"\n$2,\"\n", "Wallet", "line 2: a quoted cell"},
		{"$1 $2\nWallet\n$3\n", "", "line 1 has an address"},
		{strings.Repeat("1,n/a,$3\n", 1100) + "2,$1,$3\n", "", "line 1101: columns 2"},
		{"borrower,on_behalf_of\n$2,$1\n", "", `columns 1 ("borrower"), 2 ("on_behalf_of") can all hold addresses; choose one with --column`},
		{"Borrower,Collateral owner\n$2,$1\n", "", "--column"},
		{"Debtor,Token\nn/a,$3\n", "", `column 2 ("Token") names a role other than the borrower`},
		{"Backup,Guarantor\n$2,$3\n", "", "--column"},
		{"address,borrower\n$3,n/a\n", "", "--column"},
		{"wallet,wallet\n$1,$2\n", "wallet", "have the same header"},
		{"PK\x03\x04\x14\x00", "", "save its sheet as CSV"},
		{"$1,\"note\n$2,note\n", "", "record on line 1"},
	} {
		_, err := readBook(test.content, test.column)
		require.ErrorContains(t, err, test.expected, "%.100q", test.content)
	}
}

func TestAddressInAnyNotationPreventsTheChoiceOfAnotherColumn(t *testing.T) {
	for _, notation := range []string{
		"0x$pad$digits", "0x$digits$pad", "$pad$digits", "0x$pad$digits$pad$digits", "$digits", `\x$digits`, `="$1"`, "eth:$1", "eip155:1:$1", "matic:$1",
		"https://etherscan.io/address/$1", "paid by $1", "0x0100…0000", "eth:0x01…00", "0x0100 0000 0000", "bob.eth", "5.70899E+45",
		"5708990770823839524233143877797980545530986496", "AQAAAAAAAA+AAAAAAAA/AAAAAAA=", "TJRabPrwbZy45sbavfcjinPJC18kjpRTv8", "XE7338O073KYGTWWZN0F2WZ0R8PX5ZPPZS",
	} {
		for _, header := range []string{"address,borrower", "address,user", "Wallet,Borrower", "Borrower,Debtor", "Konto,Schuldner"} {
			_, err := readBook(header+"\n$3,"+notation+"\n", "")
			require.ErrorContains(t, err, "choose one with --column", "%s above %s", header, notation)
			_, err = readBook(header+"\n"+strings.Repeat("$3,n/a\n", 1100)+"$3,"+notation+"\n", "")
			require.ErrorContains(t, err, "choose one with --column", "%s far above %s", header, notation)
		}
	}
}

func TestChainPrefixMustNameTheChainOfTheRegistry(t *testing.T) {
	content := addressExpander.Replace("base:$1\neip155:8453:$1\neth:$1\n")
	entries, err := book.Read(strings.NewReader(content), book.Columns{}, 8453)
	require.NoError(t, err)
	require.Equal(t, []common.Address{{1}, {1}, {}}, []common.Address{entries[0].Wallet, entries[1].Wallet, entries[2].Wallet})
	require.ErrorContains(t, entries[2].Err, `the prefix "eth" does not name the registry's chain, eip155:8453`)
}

func BenchmarkRead(b *testing.B) {
	var content bytes.Buffer
	content.WriteString("Loan,Name,Wallet,Principal,Date\n")
	for i := range int64(2_000_000) {
		fmt.Fprintf(&content, "L-%d,Customer %d,0x%040x,2500.00,2027-01-09\n", i, i, i)
	}
	for b.Loop() {
		_, err := book.Read(bytes.NewReader(content.Bytes()), book.Columns{}, 1)
		require.NoError(b, err)
	}
}

func TestHeaderDecidesAboveManyBlankWallets(t *testing.T) {
	entries, err := readBook("Loan,Wallet,Guarantor\n"+strings.Repeat("1,,$3\n", 1100)+"2,$1,$3\n", "")
	require.NoError(t, err)
	require.Len(t, entries, 1101)
	require.Equal(t, 1100, slices.IndexFunc(entries, func(entry book.Entry) bool { return entry.Err == nil }))
	require.Equal(t, common.Address{1}, entries[1100].Wallet)
}

func TestLineEndingsDoNotDependOnReadBoundaries(t *testing.T) {
	content := addressExpander.Replace("Wallet\r\n$1\r=\"$2\"\r\n\r\n$3")
	entries, err := book.Read(iotest.OneByteReader(strings.NewReader(content)), book.Columns{}, 1)
	require.NoError(t, err)
	require.Len(t, entries, 3)
	require.Equal(t, common.Address{2}, entries[1].Wallet)
	require.Equal(t, 5, entries[2].Line)
}

func FuzzRead(f *testing.F) {
	f.Add("Title;\nid;wallet\n1;\"$1\"\n", "")
	f.Fuzz(func(t *testing.T, content, column string) {
		entries, err := readBook(content, column)
		require.Equal(t, err == nil, len(entries) > 0)
	})
}

// sweptTimestamp is 15 minutes before the initial time of a synctest bubble.
const sweptTimestamp = 946_684_800 - 900

// cleanRegistry finds every wallet CLEAN, and fails a large batch or one that holds failingWallet.
type cleanRegistry struct {
	bcrv1connect.RegistryServiceClient
	failingWallet string
}

func (r cleanRegistry) BatchGetVerdicts(_ context.Context, request *bcrv1.BatchGetVerdictsRequest) (*bcrv1.BatchGetVerdictsResponse, error) {
	if slices.Contains(request.GetWallets(), r.failingWallet) {
		return nil, errors.New("no quorum")
	}
	if len(request.GetWallets()) > 700 {
		return nil, apierror.New(apierror.LimitExceeded, "the response is too large")
	}
	response := new(bcrv1.BatchGetVerdictsResponse)
	for _, wallet := range request.GetWallets() {
		response.Verdicts = append(response.Verdicts, &bcrv1.Verdict{Wallet: wallet, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN, SweptTimestamp: sweptTimestamp})
	}
	return response, nil
}

func listEntries(entryCount int) []book.Entry {
	entries := make([]book.Entry, entryCount)
	for i := range entries {
		entries[i] = book.Entry{Line: i + 1, Wallet: common.BigToAddress(big.NewInt(int64(i)))}
	}
	return entries
}

func TestVerdictsKeepTheOrderOfTheBook(t *testing.T) {
	entries, reportedCount := listEntries(25_001), 0
	underwriter := book.Underwriter{Registry: cleanRegistry{}, ReportProgress: func(rowCount int) { reportedCount += rowCount }}
	var output bytes.Buffer
	summary, err := underwriter.WriteVerdicts(t.Context(), entries, &output)
	require.NoError(t, err)
	require.Equal(t, "25001 CLEAN", summary.String())
	require.Equal(t, len(entries), reportedCount)
	records, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	require.Len(t, records, 1+len(entries))
	for i, entry := range entries {
		require.Equal(t, []string{fmt.Sprint(entry.Line), hexfield.FormatAddress(entry.Wallet), "CLEAN"}, records[1+i][:3])
	}
}

func TestLastColumnsGiveTheAgeOfTheSweptBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		_, err := book.Underwriter{Registry: cleanRegistry{}, ReportProgress: func(int) {}}.WriteVerdicts(t.Context(), listEntries(1), &output)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(",swept_timestamp,swept_age_seconds\n1,.*,%d,900\n$", sweptTimestamp), output.String())
	})
}

func TestFailedBatchFailsTheBook(t *testing.T) {
	entries := listEntries(50_000)
	underwriter := book.Underwriter{Registry: cleanRegistry{failingWallet: hexfield.FormatAddress(entries[0].Wallet)}}
	var output bytes.Buffer
	_, err := underwriter.WriteVerdicts(t.Context(), entries, &output)
	require.ErrorContains(t, err, "from line 1: no quorum")
	require.Empty(t, output.String())
}

func TestNoOutputCellIsAFormula(t *testing.T) {
	entries, err := readBook("$1\n=1+1\n@SUM(A1);=2\t=3\n", "")
	require.NoError(t, err)
	var output bytes.Buffer
	summary, err := book.Underwriter{Registry: cleanRegistry{}, ReportProgress: func(int) {}}.WriteVerdicts(t.Context(), entries, &output)
	require.NoError(t, err)
	require.Equal(t, book.Invalid, summary.GetWorstKind())
	require.NotRegexp(t, `[,;\t\n]"?[=+@-]`, output.String())
}

func TestKeptColumnsStayText(t *testing.T) {
	underwriter := book.Underwriter{Registry: cleanRegistry{}, Format: book.Format{KeptColumns: []string{"Loan", "Detail"}}, ReportProgress: func(int) {}}
	entries, err := readBook("Loan,Wallet,Detail\n007,$1,=1+1\nL-2,n/a,a;@b\n3,$2\n", "", underwriter.KeptColumns...)
	require.NoError(t, err)
	var output bytes.Buffer
	_, err = underwriter.WriteVerdicts(t.Context(), entries, &output)
	require.NoError(t, err)
	records, err := csv.NewReader(&output).ReadAll()
	require.NoError(t, err)
	for i, expected := range [][]string{{"Loan", "input_Detail"}, {"007", "'=1+1"}, {"L-2", "a;'@b"}, {"3", ""}} {
		require.Equal(t, expected, records[i][15:17])
	}

	underwriter.JSONLines = true
	_, err = underwriter.WriteVerdicts(t.Context(), entries, &output)
	require.NoError(t, err)
	require.Contains(t, output.String(), `"input":{"Detail":"=1+1","Loan":"007"}`)
}

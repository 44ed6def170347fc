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

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/ledger"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// addressExpander turns $1, $2 and $3 into the addresses whose first byte is 1, 2 and 3.
var addressExpander = strings.NewReplacer("$1", common.Address{1}.Hex(), "$2", common.Address{2}.Hex(), "$3", common.Address{3}.Hex())

func readBook(content, column string) ([]book.Entry, error) {
	return book.Read(strings.NewReader(addressExpander.Replace(content)), column)
}

func TestReadFindsTheWalletOfEveryRow(t *testing.T) {
	// expected has "line:first byte" for each entry; the byte is 0 in an invalid one.
	for name, test := range map[string]struct{ content, column, expected string }{
		"no header":             {"$1\n$2\n$1", "", "1:1 2:2 3:1"},
		"title and blank rows":  {"Wallets in Q3\n\nwallet\n$1\n,\n$2\n", "", "4:1 6:2"},
		"semicolons":            {"sep=;\r\nSumme;Konto\r\n1,5;$1\r\n", "", "3:1"},
		"tabs and empty cells":  {"id\tnote\twallet\n1\t\t$1\n", "", "2:1"},
		"carriage returns":      {"wallet,id\r$1,1\r$2,2\r", "", "2:1 3:2"},
		"quotes and padding":    {"note,wallet\n\"a,\nb\", \"$1\"\nc,\u00a0'$2\u200b \n", "", "2:1 4:2"},
		"wallet among tokens":   {"Token,Borrower Address\n$3,$1\n", "", "2:1"},
		"column by header":      {"from,to\n$1,$2\n", "TO", "2:2"},
		"column by number":      {"$1,$2\n", "2", "1:2"},
		"damaged first address": {"0x12\n$1\n", "", "1:0 2:1"},
		"rows without a wallet": {"id,wallet\n1,n/a\n2\n3,$1\n4,1.2E+47\n", "", "2:0 3:0 4:1 5:0"},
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
		{"from,to\n$1,$2\n", "", `columns 1 ("from"), 2 ("to") all hold addresses; choose one with --column`},
		{"from,to\n$1,$2\n", "owner", `no column has the header "owner"`},
		{"$1,\"note\n$2,note\n", "", "record on line 1"},
	} {
		_, err := readBook(test.content, test.column)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzRead(f *testing.F) {
	f.Add("Title;\nid;wallet\n1;\"$1\"\n", "")
	f.Fuzz(func(t *testing.T, content, column string) {
		entries, err := readBook(content, column)
		require.Equal(t, err == nil, len(entries) > 0)
	})
}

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
		response.Verdicts = append(response.Verdicts, &bcrv1.Verdict{Wallet: wallet, Kind: bcrv1.VerdictKind_VERDICT_KIND_CLEAN})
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
		require.Equal(t, []string{fmt.Sprint(entry.Line), ledger.FormatAddress(entry.Wallet), "CLEAN"}, records[1+i][:3])
	}
}

func TestFailedBatchFailsTheBook(t *testing.T) {
	entries := listEntries(50_000)
	underwriter := book.Underwriter{Registry: cleanRegistry{failingWallet: ledger.FormatAddress(entries[0].Wallet)}}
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

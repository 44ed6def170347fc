// Package display renders API messages as text for the command line. No result ends in a newline.
package display

import (
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/ledger"
	"github.com/wuyan-lending/bcr/policy"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// table is rows of tab-separated cells, printed in aligned columns.
type table []string

func (t *table) addRow(format string, args ...any) {
	*t = append(*t, fmt.Sprintf(format, args...))
}

func (t *table) String() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(writer, strings.Join(*t, "\n"))
	writer.Flush()
	return text.String()
}

// FormatBalance describes an account's funds.
func FormatBalance(account common.Address, balance *bcrv1.GetBalanceResponse) string {
	return fmt.Sprintf("Account    %s\nAvailable  %d\nEscrowed   %d", account, balance.GetAvailable(), balance.GetEscrowed())
}

// FormatSupply describes the total supply.
func FormatSupply(supply *bcrv1.GetSupplyResponse) string {
	return fmt.Sprintf("Total      %d\nAvailable  %d\nEscrowed   %d\nBurned     %d",
		supply.GetTotal(), supply.GetAvailable(), supply.GetEscrowed(), supply.GetBurned())
}

// FormatEvent names an event and its position in one line.
func FormatEvent(event *bcrv1.Event) string {
	return fmt.Sprintf("%s at %s", formatEventName(event), ledger.PositionFromProto(event.GetPosition()))
}

func formatEventName(event *bcrv1.Event) string {
	if len(event.GetTopics()) == 0 {
		return "anonymous event"
	}
	return policy.NameEvent(common.HexToAddress(event.GetContract()), common.HexToHash(event.GetTopics()[0]))
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", count, noun)
}

func formatHeights(heights interface {
	GetFromHeight() uint64
	GetThroughHeight() uint64
}) string {
	return fmt.Sprintf("%d to %d", heights.GetFromHeight(), heights.GetThroughHeight())
}

func formatTimestamp(seconds uint64) string {
	return time.Unix(int64(seconds), 0).UTC().Format(time.RFC3339)
}

func formatMilliseconds(milliseconds uint64) string {
	text := (time.Duration(milliseconds) * time.Millisecond).String()
	return strings.NewReplacer("h0m0s", "h", "m0s", "m").Replace(text)
}

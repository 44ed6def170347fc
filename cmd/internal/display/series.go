package display

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const maxListedSeriesItems = 3

// FormatSeriesDefinition describes a series in one line.
func FormatSeriesDefinition(definition *bcrv1.SeriesDefinition) string {
	return fmt.Sprintf("%s, bond %d, window %s", definition.GetName(), definition.GetBond(), formatMilliseconds(definition.GetWindowMs()))
}

// FormatSeriesList describes each series in one row.
func FormatSeriesList(response *bcrv1.ListSeriesResponse) string {
	if len(response.GetSeries()) == 0 {
		return "The registry has no series, so no verdict stays current: see bcr series add."
	}
	rows := table{"ID\tNAME\tSTATE\tBOND\tWINDOW\tFIRST\tFINAL\tSWEPT\tTIP\tGAPS"}
	for _, series := range response.GetSeries() {
		definition, state := series.GetDefinition(), "active"
		if series.GetRetired() {
			state = "retired"
		}
		rows.addRow("%d\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s", series.GetSeriesId(), definition.GetName(), state, definition.GetBond(),
			formatMilliseconds(definition.GetWindowMs()), formatSeriesHeight(definition.FirstHeight), formatSeriesHeight(series.FinalHeight),
			formatSeriesHeight(series.SweptHeight), formatSeriesHeight(series.TipHeight),
			formatSeriesItems(series.GetGaps(), func(gap *bcrv1.EventRange) string { return formatHeights(gap) }))
	}
	if response.GetCheckpoint() == nil {
		return rows.String() + "\n\nNo checkpoint."
	}
	return fmt.Sprintf("%s\n\nCheckpoint at height %d.", &rows, response.GetCheckpoint().GetHeight())
}

func formatSeriesHeight(height *uint64) string {
	if height == nil {
		return "-"
	}
	return strconv.FormatUint(*height, 10)
}

func formatSeriesItems[Item any](items []Item, formatItem func(Item) string) string {
	var texts []string
	for _, item := range items[:min(len(items), maxListedSeriesItems)] {
		texts = append(texts, formatItem(item))
	}
	if len(items) > len(texts) {
		texts = append(texts, fmt.Sprintf("%d more", len(items)-len(texts)))
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}

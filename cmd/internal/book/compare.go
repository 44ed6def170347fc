package book

import (
	"cmp"
	"context"
	"encoding/csv"
	"io"
	"slices"
	"strconv"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

// WriteDifferences writes a CSV row for each entry that is invalid or whose verdict under next differs from that under
// current, and returns their count.
func WriteDifferences(
	ctx context.Context, registry bcrv1connect.RegistryServiceClient, current, next *bcrv1.Policy, entries []Entry, output io.Writer,
) (rowCount int, _ error) {
	writer := csv.NewWriter(output) // Its Error method reports a failed write.
	_ = writer.Write([]string{"line", "wallet", "verdict", "next_verdict", "next_reason"})
	for batch := range slices.Chunk(entries, batchSize) {
		currentRows, currentErr := Underwriter{Registry: registry, Policy: current}.newBatchReader().fetchRows(ctx, 0, batch)
		nextRows, nextErr := Underwriter{Registry: registry, Policy: next}.newBatchReader().fetchRows(ctx, 0, batch)
		if err := cmp.Or(currentErr, nextErr); err != nil {
			return rowCount, err
		}
		for i := range nextRows {
			if row := &nextRows[i]; row.kind != currentRows[i].kind || row.kind == Invalid {
				_ = writer.Write([]string{strconv.Itoa(row.Line), row.Wallet, currentRows[i].Verdict, row.Verdict, row.Reason})
				rowCount++
			}
		}
	}
	writer.Flush()
	return rowCount, writer.Error()
}

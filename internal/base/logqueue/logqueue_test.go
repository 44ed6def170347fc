package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLineReachesAnIdleDestinationBeforeWriteReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var destination bytes.Buffer
		fmt.Fprintln(NewWriter(&destination), "line")
		require.Equal(t, "line\n", destination.String())
	})
}

func TestBlockedDestinationDelaysOneWriteAndDroppedLinesAreCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 7
		reader, destination := io.Pipe()
		writer, startTime := NewWriter(destination), time.Now()
		var expected strings.Builder
		for i := range 1 + maxQueuedBytes/lineBytes {
			fmt.Fprintf(io.MultiWriter(writer, &expected), "%*d\n", lineBytes-1, i)
		}
		for range droppedCount {
			fmt.Fprintln(writer, "excess")
		}
		require.Equal(t, writeTimeout, time.Since(startTime))

		go func() {
			writer.Flush(t.Context())
			destination.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		notice, hasEveryLine := strings.CutPrefix(string(output), expected.String())
		require.True(t, hasEveryLine)
		require.Equal(t, "WARN dropped log lines while the output was blocked count=7\n", notice)
	})
}

package snapshot

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/wuyan-lending/bcr/internal/consensus/replicationpb"
	"github.com/wuyan-lending/bcr/internal/consensus/statemachine"
)

// pacedMachine writes one chunk in each millisecond.
type pacedMachine struct {
	statemachine.StateMachine
	chunkCount int
}

func (m pacedMachine) WriteSnapshotFrom(writer io.Writer, _ []byte) (err error) {
	chunk := make([]byte, stateChunkBytes)
	for i := 0; i < m.chunkCount && err == nil; i++ {
		time.Sleep(time.Millisecond)
		_, err = writer.Write(chunk)
	}
	return err
}

func TestSenderReadsTheLogOnceInEachPollInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const intervalCount = 10
		readCount := 0
		source := &sender{stream: io.Discard, readLog: func(afterIndex uint64) (*pb.LogChunk, error) {
			readCount++
			return &pb.LogChunk{AfterIndex: afterIndex}, nil
		}}
		require.NoError(t, source.sendState(t.Context(), pacedMachine{chunkCount: int(intervalCount * logPollInterval / time.Millisecond)}, nil))
		require.Equal(t, intervalCount, readCount)
	})
}

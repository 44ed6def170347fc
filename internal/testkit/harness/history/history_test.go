package history

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/apierror"
)

func newSampleHistory() *History {
	return &History{
		Setup:         Setup{Seed: 7, WindowMs: 2000},
		Claims:        []Claim{{ID: common.Hash{1}, Members: Members{Truth: OmitsLast, MembersDigest: 1<<64 - 1}}},
		SealWrites:    []Write{{Call: Call{Interval: Interval{10, 20}, CommitIndex: 5}}},
		ClockReads:    []ClockRead{{Call: Call{Interval: Interval{12, 14}, CommitIndex: 4}}, {Call: Call{Interval: Interval{15, 18}, CommitIndex: 6}}},
		Decisions:     []Decision{{Kind: Seal, CommitIndex: 5, ID: common.Hash{1}}},
		QuorumOutages: []Interval{{30, Never}},
	}
}

func encodeHistory(t testing.TB, history *History) []byte {
	t.Helper()
	var encoded bytes.Buffer
	require.NoError(t, history.encodeRecords(json.NewEncoder(&encoded)))
	return encoded.Bytes()
}

func decodeHistory(encoded []byte) (*History, error) {
	return decodeRecords(json.NewDecoder(bytes.NewReader(encoded)))
}

func TestFileRoundTrip(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	require.NoError(t, newSampleHistory().Save(path))
	loaded, err := Load(path)
	require.NoError(t, err)
	require.Equal(t, newSampleHistory(), loaded)
}

func TestTruncatedFileIsAnError(t *testing.T) {
	encoded := bytes.TrimSpace(encodeHistory(t, newSampleHistory()))
	for length := range encoded {
		_, err := decodeHistory(encoded[:length])
		require.Error(t, err)
	}
}

func TestReferenceToUnplannedClaimIsAnError(t *testing.T) {
	history := newSampleHistory()
	history.SealWrites[0].Target = 1
	_, err := decodeHistory(encodeHistory(t, history))
	require.ErrorContains(t, err, "index 1 of 1")
}

func TestTimelineBoundsCommitTimes(t *testing.T) {
	timeline := NewTimeline(newSampleHistory())
	require.Equal(t, Interval{-Never, 14}, timeline.FindCommitInterval(4))
	require.Equal(t, Interval{12, 18}, timeline.FindCommitInterval(5))
	require.Equal(t, Interval{15, Never}, timeline.FindCommitInterval(7))
}

func TestOverlappingOutagesCountOnce(t *testing.T) {
	availability := NewAvailability([]Interval{{15, 30}, {10, 20}, {90, 200}})
	require.EqualValues(t, 70, availability.MeasureAvailableTime(Interval{0, 100}))
}

func TestOutageIsInferredOnlyFromDenseFailures(t *testing.T) {
	inferOutages := func(probeInterval time.Duration) []Interval {
		history := new(History)
		for start := time.Duration(0); start < 5*time.Second; start += probeInterval {
			read := ClockRead{Call: Call{Interval: Interval{start, start + time.Millisecond}}}
			if start >= time.Second && start <= 3*time.Second {
				read.Reason = apierror.NoQuorum
			}
			history.ClockReads = append(history.ClockReads, read)
		}
		return history.InferOutages()
	}
	require.Equal(t, []Interval{{1001 * time.Millisecond, 3 * time.Second}}, inferOutages(20*time.Millisecond))
	require.Empty(t, inferOutages(2*maxProbeGap))
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeHistory(f, newSampleHistory()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if history, err := decodeHistory(encoded); err == nil {
			_, err := decodeHistory(encodeHistory(t, history))
			require.NoError(t, err)
		}
	})
}

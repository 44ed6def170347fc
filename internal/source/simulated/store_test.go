package simulated

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
)

func newExtraEvent(height uint64) ExtraEvent {
	return ExtraEvent{Height: height, Contract: common.Address{1}, Topics: []common.Hash{{2}}, Data: make([]byte, 300)}
}

func TestHeadFollowsWallClockAcrossRestart(t *testing.T) {
	directory, config := t.TempDir(), newPresetChain(t, "small").Config()
	synctest.Test(t, func(t *testing.T) {
		for _, expectedNextHeight := range []uint64{20_000, 20_000 + 5*3600} {
			chain, err := Open(directory, config, nil, 0)
			require.NoError(t, err)
			nextHeight, _, err := chain.Sync(t.Context())
			require.NoError(t, err)
			require.Equal(t, expectedNextHeight, nextHeight)
			require.EqualValues(t, time.Now().Unix(), readBlock(t, chain, nextHeight-1).Timestamp)
			time.Sleep(5 * time.Hour)
		}
	})
}

func TestOpenRejectsDifferentShape(t *testing.T) {
	directory, config := t.TempDir(), newPresetChain(t, "small").Config()
	_, err := Open(directory, config, nil, 0)
	require.NoError(t, err)
	config.Seed++
	_, err = Open(directory, config, nil, 0)
	require.ErrorContains(t, err, "differs from the requested")
}

func TestExtraEventFollowsGeneratedEvents(t *testing.T) {
	const height = 30_000
	original := readBlock(t, newPresetChain(t, "small"), height)
	extended := readBlock(t, newPresetChain(t, "small", newExtraEvent(height)), height)
	require.NoError(t, extended.Validate())
	generatedCount := len(original.Events)
	require.Equal(t, original.Events, extended.Events[:generatedCount])
	extra := extended.Events[generatedCount]
	require.Equal(t, original.Events[generatedCount-1].TxIndex+1, extra.TxIndex)
	require.Equal(t, common.Address{1}, extra.Contract)
	require.EqualValues(t, 300, extra.DataLength)
}

func TestExtraEventsNeverAlterAttestedBlocks(t *testing.T) {
	directory, config := t.TempDir(), newPresetChain(t, "small").Config()
	stored := []ExtraEvent{newExtraEvent(5), newExtraEvent(5)}
	original, err := Open(directory, config, stored, 0)
	require.NoError(t, err)

	for _, rejected := range [][]ExtraEvent{{newExtraEvent(9)}, append(stored, newExtraEvent(5))} {
		_, err = Open(directory, config, rejected, 10)
		require.ErrorContains(t, err, "would alter an attested block")
	}
	for _, accepted := range [][]ExtraEvent{nil, stored, {newExtraEvent(10)}} {
		chain, err := Open(directory, config, accepted, 10)
		require.NoError(t, err)
		require.Equal(t, readBlock(t, original, 5), readBlock(t, chain, 5))
	}
	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Len(t, readBlock(t, loaded, 10).Events, len(readBlock(t, original, 10).Events)+1)
}

const contractField = `"contract":"0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"`

func TestParseExtraEventsNamesInvalidLine(t *testing.T) {
	for expectedError, line := range map[string]string{
		"height is missing": `{` + contractField + `}`,
		"unknown field":     `{"height":1,"topic":[],` + contractField + `}`,
		"checksum":          `{"height":1,` + strings.Replace(contractField, "dE", "de", 1) + `}`,
		"contract":          `{"height":1}`,
		"unexpected text":   `{"height":1,` + contractField + `} {}`,
	} {
		_, err := ParseExtraEvents(strings.NewReader("\n" + line))
		require.ErrorContains(t, err, "line 2: ")
		require.ErrorContains(t, err, expectedError)
	}
}

func FuzzParseExtraEvents(f *testing.F) {
	f.Add(`{"height":1,"data":"0x01",` + contractField + `}`)
	f.Fuzz(func(t *testing.T, text string) {
		events, _ := ParseExtraEvents(strings.NewReader(text))
		for _, event := range events {
			line, err := json.Marshal(event)
			require.NoError(t, err)
			reparsed, err := parseExtraEvent(line)
			require.NoError(t, err)
			require.Equal(t, event.formatKey(), reparsed.formatKey())
		}
	})
}

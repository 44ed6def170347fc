package logarchive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/consensus/core"
	"github.com/wuyan-lending/bcr/internal/node/archive"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcodec"
	"github.com/wuyan-lending/bcr/internal/node/packs/packcore"
	"github.com/wuyan-lending/bcr/internal/registry"
	"github.com/wuyan-lending/bcr/internal/testkit/ledgertest"
	"github.com/wuyan-lending/bcr/internal/testkit/registrytest"
)

const packBytes = 1000

// packFixture is an upload of three sealed packs, and its Replica.
type packFixture struct {
	Replica
	*upload
	archive *testArchive
	state   *registrytest.Registry
	// copies has the packs of the replicas.
	copies map[common.Hash][]byte
	packs  []registry.Pack
	// missingErr is the failure to get a pack that copies lacks.
	missingErr error
}

func newPackFixture(t *testing.T, allowsEviction bool) *packFixture {
	f := &packFixture{archive: newArchive(t), state: registrytest.New(t), copies: map[common.Hash][]byte{}, missingErr: os.ErrNotExist}
	require.NoError(t, f.archive.store.bucket.Initialize(t.Context()))
	f.state.AddBlocks(21, ledgertest.NewEvent(registrytest.Liquidation, registrytest.Borrower))
	f.state.MustApply(registry.EncodeSetArchive("file://"+f.archive.directory, allowsEviction))
	for index := range byte(3) {
		content, seal := bytes.Repeat([]byte{index}, packBytes), f.state.BuildSeal(f.state.NewClaim(0, 20))
		seal.BodyOffset, seal.BodySize = 1, 1
		reference := &registry.PackReference{Name: packcodec.ComputeName(content), Size: packBytes, KeepUntilIndex: 1000}
		f.state.MustApply(registry.EncodeSealBatch(reference, []*registry.Seal{seal}))
		f.copies[reference.Name] = content
	}
	f.upload = &upload{store: f.archive.store, shared: &shared{damagedObjects: prometheus.NewCounter(prometheus.CounterOpts{Name: "damaged"}), config: Config{
		Replica: f, GetView: f.state.Store.View, Archive: new(archive.Client), Logger: slog.New(slog.DiscardHandler),
		GetPack: func(_ context.Context, pack registry.Pack) ([]byte, error) {
			if f.copies[pack.Name] == nil {
				return nil, f.missingErr
			}
			return f.copies[pack.Name], nil
		},
	}}}
	require.NoError(t, f.uploadAllPacks(t))
	var err error
	f.packs, err = f.state.View().ListPacks(0, 3)
	require.NoError(t, err)
	return f
}

// uploadAllPacks continues from the head in a new upload, and waits for its steps.
func (f *packFixture) uploadAllPacks(t *testing.T) error {
	var ctx context.Context
	f.upload, ctx = newUpload(t.Context(), f.shared, f.store, f.getHead())
	err := f.uploadPacks(ctx, f.state.View(), f.state.View().GetPackCount())
	return cmp.Or(f.tasks.Wait(), err)
}

func (f *packFixture) Propose(_ context.Context, _ core.Priority, command []byte) (any, error) {
	return f.state.Apply(command), nil
}

func (f *packFixture) getObjectPath(index int) string {
	return filepath.Join(f.archive.directory, common.Hash{}.Hex()[2:], archive.GetPackKey(f.packs[index].Name))
}

func (f *packFixture) verifyOnce(t *testing.T) (registry.PackNumber, error) {
	_, err := f.verifyPacks(t.Context())
	return f.state.View().GetArchive().VerifiedPackNumber, err
}

func TestHeadCountsThePacksBeforeOneThatFailed(t *testing.T) {
	f := newPackFixture(t, true)
	f.head = head{}
	delete(f.copies, f.packs[1].Name)
	getPack, failingName := f.config.GetPack, f.packs[1].Name
	f.config.GetPack = func(ctx context.Context, pack registry.Pack) ([]byte, error) {
		for pack.Name == failingName && f.getHead().PackNumber == 0 {
			runtime.Gosched() // The failure cancels the other writes.
		}
		return getPack(ctx, pack)
	}
	require.ErrorIs(t, f.uploadAllPacks(t), os.ErrNotExist)
	require.EqualValues(t, 1, f.getHead().PackNumber)
}

func TestOnlyTheFirstUploadLogsItsProgress(t *testing.T) {
	f := newPackFixture(t, false)
	var output bytes.Buffer
	f.config.Logger, f.head = slog.New(slog.NewTextHandler(&output, nil)), head{}
	require.NoError(t, f.uploadAllPacks(t))
	require.Regexp(t, `phase=packs done=\d total=3`, output.String())

	output.Reset()
	f.head.PackNumber, f.head.LogEnd.Index = 0, 1
	require.NoError(t, f.uploadAllPacks(t))
	require.Empty(t, output.String())
}

func TestNoPackIsVerifiedWithoutEviction(t *testing.T) {
	number, err := newPackFixture(t, false).verifyOnce(t)
	require.NoError(t, err)
	require.Zero(t, number)
}

func TestPacksAreVerifiedOnlyOnceTheArchiveHasThemAll(t *testing.T) {
	f := newPackFixture(t, true)
	require.NoError(t, os.WriteFile(f.getObjectPath(1), []byte{9}, 0o600))
	delete(f.copies, f.packs[1].Name)
	number, err := f.verifyOnce(t)
	require.ErrorIs(t, err, errIrreparable)
	require.Zero(t, number)

	f.copies[f.packs[1].Name] = bytes.Repeat([]byte{1}, packBytes)
	f.state.MustApply(registry.EncodeSetArchive("file://"+t.TempDir(), true))
	number, err = f.verifyOnce(t)
	require.ErrorIs(t, err, archive.ErrNotFound, "the objects of the replaced archive must not count")
	require.Zero(t, number)

	f.state.MustApply(registry.EncodeSetArchive("file://"+f.archive.directory, true))
	number, err = f.verifyOnce(t)
	require.NoError(t, err)
	require.EqualValues(t, 3, number)
}

// sealLostPack seals a pack from the archive, which lacks it.
func (f *packFixture) sealLostPack(t *testing.T) (content []byte) {
	content, seal := make([]byte, packBytes+1), f.state.BuildSeal(f.state.NewClaim(0, 20))
	seal.BodyOffset, seal.BodySize = 1, 1
	reference := &registry.PackReference{Name: packcodec.ComputeName(content), Size: packBytes + 1, KeepUntilIndex: 1000, ArchiveIndex: f.state.View().GetArchive().URLIndex}
	f.state.MustApply(registry.EncodeSealBatch(reference, []*registry.Seal{seal}))
	require.NoError(t, f.uploadAllPacks(t))
	return content
}

func TestPackThatWasSealedFromTheArchiveIsReadBack(t *testing.T) {
	f := newPackFixture(t, true)
	content := f.sealLostPack(t)
	require.NoError(t, f.store.bucket.Put(t.Context(), archive.GetPackKey(packcodec.ComputeName(content)), content))
	number, err := f.verifyOnce(t)
	require.NoError(t, err)
	require.EqualValues(t, 4, number)
	require.Equal(t, []bool{false, false, false, false}, f.listKeptPositions(t))
}

// listKeptPositions settles every claim, and reports for each whether a replica from a snapshot has its positions.
func (f *packFixture) listKeptPositions(t *testing.T) (areKept []bool) {
	f.state.AdvanceClock(f.state.NewClaim(0, 20).WindowMs)
	rebuilt := registrytest.New(t)
	require.NoError(t, rebuilt.Store.RestoreSnapshot(bytes.NewReader(takeSnapshot(t, f.state.Store))))
	for sequence := range f.state.View().LastSequence() {
		expected, expectedErr := f.state.View().FindPositions(sequence + 1)
		actual, err := rebuilt.View().FindPositions(sequence + 1)
		require.NoError(t, errors.Join(expectedErr, err))
		if areKept = append(areKept, actual != nil); actual != nil {
			require.Equal(t, expected, actual)
		}
	}
	return areKept
}

func TestLostPacksKeepTheirPositionsAndStopNoOtherEviction(t *testing.T) {
	f := newPackFixture(t, true)
	require.NoError(t, os.Remove(f.getObjectPath(1)))
	delete(f.copies, f.packs[1].Name)
	f.missingErr = packcore.ErrLost
	f.sealLostPack(t)
	seal := f.state.BuildSeal(f.state.NewClaim(0, 20))
	seal.BodyOffset, seal.BodySize = 1, 1
	f.state.MustApply(registry.EncodeSealBatch(&registry.PackReference{Name: f.packs[0].Name, Size: packBytes, KeepUntilIndex: 1000}, []*registry.Seal{seal}))
	require.NoError(t, f.uploadAllPacks(t))
	number, err := f.verifyOnce(t)
	require.NoError(t, err)
	require.EqualValues(t, 5, number)
	require.Equal(t, []bool{false, true, false, true, false}, f.listKeptPositions(t))
	lostNumbers, err := f.state.View().ListLostPacks()
	require.NoError(t, err)
	require.Equal(t, []registry.PackNumber{2, 4}, lostNumbers)
}

func TestScrubRepairsWhatItCanAndContinuesPastTheRest(t *testing.T) {
	f := newPackFixture(t, false)
	require.NoError(t, os.Remove(f.getObjectPath(0)))
	require.NoError(t, os.Remove(f.getObjectPath(2)))
	delete(f.copies, f.packs[0].Name)
	for _, expectedNumber := range []registry.PackNumber{1, 2, 3, 0, 1, 2, 3, 3} { // The third pass waits for scrubInterval.
		_, err := f.scrubPack(t.Context())
		require.NoError(t, err)
		require.Equal(t, expectedNumber, f.getHead().ScrubbedNumber)
	}
	require.FileExists(t, f.getObjectPath(2))
	require.Equal(t, 3, getCounterValue(t, f.damagedObjects))
}

// makeUnreadable replaces a file with a link to itself, which no user can read.
func makeUnreadable(path string) error { return cmp.Or(os.Remove(path), os.Symlink(path, path)) }

func TestScrubCountsAnUnreadablePackAndContinues(t *testing.T) {
	f := newPackFixture(t, true)
	require.NoError(t, cmp.Or(makeUnreadable(f.getObjectPath(0)), os.Remove(f.getObjectPath(2))))
	for range f.packs {
		_, err := f.scrubPack(t.Context())
		require.NoError(t, err)
	}
	require.FileExists(t, f.getObjectPath(2))
	require.Equal(t, 2, getCounterValue(t, f.damagedObjects))

	number, err := f.verifyOnce(t)
	require.ErrorContains(t, err, archive.GetPackKey(f.packs[0].Name))
	require.Zero(t, number, "the replicas must keep an unreadable pack")
}

func TestOnlyARepeatedFailureBesideAReadableMarkerIsUnreadable(t *testing.T) {
	for name, test := range map[string]struct {
		failureCount, outageAtRead int
		isUnreadable               bool
	}{
		"one failure":                  {failureCount: 1},
		"two failures":                 {failureCount: 2, isUnreadable: true},
		"an outage at the first read":  {failureCount: 2, outageAtRead: 1},
		"an outage at the second read": {failureCount: 2, outageAtRead: 2},
	} {
		t.Run(name, func(t *testing.T) {
			a, readCount := newArchive(t), 0
			require.NoError(t, a.store.bucket.Initialize(t.Context()))
			err := readTwice(t.Context(), a.store.bucket, func() error {
				if readCount++; readCount == test.outageAtRead {
					require.NoError(t, os.RemoveAll(a.directory))
				}
				if readCount > test.failureCount {
					return nil
				}
				return os.ErrPermission
			})
			require.Equal(t, test.failureCount == 2, err != nil)
			require.Equal(t, test.isUnreadable, errors.Is(err, errUnreadable))
		})
	}
}

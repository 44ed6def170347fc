package registrytest

import (
	"bytes"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/registry"
)

// ArchiveURL is that of VerifyPacks.
const ArchiveURL = "file:///archive"

// VerifyPacks allows eviction, and records that the archive has every pack but the last unverifiedCount.
func (r *Registry) VerifyPacks(unverifiedCount registry.PackNumber) {
	r.MustApply(registry.EncodeSetArchive(ArchiveURL, true))
	packCount := r.View().GetPackCount()
	r.MustApply(registry.EncodeVerifiedPacks(r.View().GetArchive().URLIndex, packCount-min(packCount, unverifiedCount)))
}

// DropEvictedPositions replaces the state with its own snapshot, which leaves no evicted positions on the disk.
func (r *Registry) DropEvictedPositions() {
	var snapshot bytes.Buffer
	require.NoError(r.t, r.Store.WriteSnapshot(&snapshot))
	require.NoError(r.t, r.Store.RestoreSnapshot(&snapshot))
}

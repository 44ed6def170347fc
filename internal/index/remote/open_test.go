package remote

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/index"
)

func TestIndexOpensBeforeItsWriterHasCreatedTheDirectory(t *testing.T) {
	chain, directory := newChain(), filepath.Join(t.TempDir(), "index")
	opened, closeIndex, err := Open(t.Context(), nil, directory)
	require.NoError(t, err)
	_, err = index.CountScope(t.Context(), opened, newScope(t, chain, 0))
	require.ErrorContains(t, err, directory)

	buildIndex(t, chain, directory, index.Shard{})
	count, err := index.CountScope(t.Context(), opened, newScope(t, chain, 0))
	require.NoError(t, err)
	require.EqualValues(t, 10, count)
	require.NoError(t, closeIndex())
}

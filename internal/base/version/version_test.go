package version_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/base/version"
)

func TestBinaryAndNPMPackageStateOneRelease(t *testing.T) {
	content, err := os.ReadFile("../../../typescript/package.json")
	require.NoError(t, err)
	var manifest struct{ Version string }
	require.NoError(t, json.Unmarshal(content, &manifest))
	release, _, _ := strings.Cut(version.Get(), "+")
	require.Equal(t, "v"+manifest.Version, release)
}

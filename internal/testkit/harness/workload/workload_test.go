package workload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const workloadDirectory = "../../../../workloads"

// loadOverSmoke loads content from the file custom.json, which is beside a copy of smoke.json.
func loadOverSmoke(t *testing.T, content string) (*Workload, error) {
	t.Helper()
	directory := t.TempDir()
	smoke, err := os.ReadFile(filepath.Join(workloadDirectory, "smoke.json"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "smoke.json"), smoke, 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "custom.json"), []byte(content), 0o600))
	return Load(filepath.Join(directory, "custom.json"))
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(workloadDirectory, "*.json"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestExtendsReplacesWholeKeys(t *testing.T) {
	loaded, err := loadOverSmoke(t, `{"extends": "smoke.json", "rate": 7, "mix": [{"share": 0.5}, {"share": 0.5}]}`)
	require.NoError(t, err)
	require.Equal(t, 7.0, loaded.Rate)
	require.Equal(t, 2*time.Second, loaded.Window.Duration)
	require.Equal(t, []SizeClass{{Share: 0.5}, {Share: 0.5}}, loaded.Mix)
}

func TestErrorNamesTheInvalidField(t *testing.T) {
	for fields, expectedMessage := range map[string]string{
		`"rat": 1`:                `unknown field "rat"`,
		`"rate": 0`:               "rate is 0",
		`"window": "soon"`:        `invalid duration "soon"`,
		`"duration": "24h"`:       "rate times duration",
		`"mix": [{"share": 0.5}]`: "the sum of the shares",
		`"mix": [{"share": 1, "min_members": 1, "max_members": 10001, "member_sets": 1}]`: "mix[0].max_members",
		`"mix": [{"share": 1, "min_members": 1, "max_members": 5}]`:                       "mix[0].member_sets",
	} {
		_, err := loadOverSmoke(t, `{"extends": "smoke.json", `+fields+`}`)
		require.ErrorContains(t, err, expectedMessage)
	}
}

func TestCyclicExtendsIsAnError(t *testing.T) {
	_, err := loadOverSmoke(t, `{"extends": "custom.json"}`)
	require.ErrorContains(t, err, "nested")
}

func FuzzDecode(f *testing.F) {
	smoke, err := os.ReadFile(filepath.Join(workloadDirectory, "smoke.json"))
	require.NoError(f, err)
	f.Add(smoke)
	f.Fuzz(func(t *testing.T, content []byte) {
		if decoded, err := decodeWorkload(content); err == nil {
			require.Positive(t, decoded.CountRequests(decoded.Rate))
		}
	})
}

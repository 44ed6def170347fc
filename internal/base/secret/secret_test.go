package secret

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyRootMayShareAReadOnlyFileWithItsGroup(t *testing.T) {
	require.True(t, isPrivate(0o600, 1000))
	require.True(t, isPrivate(0o440, 0))
	require.False(t, isPrivate(0o440, 1000))
	require.False(t, isPrivate(0o444, 0))
}

func TestRedactRemovesOnlySecretInputs(t *testing.T) {
	const pemKey = "-----BEGIN PRIVATE KEY-----\nMC4CAQAw\n-----END PRIVATE KEY-----"
	require.Equal(t, `"[redacted]" [redacted]`, Redact(fmt.Sprintf("%q %[1]s", pemKey), "--key="+pemKey))
	for _, input := range []string{"https://bcr1:7401", "https://bcr1:7401/,https://bcr2:7401/", "0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9", "cluster/operator.token"} {
		require.Equal(t, input, Redact(input, input))
	}
}

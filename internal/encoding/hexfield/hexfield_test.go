package hexfield_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
)

func TestAddressInMixedCaseNeedsItsChecksum(t *testing.T) {
	const address = "0x7d2768dE32b0b80b7a3454c06BdAc94A69DDc7A9"
	for _, text := range []string{address, strings.ToLower(address), strings.ToUpper(address)} {
		parsed, err := hexfield.ParseAddress("wallet", text)
		require.NoError(t, err)
		require.Equal(t, address, parsed.Hex())
	}
	_, err := hexfield.ParseAddress("wallet", strings.Replace(address, "d", "D", 1))
	require.ErrorContains(t, err, "checksum")
	for _, text := range []string{"", "0x", address[2:], address[:41], address + "0", " " + address, address[:41] + "g"} {
		_, err := hexfield.ParseAddress("wallet", text)
		require.ErrorContains(t, err, "wallet: expected 0x and 40 hex digits")
	}
}

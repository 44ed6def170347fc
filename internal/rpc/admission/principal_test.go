package admission

import (
	"net"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHostIsAnIPv4AddressOrAnIPv6Subnet(t *testing.T) {
	for address, expected := range map[string]string{
		"192.0.2.1:1":            "192.0.2.1",
		"[::ffff:192.0.2.1]:1":   "192.0.2.1",
		"[2001:db8:0:1::1234]:1": "2001:db8:0:1::/64",
		"[fe80::1%eth0]:1":       "fe80::/64",
	} {
		require.Equal(t, expected, getHost(net.TCPAddrFromAddrPort(netip.MustParseAddrPort(address)).String()).name)
	}
}

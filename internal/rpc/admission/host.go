package admission

import (
	"net/netip"
	"strings"
)

// ipv6HostPrefixBits is the length of the subnet that one machine usually controls.
const ipv6HostPrefixBits = 64

// GetHost returns the unit by which clients share every limit: the IPv4 address or the IPv6 subnet of address, which
// is the text of a net.TCPAddr.
func GetHost(address string) string {
	if !strings.HasPrefix(address, "[") {
		return address[:max(0, strings.LastIndexByte(address, ':'))]
	}
	parsed, _ := netip.ParseAddrPort(address) // Malformed addresses are all one host.
	return netip.PrefixFrom(parsed.Addr(), ipv6HostPrefixBits).Masked().String()
}

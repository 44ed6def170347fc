package admission

import (
	"context"
	"net/http"
	"net/netip"
	"strings"

	"github.com/wuyan-lending/bcr/internal/base/credential"
)

// ipv6HostPrefixBits is the length of the subnet that one machine usually controls.
const ipv6HostPrefixBits = 64

// principal is the unit by which clients share every limit.
type principal struct {
	// name is an IPv4 address or an IPv6 subnet, or starts with the bytes of a designated account's address.
	name         string
	isDesignated bool
}

// getHost returns the principal of an anonymous client. address is the text of a net.TCPAddr.
func getHost(address string) principal {
	if !strings.HasPrefix(address, "[") {
		return principal{name: address[:max(0, strings.LastIndexByte(address, ':'))]}
	}
	parsed, _ := netip.ParseAddrPort(address) // Malformed addresses are all one host.
	return principal{name: netip.PrefixFrom(parsed.Addr(), ipv6HostPrefixBits).Masked().String()}
}

// identifyPrincipal returns the designated account whose current credential request carries, or else its host.
func (g *Gate) identifyPrincipal(request *http.Request) principal {
	host, token := getHost(request.RemoteAddr), request.Header.Get(credential.Header)
	if token == "" || g.config.IsDesignated == nil {
		return host
	}
	parsed, isCached := g.credentials.Get(token)
	if !isCached {
		ctx, cancel := context.WithTimeout(request.Context(), queueTimeout)
		defer cancel()
		var err error
		parsed, err = runTask(ctx, g.workers[decodeWorkers], host, request.RemoteAddr, func() (credential.Credential, error) {
			return credential.Parse(token, g.config.Audience)
		})
		if err != nil {
			return host
		}
		g.credentials.Add(token, parsed)
	}
	if !parsed.IsCurrent() || !g.config.IsDesignated(parsed.Account) {
		return host
	}
	account := principal{name: string(parsed.Account[:]), isDesignated: true}
	if g.config.SeparatesHosts {
		account.name += host.name
	}
	if carrier, ok := request.Context().Value(connectionKey{}).(*connection); ok {
		carrier.assignTo(account)
	}
	return account
}

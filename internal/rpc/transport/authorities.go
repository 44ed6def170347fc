package transport

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

var errRetiredAuthority = errors.New("the certificate of the other end is of a retired authority")

// AuthorityHash is the SHA-256 hash of a certificate authority's DER certificate.
type AuthorityHash = [sha256.Size]byte

// authority is a certificate authority of Config.Identity. The identity may come from an old disk image, so any but the
// newest one may have been retired since.
type authority struct {
	hash      AuthorityHash
	isRetired atomic.Bool
}

func newAuthorities(identity *pki.PeerIdentity) (authorities []*authority) {
	// The operator may have reordered the file. Only an earlier release wrote equal dates, with the newer authority first.
	for _, certificate := range slices.SortedStableFunc(slices.Values(identity.ListAuthorities()), pki.CompareAge) {
		authorities = append(authorities, &authority{hash: sha256.Sum256(certificate.Raw)})
	}
	return authorities
}

// ListTrustedAuthorities returns the authorities of Config.Identity that are not retired, newest first.
func (t *Transport) ListTrustedAuthorities() (hashes []AuthorityHash) {
	for _, known := range t.authorities {
		if !known.isRetired.Load() {
			hashes = append(hashes, known.hash)
		}
	}
	return hashes
}

// RetireAuthoritiesBefore ends the trust in each authority that is older than all of peerHashes, a peer's result of
// ListTrustedAuthorities, and with it their connections. Adding an authority keeps the older ones, so only a retirement
// yields such a list. It reports whether it retired any.
func (t *Transport) RetireAuthoritiesBefore(peerHashes []AuthorityHash) (hasRetired bool) {
	for index, known := range slices.Backward(t.authorities) {
		if slices.Contains(peerHashes, known.hash) {
			for _, older := range t.authorities[index+1:] {
				hasRetired = !older.isRetired.Swap(true) || hasRetired
			}
			break
		}
	}
	return hasRetired
}

// AcceptOlderGateways admits the gateways of every trusted authority. Until then, only those of the newest one can connect.
func (t *Transport) AcceptOlderGateways() { t.acceptsOlderGateways.Store(true) }

// findAuthority requires the state of a completed handshake, whose chain ends in one of t.authorities.
func (t *Transport) findAuthority(state tls.ConnectionState) *authority {
	chain := state.VerifiedChains[0]
	hash := sha256.Sum256(chain[len(chain)-1].Raw)
	return t.authorities[slices.IndexFunc(t.authorities, func(known *authority) bool { return known.hash == hash })]
}

func (t *Transport) checkGatewayAuthority(socket *secureSocket) error {
	isGateway := pki.ParseGatewayID(socket.secure.ConnectionState().PeerCertificates[0]) != 0
	if !isGateway || socket.authority == t.authorities[0] || t.acceptsOlderGateways.Load() {
		return nil
	}
	return apierror.New(apierror.Recovering, "no majority of the voters has confirmed the authority of the gateway's certificate since replica %d started", t.ID())
}

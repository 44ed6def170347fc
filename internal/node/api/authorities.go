package api

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/rpc/transport"
)

// methodListAuthorities returns one byte, which is 1 if the replica has recovered, and the hashes of the certificate authorities that it trusts.
const methodListAuthorities = "authority.list"

func (s *adminService) handleListAuthorities(context.Context, uint64, []byte) ([]byte, error) {
	response := []byte{0}
	if s.config.Replica.GetStatus().Recovered {
		response[0] = 1
	}
	for _, hash := range s.config.Transport.ListTrustedAuthorities() {
		response = append(response, hash[:]...)
	}
	return response, nil
}

// isAuthorityListUsable reports whether a member's response counts, for a retirement and for the majority alike. A member that has not
// recovered may have retired an authority early, on which the quorum of a recovered replica rests.
func isAuthorityListUsable(response []byte, isRecovered bool) bool {
	return len(response)%sha256.Size == 1 && (response[0] == 1 || !isRecovered)
}

// monitorAuthorities polls the members while the replica trusts several certificate authorities. The files of an old disk
// image equal those of a rotation in progress, so only the members know whether the older authorities are retired.
//
// Gateways of an older authority need the answers of a majority. Its replicas are accepted until a member reports the
// retirement, because in a rotation no majority may be able to form without them.
func (s *adminService) monitorAuthorities(ctx context.Context) {
	endpoint := s.config.Transport
	for len(endpoint.ListTrustedAuthorities()) > 1 {
		responses, hasMajority := s.pollMembers(ctx, methodListAuthorities, nil, func(response []byte) bool {
			return isAuthorityListUsable(response, s.config.Replica.GetStatus().Recovered)
		})
		if ctx.Err() != nil {
			return
		}
		for _, response := range responses {
			var hashes []transport.AuthorityHash
			for hash := range slices.Chunk(response[1:], sha256.Size) {
				hashes = append(hashes, transport.AuthorityHash(hash))
			}
			if endpoint.RetireAuthoritiesBefore(hashes) {
				s.config.Logger.Warn("a member has retired a certificate authority of the genesis file; its certificates are now refused: install the current file")
			}
		}
		if hasMajority {
			endpoint.AcceptOlderGateways()
		}
		_ = wait.Sleep(ctx, memberPollInterval) // The next iteration returns if ctx has ended.
	}
}

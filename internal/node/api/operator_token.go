package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"net/http"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/base/wait"
	"github.com/wuyan-lending/bcr/internal/node/provision"
	"github.com/wuyan-lending/bcr/proto/bcr/v1/bcrv1connect"
)

const (
	// methodGetTokenState takes the hash of an operator token, and returns one byte with its provision.TokenState.
	methodGetTokenState = "token.state"

	retiredTokenMessage = "the replica's genesis file has a retired operator token: install the current file, or run bcr rotate token"
)

// tokenVerdict is what a replica knows about the operator token of its genesis file. After an old disk image, only its peers
// know of a rotation, so it asks them after each start.
type tokenVerdict int32

const (
	tokenUnverified tokenVerdict = iota
	// tokenDisputed means that at least half of the replicas that answered have replaced the token.
	tokenDisputed
	// tokenVerified and tokenRetired last until the process ends, so a rolling rotation affects a replica only at its restart.
	tokenVerified
	tokenRetired
)

func (v tokenVerdict) isFinal() bool { return v >= tokenVerified }

// TokenConfig holds what the markers say about operator tokens.
type TokenConfig struct {
	// States has the state of each token at the replica's start.
	States map[common.Hash]provision.TokenState
	// Markers records a retirement that a peer reports.
	Markers provision.Markers
}

// checkOperatorToken compares hashes, of which the expected one is public, so timing reveals nothing.
func (s *adminService) checkOperatorToken(request *http.Request) error {
	token, ok := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	if !ok || sha256.Sum256([]byte(token)) != s.config.Genesis.OperatorTokenHash {
		if ok && s.getTokenVerdict() == tokenRetired { // It may be the current token, which another replica accepts.
			return apierror.New(apierror.Unavailable, retiredTokenMessage)
		}
		return apierror.New(apierror.PermissionDenied, `the header "Authorization: Bearer TOKEN" must hold the operator's token`)
	}
	switch verdict := s.verifyToken(request.Context()); {
	case verdict == tokenRetired, verdict == tokenDisputed:
		return apierror.New(apierror.PermissionDenied, retiredTokenMessage)
	case verdict == tokenUnverified && request.URL.Path != bcrv1connect.AdminServiceVouchProcedure: // Vouch is for a lack of quorum.
		return cmp.Or[error](s.config.Replica.GetStatus().Refusal,
			apierror.New(apierror.NoQuorum, "no majority of the voters has confirmed the operator token since the replica started"))
	default:
		return nil
	}
}

// getTokenVerdict returns a final verdict, or tokenUnverified.
func (s *adminService) getTokenVerdict() tokenVerdict {
	if s.config.Tokens.States[s.config.Genesis.OperatorTokenHash] != provision.TokenUsable {
		return tokenRetired
	}
	return tokenVerdict(s.finalTokenVerdict.Load())
}

func (s *adminService) handleGetTokenState(_ context.Context, _ uint64, request []byte) ([]byte, error) {
	return []byte{byte(s.config.Tokens.States[common.BytesToHash(request)])}, nil
}

// waitForTokenVerdict polls the peers until the verdict is final or ctx ends.
func (s *adminService) waitForTokenVerdict(ctx context.Context) {
	for !s.verifyToken(ctx).isFinal() {
		if wait.Sleep(ctx, memberPollInterval) != nil {
			return
		}
	}
}

// verifyToken polls the peers unless the verdict is final.
func (s *adminService) verifyToken(ctx context.Context) tokenVerdict {
	if verdict := s.getTokenVerdict(); verdict.isFinal() {
		return verdict
	}
	verdict := decideTokenVerdict(s.fetchTokenStates(ctx))
	if !verdict.isFinal() {
		return verdict
	}
	if s.finalTokenVerdict.CompareAndSwap(int32(tokenUnverified), int32(verdict)) && verdict == tokenRetired {
		s.config.Logger.Error(retiredTokenMessage)
		if err := s.config.Tokens.Markers.RetireToken(s.config.Genesis.OperatorTokenHash); err != nil {
			s.config.Logger.Error("cannot record the retired operator token; make the replica directory writable", "error", err)
		}
	}
	return s.getTokenVerdict()
}

// fetchTokenStates returns the state of this replica's token at this replica and at each member that answers.
func (s *adminService) fetchTokenStates(ctx context.Context) (states []provision.TokenState, hasMajority bool) {
	responses, hasMajority := s.pollMembers(ctx, methodGetTokenState, s.config.Genesis.OperatorTokenHash[:], func(response []byte) bool { return len(response) == 1 })
	states = []provision.TokenState{provision.TokenUsable}
	for _, response := range responses {
		states = append(states, provision.TokenState(response[0]))
	}
	return states, hasMajority
}

// decideTokenVerdict accepts a retirement from any replica, because it originates in bcr rotate token. A replica with an outdated
// genesis file can report the current token as replaced, so that state is put to a vote.
func decideTokenVerdict(states []provision.TokenState, hasMajority bool) tokenVerdict {
	replacedCount := 0
	for _, state := range states {
		if state == provision.TokenRetired {
			return tokenRetired
		}
		if state == provision.TokenReplaced {
			replacedCount++
		}
	}
	switch {
	case 2*replacedCount >= len(states):
		return tokenDisputed
	case hasMajority:
		return tokenVerified
	default:
		return tokenUnverified
	}
}

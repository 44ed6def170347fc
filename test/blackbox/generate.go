package main

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/proto"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	authorizationLifetimeMs = 600_000
	maxExtraWindowMs        = 3000
	maxBondMultiple         = 1500 // The largest claim needs less than this many minimum bonds.
	maxExtraBond            = 1000
)

// scenario generates and sends a few related requests. Only one goroutine uses random.
type scenario struct {
	*load
	random *rand.Rand
}

// generateUniqueBytes does not use the seed, so that runs on one cluster share no salt or account.
func generateUniqueBytes(size int) []byte {
	data := make([]byte, size)
	cryptorand.Read(data)
	return data
}

func generateAddress() string { return hexutil.Encode(generateUniqueBytes(common.AddressLength)) }

func generateAccount() account {
	return newAccount(crypto.ToECDSAUnsafe(generateUniqueBytes(common.HashLength)))
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

func (s *scenario) pickEndpoint() endpoint {
	return endpoint{cluster: s.cluster, replica: s.random.IntN(len(s.replicas)), protocol: s.random.IntN(len(protocolNames))}
}

// pickWriteEndpoint returns a gateway for half of the claims, if there is one.
func (s *scenario) pickWriteEndpoint(request proto.Message) endpoint {
	to := s.pickEndpoint()
	if _, isClaim := request.(*bcrv1.SubmitClaimRequest); isClaim && len(s.gateways) > 0 && s.random.IntN(2) == 0 {
		to.replica = firstGatewayIndex - s.random.IntN(len(s.gateways))
	}
	return to
}

func (s *scenario) pickConsistency() *bcrv1.Consistency {
	minIndex := s.recentIndex.Load() + s.random.Uint64N(3)
	return pickElement(s.random, []*bcrv1.Consistency{
		nil,
		nil,
		{Level: &bcrv1.Consistency_MinCommitIndex{MinCommitIndex: minIndex}},
		{Level: &bcrv1.Consistency_Stale{Stale: true}},
	})
}

// pickSealedClaim picks a claim that has meanAge later seals on average. It returns nil before the first seal.
func (s *scenario) pickSealedClaim(meanAge float64) *bcrv1.Claim {
	return s.sealed.pickRecent(s.random, meanAge)
}

// sharedList is an append-only list that is safe for concurrent use.
type sharedList[Element any] struct {
	mutex    sync.Mutex
	elements []Element
}

func (l *sharedList[Element]) add(element Element) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.elements = append(l.elements, element)
}

func (l *sharedList[Element]) getElements() []Element {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.elements
}

// pickRecent picks an element that has meanAge later ones on average, or the zero value if there is none.
func (l *sharedList[Element]) pickRecent(random *rand.Rand, meanAge float64) (picked Element) {
	if elements, age := l.getElements(), int(random.ExpFloat64()*meanAge); len(elements) > 0 {
		picked = elements[len(elements)-1-age%len(elements)]
	}
	return picked
}

// pickMatch returns a term and subject of a random event, so busy wallets are picked most often.
func (s *scenario) pickMatch() match {
	for {
		if matches := pickElement(s.random, s.chain.events).listMatches(); len(matches) > 1 {
			// A scope has two terms, whose events must fit one claim.
			if picked := pickElement(s.random, matches[1:]); len(s.chain.byMatch[picked]) < maxMemberCount/2 {
				return picked
			}
		}
	}
}

// buildScope returns a scope over every block of the chain.
func (s *scenario) buildScope(subject string, terms ...term) *bcrv1.Scope {
	return &bcrv1.Scope{
		SourceId:      s.initial.GetSource().GetSourceId(),
		FromHeight:    s.chain.firstHeight,
		ThroughHeight: s.chain.getEndHeight() - 1,
		Subject:       subject,
		Filter:        buildFilter(terms),
	}
}

// pickNonEmptyScope returns a scope that has at least one event, and fewer than maxMemberCount.
func (s *scenario) pickNonEmptyScope() *bcrv1.Scope {
	picked, other := s.pickMatch(), s.pickMatch().term
	eventCount := len(s.chain.byMatch[picked]) + len(s.chain.byMatch[match{other, picked.subject}])
	if !canHoldSubject(other.slot, picked.subject[:]) || eventCount >= maxMemberCount {
		other = picked.term
	}
	return s.buildScope(hexutil.Encode(picked.subject[:]), picked.term, other)
}

// pickBuiltinScope returns a wallet's scope under the built-in filter, with at most maxMemberCount events. pickMatch bounds
// the events of one term only.
func (s *scenario) pickBuiltinScope() *bcrv1.Scope {
	if subject := s.pickMatch().subject; s.random.IntN(2) == 0 && canHoldSubject(firstDataSlot, subject[:]) {
		if scope := s.buildScope(hexutil.Encode(subject[:]), s.chain.builtinTerms...); len(s.chain.selectEvents(scope)) <= maxMemberCount {
			return scope
		}
	}
	return s.buildScope(generateAddress(), s.chain.builtinTerms...)
}

// splitScope divides scope by heights or by terms. Two height ranges overlap, adjoin, or miss one block.
func (s *scenario) splitScope(scope *bcrv1.Scope) []*bcrv1.Scope {
	subject, terms := scope.GetSubject(), listTerms(scope.GetFilter())
	if s.random.IntN(3) == 0 || len(s.chain.blocks) < 3 {
		return []*bcrv1.Scope{s.buildScope(subject, terms[:1]...), s.buildScope(subject, terms[1:]...)}
	}
	lower, upper := s.buildScope(subject, terms...), s.buildScope(subject, terms...)
	lower.ThroughHeight = lower.FromHeight + uint64(s.random.IntN(len(s.chain.blocks)-2))
	upper.FromHeight = lower.ThroughHeight + s.random.Uint64N(3)
	return []*bcrv1.Scope{lower, upper}
}

func (l *load) buildAuthorization(signer account) *bcrv1.Authorization {
	return &bcrv1.Authorization{
		Account:       signer.address,
		RegistryId:    l.initial.GetRegistryId(),
		RegistryEpoch: l.initial.GetRegistryEpoch(),
		Salt:          hexutil.Encode(generateUniqueBytes(common.HashLength)),
		ExpiryClockMs: l.clockMs.Load() + authorizationLifetimeMs,
	}
}

// pickPolicy returns a policy for the filter and heights of scope, which claim just meets or just fails.
func (s *scenario) pickPolicy(claim *bcrv1.Claim, scope *bcrv1.Scope) *bcrv1.Policy {
	policy := &bcrv1.Policy{
		Filter:           scope.GetFilter(),
		AllowNonstandard: true,
		FirstHeight:      scope.GetFromHeight(),
		Target:           &bcrv1.Policy_ThroughHeight{ThroughHeight: scope.GetThroughHeight()},
		MinBond:          pickElement(s.random, []uint64{0, 0, 0, claim.GetBond(), claim.GetBond() + 1}),
		MinWindowMs:      pickElement(s.random, []uint64{0, 0, 0, claim.GetWindowMs(), claim.GetWindowMs() + 1}),
	}
	if s.random.IntN(3) == 0 {
		policy.Target = &bcrv1.Policy_ThroughTimestamp{ThroughTimestamp: s.chain.timestamps[scope.GetThroughHeight()]}
	}
	if slices.Equal(listTerms(scope.GetFilter()), s.chain.builtinTerms) {
		policy.Builtin, policy.Filter = s.builtinName, nil
	}
	return policy
}

// pickPosition returns the position of an event in scope, of one next to it, or of any event.
func (s *scenario) pickPosition(scope *bcrv1.Scope) *bcrv1.Position {
	picked := pickElement(s.random, append(s.chain.selectEvents(scope), pickElement(s.random, s.chain.events)))
	logIndex := max(picked.logIndex+s.random.Uint32N(3), 1) - 1
	return &bcrv1.Position{Height: picked.height, TxIndex: picked.txIndex, LogIndex: logIndex}
}

func (s *scenario) pickBond() uint64 {
	return s.initial.GetLimits().GetMinBond()*maxBondMultiple + s.random.Uint64N(maxExtraBond)
}

func (s *scenario) pickWindowMs() uint64 {
	return s.initial.GetLimits().GetMinWindowMs() + s.random.Uint64N(maxExtraWindowMs)
}

func (s *scenario) buildClaim(signer account, scope *bcrv1.Scope, members []*event) *bcrv1.SubmitClaimRequest {
	claim := &bcrv1.Claim{
		Authorization: s.buildAuthorization(signer),
		Scope:         scope,
		Bond:          s.pickBond(),
		WindowMs:      s.pickWindowMs(),
		MemberCount:   uint32(len(members)),
		MembersRoot:   computeMembersRoot(members),
	}
	provenMembers := s.chain.packProvenMembers(members)
	if len(members) > 0 && s.random.IntN(3) == 0 {
		provenMembers = compressProvenMembers(provenMembers, members)
	}
	return &bcrv1.SubmitClaimRequest{Claim: claim, Signature: signer.signDigest(computeClaimID(claim)), ProvenMembers: provenMembers}
}

func (s *scenario) buildTransfer(signer account, recipient string, amount uint64) *bcrv1.SubmitTransferRequest {
	transfer := &bcrv1.Transfer{Authorization: s.buildAuthorization(signer), Recipient: recipient, Amount: amount}
	return &bcrv1.SubmitTransferRequest{Transfer: transfer, Signature: signer.signDigest(computeTransferID(transfer))}
}

// flipBit returns a copy of data with one random bit inverted.
func (s *scenario) flipBit(data []byte) []byte {
	altered := slices.Clone(data)
	altered[s.random.IntN(len(altered))] ^= 1 << s.random.IntN(8)
	return altered
}

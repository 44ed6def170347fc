package sealing

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
)

// encodedClaimBytes is the size of a claim without a subject: an address, four hashes and nine numbers.
const encodedClaimBytes = common.AddressLength + 4*common.HashLength + 9*8

// encodeClaim returns the fields of statement but its filter, in a fixed layout. The API's form has them as hexadecimal text, which
// would cost a replica more than checking the claim.
func encodeClaim(statement *claim.Claim) []byte {
	encoded := append(make([]byte, 0, encodedClaimBytes+common.AddressLength), statement.Account[:]...)
	for _, hash := range [...]*common.Hash{&statement.RegistryID, &statement.Salt, &statement.SourceID, &statement.MembersRoot} {
		encoded = append(encoded, hash[:]...)
	}
	for _, number := range [...]uint64{
		statement.RegistryEpoch, statement.ExpiryClockMs, statement.FromHeight, statement.ThroughHeight, statement.Bond, statement.WindowMs,
		uint64(statement.FromLogIndex), uint64(statement.EndLogIndex), uint64(statement.MemberCount),
	} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	if statement.Subject != nil {
		encoded = append(encoded, statement.Subject[:]...)
	}
	return encoded
}

// decodeClaim is the inverse of encodeClaim. The result has a valid scope and at most claim.MaxMembers members.
func decodeClaim(encoded []byte, filter *claim.Filter) (*claim.Claim, error) {
	if len(encoded) != encodedClaimBytes && len(encoded) != encodedClaimBytes+common.AddressLength {
		return nil, fmt.Errorf("the claim has %d bytes, expected %d and an optional subject", len(encoded), encodedClaimBytes)
	}
	statement := &claim.Claim{Scope: claim.Scope{Filter: filter}}
	encoded = encoded[copy(statement.Account[:], encoded):]
	for _, hash := range [...]*common.Hash{&statement.RegistryID, &statement.Salt, &statement.SourceID, &statement.MembersRoot} {
		encoded = encoded[copy(hash[:], encoded):]
	}
	var fromLogIndex, endLogIndex, memberCount uint64
	for _, number := range [...]*uint64{
		&statement.RegistryEpoch, &statement.ExpiryClockMs, &statement.FromHeight, &statement.ThroughHeight, &statement.Bond, &statement.WindowMs,
		&fromLogIndex, &endLogIndex, &memberCount,
	} {
		*number, encoded = binary.BigEndian.Uint64(encoded), encoded[8:]
	}
	statement.FromLogIndex, statement.EndLogIndex, statement.MemberCount = uint32(fromLogIndex), uint32(endLogIndex), uint32(memberCount)
	if len(encoded) > 0 {
		statement.Subject = new(common.Address(encoded))
	}
	if memberCount > claim.MaxMembers {
		return nil, fmt.Errorf("the claim has %d members, expected at most %d", memberCount, claim.MaxMembers)
	}
	return statement, statement.Validate()
}

// Package sealcodec encodes the seals of a batch. They are nearly all of the log, each byte of which the leader sends to every follower.
// See journal/log-size.md.
//
//	seal: a bit for each number that differs from that of the previous seal (varint), the zigzag difference of each such number (varints),
//	      claim id, account, salt, signature, subject unless it is absent or the account, members root unless there is no member, Events
//
// The Positions of the seals are concatenated apart from them. The thread that decodes a batch reads none, so its reads are sequential.
package sealcodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/ethereum/go-ethereum/common"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
)

// Seal is one claim of a batch.
type Seal struct {
	// Claim lacks the fields that apply sets.
	Claim *registrypb.Claim
	// ContextIndex selects an element of registrypb.SealBatch.Contexts.
	ContextIndex uint64
	IsAllWallet  bool
	Positions    Positions
	// Events is the last matches of a claim with a subject, or every member of an all-wallet claim.
	Events Events
	// AbsentAtIndex is a commit index at which the claim id had no stored result.
	AbsentAtIndex uint64
	// FirstUnseenSequence is that of bcrv1.SubmitClaimRequest.
	FirstUnseenSequence uint64
}

// These say how a seal names its subject.
const (
	otherSubject = iota
	accountSubject
	noSubject
	allWallets
)

// numbers is in the order of the format, in which the ones that change most often come first, so that their bits take few bytes.
type numbers [21]uint64

func (s *Seal) listNumbers() numbers {
	record, subjectKind := s.Claim, uint64(otherSubject)
	switch {
	case s.IsAllWallet:
		subjectKind = allWallets
	case len(record.GetSubject()) == 0:
		subjectKind = noSubject
	case bytes.Equal(record.GetSubject(), record.GetAccount()):
		subjectKind = accountSubject
	}
	return numbers{
		record.GetFromHeight(), record.GetThroughHeight(), record.GetThroughTimestamp(), record.GetBond(), s.FirstUnseenSequence, record.GetExpiryClockMs(), record.GetCheckpointHeight(),
		s.ContextIndex, uint64(record.GetMemberCount()), uint64(record.GetBodyOffset()), uint64(record.GetBodySize()), uint64(len(s.Positions)), uint64(len(s.Events)),
		s.AbsentAtIndex, subjectKind, record.GetWindowMs(), record.GetRegistryEpoch(), record.GetAttestorEpoch(),
		uint64(record.GetFromLogIndex()), uint64(record.GetEndLogIndex()), record.GetPrecedingTimestamp(),
	}
}

const subjectKindIndex = 14

// Encoder encodes the seals of one batch.
type Encoder struct {
	Seals, Positions []byte
	previous         numbers
}

// AddSeal requires that each of the byte fields of seal.Claim has its full size, or is absent where the format omits it.
func (e *Encoder) AddSeal(seal *Seal) {
	current, record := seal.listNumbers(), seal.Claim
	var changedBits uint64
	differences := make([]byte, 0, len(numbers{})*binary.MaxVarintLen64)
	for i, number := range current {
		if number != e.previous[i] {
			changedBits, differences = changedBits|1<<i, binary.AppendVarint(differences, int64(number-e.previous[i]))
		}
	}
	e.Seals, e.previous = append(binary.AppendUvarint(e.Seals, changedBits), differences...), current
	e.Positions = append(e.Positions, seal.Positions...)
	var subject []byte
	if current[subjectKindIndex] == otherSubject {
		subject = record.GetSubject()
	}
	for _, field := range [...][]byte{record.GetId(), record.GetAccount(), record.GetSalt(), record.GetSignature(), subject, record.GetMembersRoot(), seal.Events} {
		e.Seals = append(e.Seals, field...)
	}
}

// Decoder is the inverse of an Encoder.
type Decoder struct {
	reader, positions byteReader
	current           numbers
}

// NewDecoder returns a decoder whose seals alias its arguments.
func NewDecoder(seals, positions []byte) Decoder {
	return Decoder{reader: byteReader{unread: seals}, positions: byteReader{unread: positions}}
}

// DecodeSeal replaces the content of record, and returns the next seal, whose Claim it is. No seal is valid after one that is not.
func (d *Decoder) DecodeSeal(record *registrypb.Claim) (_ Seal, isValid bool) {
	reader, n := &d.reader, &d.current
	for changedBits := reader.readVarint() % (1 << len(n)); changedBits != 0; changedBits &= changedBits - 1 {
		n[bits.TrailingZeros64(changedBits)] += uint64(protowire.DecodeZigZag(reader.readVarint()))
	}
	*record = registrypb.Claim{
		FromHeight: n[0], ThroughHeight: n[1], ThroughTimestamp: n[2], Bond: n[3], ExpiryClockMs: n[5], CheckpointHeight: n[6],
		MemberCount: uint32(n[8]), BodyOffset: uint32(n[9]), BodySize: uint32(n[10]), WindowMs: n[15], RegistryEpoch: n[16], AttestorEpoch: n[17],
		FromLogIndex: uint32(n[18]), EndLogIndex: uint32(n[19]), PrecedingTimestamp: n[20],
	}
	record.Id, record.Account = reader.readBytes(common.HashLength), reader.readBytes(common.AddressLength)
	record.Salt, record.Signature = reader.readBytes(common.HashLength), reader.readBytes(uint64(len(claim.Signature{})))
	switch n[subjectKindIndex] {
	case otherSubject:
		record.Subject = reader.readBytes(common.AddressLength)
	case accountSubject:
		record.Subject = record.GetAccount()
	}
	if record.GetMemberCount() > 0 {
		record.MembersRoot = reader.readBytes(common.HashLength)
	}
	seal := Seal{
		Claim: record, FirstUnseenSequence: n[4], ContextIndex: n[7], Positions: d.positions.readBytes(n[11]), Events: reader.readBytes(n[12]),
		AbsentAtIndex: n[13], IsAllWallet: n[subjectKindIndex] == allWallets,
	}
	return seal, !reader.isTruncated && !d.positions.isTruncated
}

package main

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"google.golang.org/protobuf/encoding/protowire"

	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// slotNames is indexed by a slot's bit in a slot mask.
var slotNames = []string{
	"", "topic1", "topic2", "topic3", "data0", "data1", "data2", "data3", "data4", "data5", "data6", "data7",
}

// buildFilter returns a filter with one clause for each term.
func buildFilter(terms []term) *bcrv1.Filter {
	filter := &bcrv1.Filter{}
	for _, item := range terms {
		clause := &bcrv1.Clause{Contracts: []string{item.contract.Hex()}, Topic0S: []string{item.topic0.Hex()}}
		if item.slot != 0 {
			clause.Slots = []string{slotNames[item.slot]}
		}
		filter.Clauses = append(filter.Clauses, clause)
	}
	return filter
}

// listTerms expands the clauses of filter.
func listTerms(filter *bcrv1.Filter) []term {
	var terms []term
	for _, clause := range filter.GetClauses() {
		slots := clause.GetSlots()
		if len(slots) == 0 {
			slots = slotNames[:1]
		}
		for _, contract := range clause.GetContracts() {
			for _, topic0 := range clause.GetTopic0S() {
				for _, slot := range slots {
					terms = append(terms,
						term{common.HexToAddress(contract), common.HexToHash(topic0), slices.Index(slotNames, slot)})
				}
			}
		}
	}
	return terms
}

// encodeFilter returns the canonical encoding of filter.
func encodeFilter(filter *bcrv1.Filter) []byte {
	if len(filter.GetClauses()) == 0 {
		return filter.GetEncoded()
	}
	masks := map[term]uint16{}
	for _, item := range listTerms(filter) {
		masks[term{contract: item.contract, topic0: item.topic0}] |= 1 << item.slot
	}
	contractsByPrefix := map[string][]common.Address{}
	for pair, mask := range masks {
		prefix := string(binary.BigEndian.AppendUint16(pair.topic0.Bytes(), mask))
		contractsByPrefix[prefix] = append(contractsByPrefix[prefix], pair.contract)
	}
	var encoded []byte
	for _, prefix := range slices.Sorted(maps.Keys(contractsByPrefix)) {
		contracts := contractsByPrefix[prefix]
		slices.SortFunc(contracts, common.Address.Cmp)
		encoded = binary.BigEndian.AppendUint16(append(encoded, prefix...), uint16(len(contracts)))
		for _, contract := range contracts {
			encoded = append(encoded, contract[:]...)
		}
	}
	return encoded
}

// decodeFilter returns the terms of an encoded filter. It ignores a truncated clause or contract.
func decodeFilter(encoded []byte) []term {
	const headerSize = common.HashLength + 2 + 2
	var terms []term
	for len(encoded) >= headerSize {
		topic0, mask := common.Hash(encoded), binary.BigEndian.Uint16(encoded[common.HashLength:])
		count := binary.BigEndian.Uint16(encoded[headerSize-2:])
		for encoded = encoded[headerSize:]; count > 0 && len(encoded) >= common.AddressLength; count-- {
			for slot := range slotNames {
				if mask&(1<<slot) != 0 {
					terms = append(terms, term{common.Address(encoded), topic0, slot})
				}
			}
			encoded = encoded[common.AddressLength:]
		}
	}
	return terms
}

func hashBytes(parts ...[]byte) []byte {
	sum := sha256.Sum256(slices.Concat(parts...))
	return sum[:]
}

// buildTree returns the levels of the Merkle tree over events, from the leaves to the top.
func buildTree(events []*event) [][][]byte {
	var level [][]byte
	for _, leaf := range events {
		var padding []byte
		if len(leaf.packed) == 2*common.HashLength {
			padding = []byte{0}
		}
		level = append(level, hashBytes(leaf.packed, padding))
	}
	levels := [][][]byte{level}
	for len(level) > 1 {
		var parents [][]byte
		for pair := range slices.Chunk(level, 2) {
			parent := pair[0]
			if len(pair) == 2 {
				parent = hashBytes(pair...)
			}
			parents = append(parents, parent)
		}
		level, levels = parents, append(levels, parents)
	}
	return levels
}

func computeMembersRoot(members []*event) string {
	top := encodeWord(0)
	if len(members) > 0 {
		levels := buildTree(members)
		top = levels[len(levels)-1][0]
	}
	return hexutil.Encode(hashBytes(top, encodeWord(uint64(len(members)))))
}

// buildMultiproof proves the leaves of block at the ascending indexes, which it overwrites.
func buildMultiproof(block []*event, indexes []int) []byte {
	var proof []byte
	for _, level := range buildTree(block) {
		indexes = slices.Compact(indexes)
		for _, index := range indexes {
			sibling := index ^ 1
			if _, isKnown := slices.BinarySearch(indexes, sibling); !isKnown && sibling < len(level) {
				proof = append(proof, level[sibling]...)
			}
		}
		for i := range indexes {
			indexes[i] /= 2
		}
	}
	return proof
}

func packEvents(events []*event) (packed []byte) {
	for _, item := range events {
		packed = append(packed, item.packed...)
	}
	return packed
}

// packProvenMembers returns the proven_members encoding of members.
func (c *chain) packProvenMembers(members []*event) []byte {
	if len(members) == 0 {
		return nil
	}
	packed := append(binary.BigEndian.AppendUint32(nil, uint32(len(members))), packEvents(members)...)
	indexesByHeight := map[uint64][]int{}
	for _, member := range members {
		indexesByHeight[member.height] = append(indexesByHeight[member.height], int(member.logIndex))
	}
	var proofs []byte
	for _, height := range slices.Sorted(maps.Keys(indexesByHeight)) {
		packed = binary.BigEndian.AppendUint32(packed, uint32(len(c.getBlock(height))))
		proofs = append(proofs, buildMultiproof(c.getBlock(height), indexesByHeight[height])...)
	}
	return append(packed, proofs...)
}

// packPositions returns the positions encoding of members.
func packPositions(members []*event) []byte {
	const runLength = 64
	if len(members) == 0 {
		return nil
	}
	header := binary.AppendUvarint(nil, uint64(len(members)))
	var runs []byte
	for run := range slices.Chunk(members, runLength) {
		if len(runs) > 0 {
			header = binary.BigEndian.AppendUint32(header, uint32(len(runs)))
		}
		var previousHeight uint64
		for _, member := range run {
			for _, value := range []uint64{member.height - previousHeight, uint64(member.txIndex), uint64(member.logIndex)} {
				runs = binary.AppendUvarint(runs, value)
			}
			previousHeight = member.height
		}
	}
	return append(header, runs...)
}

type sweepRecord struct {
	memberCount, sequence, sealIndex, filterID uint64
	fromHeight, throughHeight, deadlineClockMs uint64
	fromLogIndex, endLogIndex                  uint64
	subject                                    string
}

// splitRecordFlag, in the first varint of a sweep record, announces its log indexes.
const splitRecordFlag = 1 << 20

// decodeSweepRecords decodes the records that follow previous. It reports false if packed is malformed.
func decodeSweepRecords(packed []byte, previous sweepRecord) (records []sweepRecord, isValid bool) {
	isValid = true
	readVarint := func() uint64 {
		value, size := binary.Uvarint(packed)
		packed, isValid = packed[max(size, 0):], isValid && size > 0
		return value
	}
	readDelta := func(base uint64) uint64 { return base + uint64(protowire.DecodeZigZag(readVarint())) }
	for isValid && len(packed) > 0 {
		header := readVarint()
		startsBatch, hasSubject := header&2 != 0, header&1 != 0
		if startsBatch {
			previous = sweepRecord{}
		}
		record := sweepRecord{
			memberCount: header &^ splitRecordFlag / 4, sequence: readDelta(previous.sequence), sealIndex: readDelta(previous.sealIndex),
			filterID: readVarint(), fromHeight: readVarint(), throughHeight: readDelta(previous.throughHeight),
			deadlineClockMs: readDelta(previous.deadlineClockMs),
		}
		if header&splitRecordFlag != 0 {
			record.fromLogIndex, record.endLogIndex = readVarint(), readVarint()
		}
		if hasSubject {
			if len(packed) < common.AddressLength {
				return nil, false
			}
			record.subject, packed = hexutil.Encode(packed[:common.AddressLength]), packed[common.AddressLength:]
		}
		records, previous = append(records, record), record
	}
	return records, isValid
}

// encodeCheckpoint returns the message that attestors sign.
func encodeCheckpoint(checkpoint *bcrv1.Checkpoint) []byte {
	return slices.Concat([]byte("bcr checkpoint v1\x00"), parseWord(checkpoint.GetSourceId()),
		binary.BigEndian.AppendUint64(nil, checkpoint.GetAttestorEpoch()), binary.BigEndian.AppendUint64(nil, checkpoint.GetHeight()),
		parseWord(checkpoint.GetHeaderHash()), parseWord(checkpoint.GetHeadersRoot()))
}

// encodeWord returns value as a big-endian u256.
func encodeWord(value uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 24), value)
}

// parseWord returns a hex address or hash, left-padded to 32 bytes.
func parseWord(text string) []byte { return common.HexToHash(text).Bytes() }

func hashStruct(typeText string, fields ...[]byte) []byte {
	return crypto.Keccak256(crypto.Keccak256([]byte(typeText)), slices.Concat(fields...))
}

// computeDigest returns the EIP-712 digest of structHash in the registry's domain.
func computeDigest(structHash []byte) []byte {
	domain := hashStruct("EIP712Domain(string name,string version)", crypto.Keccak256([]byte("bcr")), crypto.Keccak256([]byte("1")))
	return crypto.Keccak256([]byte{0x19, 0x01}, domain, structHash)
}

// hashTypedData returns the EIP-712 digest of a request that starts with the fields of authorization.
func hashTypedData(typeName, fieldTypes string, authorization *bcrv1.Authorization, fields ...[]byte) string {
	const authorizationTypes = "address account,bytes32 registryId,uint64 registryEpoch,bytes32 salt,uint64 expiryClockMs,"
	return hexutil.Encode(computeDigest(hashStruct(typeName+"("+authorizationTypes+fieldTypes+")",
		parseWord(authorization.GetAccount()), parseWord(authorization.GetRegistryId()),
		encodeWord(authorization.GetRegistryEpoch()), parseWord(authorization.GetSalt()),
		encodeWord(authorization.GetExpiryClockMs()), slices.Concat(fields...))))
}

func computeClaimID(claim *bcrv1.Claim) string {
	scope := claim.GetScope()
	var hasSubject uint64
	if scope.GetSubject() != "" {
		hasSubject = 1
	}
	const fieldTypes = "bytes32 sourceId,uint64 fromHeight,uint64 throughHeight,bool hasSubject,address subject," +
		"bytes32 filterHash,uint64 bond,uint64 windowMs,uint32 memberCount,bytes32 membersRoot"
	typeName, logIndexTypes, logIndexes := "Claim", "", []byte(nil)
	if scope.GetFromLogIndex() != 0 || scope.GetEndLogIndex() != 0 {
		typeName, logIndexTypes = "SplitClaim", ",uint32 fromLogIndex,uint32 endLogIndex"
		logIndexes = slices.Concat(encodeWord(uint64(scope.GetFromLogIndex())), encodeWord(uint64(scope.GetEndLogIndex())))
	}
	return hashTypedData(typeName, fieldTypes+logIndexTypes, claim.GetAuthorization(),
		parseWord(scope.GetSourceId()), encodeWord(scope.GetFromHeight()), encodeWord(scope.GetThroughHeight()),
		encodeWord(hasSubject), parseWord(scope.GetSubject()), hashBytes(encodeFilter(scope.GetFilter())),
		encodeWord(claim.GetBond()), encodeWord(claim.GetWindowMs()),
		encodeWord(uint64(claim.GetMemberCount())), parseWord(claim.GetMembersRoot()), logIndexes)
}

func computeTransferID(transfer *bcrv1.Transfer) string {
	return hashTypedData("Transfer", "address recipient,uint64 amount", transfer.GetAuthorization(),
		parseWord(transfer.GetRecipient()), encodeWord(transfer.GetAmount()))
}

// account is a key with its address in lower case, as the registry prints it.
type account struct {
	key     *ecdsa.PrivateKey
	address string
}

func newAccount(key *ecdsa.PrivateKey) account {
	return account{key, hexutil.Encode(crypto.PubkeyToAddress(key.PublicKey).Bytes())}
}

func (a account) signDigest(digest string) string {
	signature, err := crypto.Sign(parseWord(digest), a.key)
	if err != nil {
		panic(err) // The digest has 32 bytes and the key is valid.
	}
	return hexutil.Encode(signature)
}

package sealcodec_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/sealcodec"
	"github.com/wuyan-lending/bcr/ledger"
)

// drawNumber returns a number of up to maxBits bits, each bit count of which is equally likely.
func drawNumber(random *rand.Rand, maxBits int) uint64 {
	return random.Uint64() >> (64 - random.IntN(maxBits+1))
}

func drawBytes(random *rand.Rand, size int) []byte {
	drawn := make([]byte, size)
	for i := random.IntN(2) * random.IntN(size+1); i < size; i++ {
		drawn[i] = byte(random.Uint32())
	}
	return drawn
}

// drawPositions returns ascending positions, of which a random share is in the previous one's block.
func drawPositions(random *rand.Rand) (positions []ledger.Position) {
	heightBits, indexBits, sharedRatio := random.IntN(38), random.IntN(33), random.Float64()
	var current ledger.Position
	for i := range 1 + random.IntN(600) {
		if i > 0 && random.Float64() < sharedRatio && max(current.TxIndex, current.LogIndex) < math.MaxUint32-1<<10 {
			current.TxIndex, current.LogIndex = current.TxIndex+uint32(drawNumber(random, 9)), current.LogIndex+1+uint32(drawNumber(random, 9))
		} else {
			current = ledger.Position{Height: current.Height + min(uint64(i), 1) + drawNumber(random, heightBits), TxIndex: uint32(drawNumber(random, indexBits)), LogIndex: uint32(drawNumber(random, indexBits))}
		}
		positions = append(positions, current)
	}
	return positions
}

func TestCompressedPositionsAnswerAsThePlainOnes(t *testing.T) {
	random, shorterCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 1000 {
		positions := drawPositions(random)
		plain := claim.EncodePositions(positions)
		compressed := sealcodec.CompressPositions(plain)
		require.LessOrEqual(t, len(compressed), len(plain))
		shorterCount += min(len(plain)-len(compressed), 1)
		require.Equal(t, plain, compressed.Decompress())
		require.Equal(t, len(positions), compressed.GetCount())
		for range 8 {
			probe := positions[random.IntN(len(positions))]
			probe.Height, probe.LogIndex = probe.Height+drawNumber(random, 1), probe.LogIndex+uint32(drawNumber(random, 1))
			require.Equal(t, plain.Contains(probe), compressed.Contains(probe))
			require.True(t, slices.Equal(slices.Collect(plain.VisitFrom(probe.Height)), slices.Collect(compressed.VisitFrom(probe.Height))))
		}
	}
	require.Greater(t, shorterCount, 200)
}

func TestEveryMemberOfAFullClaimIsFoundInFewerBytes(t *testing.T) {
	random, positions, height := rand.New(rand.NewPCG(1, 2)), make([]ledger.Position, claim.MaxMembers), uint64(ledger.MaxHeight-1<<30)
	for i := range positions {
		txIndex := random.Uint32N(200)
		height += 1 + uint64(random.ExpFloat64()*1000)
		positions[i] = ledger.Position{Height: height, TxIndex: txIndex, LogIndex: 2*txIndex + random.Uint32N(20)}
	}
	plain := claim.EncodePositions(positions)
	compressed := sealcodec.CompressPositions(plain)
	require.Less(t, len(compressed), len(plain)*7/10)
	require.False(t, slices.ContainsFunc(positions, func(member ledger.Position) bool { return !compressed.Contains(member) }))
}

func drawFilter(t *testing.T, random *rand.Rand) *claim.Filter {
	terms := make([]claim.Term, 1+random.IntN(200))
	for i := range terms {
		terms[i] = claim.Term{Contract: common.Address{byte(random.IntN(100))}, Topic0: common.Hash{byte(random.IntN(3))}, Slot: claim.Topic1 + claim.Slot(random.IntN(3))}
	}
	filter, err := claim.NewFilter(terms)
	require.NoError(t, err)
	return filter
}

// drawEvents returns events of which some have a term of drawFilter, and some words are subject.
func drawEvents(random *rand.Rand, subject common.Address) (events []ledger.Event) {
	drawWord := func() []byte {
		if random.IntN(4) == 0 {
			return common.LeftPadBytes(subject[:], common.HashLength)
		}
		return drawBytes(random, common.HashLength)
	}
	for range random.IntN(12) {
		event := ledger.Event{
			Position: ledger.Position{Height: drawNumber(random, 48), TxIndex: uint32(drawNumber(random, 32)), LogIndex: uint32(drawNumber(random, 32))},
			Contract: common.Address{byte(random.IntN(100))}, Topics: []common.Hash{{byte(random.IntN(3))}},
		}
		for range random.IntN(ledger.MaxTopics) {
			event.Topics = append(event.Topics, common.Hash(drawWord()))
		}
		var data []byte
		for range random.IntN(11) {
			data = append(data, drawWord()...)
		}
		event.SetData(append(data, drawBytes(random, random.IntN(2)*random.IntN(common.HashLength))...))
		events = append(events, event)
	}
	return events
}

func packEvents(events []ledger.Event) (packed []byte) {
	for i := range events {
		packed = events[i].AppendPacked(packed)
	}
	return packed
}

func TestEventsSurviveTheirEncodingAndDamagedOnesDecodeOnlyToValidEvents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var decoder sealcodec.EventDecoder
	for range 1000 {
		filter, subject := drawFilter(t, random), new(common.Address(drawBytes(random, common.AddressLength)))
		events := drawEvents(random, *subject)
		if random.IntN(4) == 0 {
			subject = nil
		}
		encoded := sealcodec.EncodeEvents(filter, subject, events)
		decoded, err := decoder.DecodeEvents(filter, subject, encoded)
		require.NoError(t, err)
		require.Equal(t, packEvents(events), packEvents(decoded))
		if len(encoded) == 0 {
			continue
		}
		_, err = decoder.DecodeEvents(filter, subject, encoded[:len(encoded)-1])
		require.Error(t, err)
		encoded[random.IntN(len(encoded))] = byte(drawNumber(random, 8))
		decoded, _ = decoder.DecodeEvents(filter, subject, encoded)
		for i := range decoded {
			require.NoError(t, decoded[i].Validate())
			require.NotEmpty(t, decoded[i].Topics)
		}
	}
}

func drawSeal(random *rand.Rand) sealcodec.Seal {
	draw64, draw32 := func() uint64 { return drawNumber(random, 64) * drawNumber(random, 1) }, func() uint32 { return uint32(drawNumber(random, 32) * drawNumber(random, 1)) }
	record := &registrypb.Claim{
		Id: drawBytes(random, 32), Account: drawBytes(random, 20), Salt: drawBytes(random, 32), Signature: drawBytes(random, 65),
		RegistryEpoch: draw64(), ExpiryClockMs: draw64(), FromHeight: draw64(), ThroughHeight: draw64(), Bond: draw64(), WindowMs: draw64(),
		AttestorEpoch: draw64(), CheckpointHeight: draw64(), ThroughTimestamp: draw64(), PrecedingTimestamp: draw64(),
		MemberCount: draw32(), FromLogIndex: draw32(), EndLogIndex: draw32(), BodyOffset: draw32(), BodySize: draw32(),
	}
	record.Subject = [][]byte{nil, record.GetAccount(), drawBytes(random, 20)}[random.IntN(3)]
	seal := sealcodec.Seal{
		Claim: record, ContextIndex: draw64(), IsAllWallet: record.GetSubject() == nil && random.IntN(2) == 0,
		AbsentAtIndex: draw64(), FirstUnseenSequence: draw64(),
	}
	if record.GetMemberCount() > 0 {
		record.MembersRoot, seal.Positions, seal.Events = drawBytes(random, 32), drawBytes(random, 1+random.IntN(300)), drawBytes(random, 1+random.IntN(300))
	}
	return seal
}

func TestSealsSurviveTheirEncodingAndATruncatedOneIsInvalid(t *testing.T) {
	random, seals := rand.New(rand.NewPCG(1, 2)), make([]sealcodec.Seal, 500)
	var encoder sealcodec.Encoder
	for i := range seals {
		seals[i] = drawSeal(random)
		encoder.AddSeal(&seals[i])
	}
	whole, truncated := sealcodec.NewDecoder(encoder.Seals, encoder.Positions), sealcodec.NewDecoder(encoder.Seals[:len(encoder.Seals)-1], encoder.Positions)
	var record registrypb.Claim
	for i, expected := range seals {
		_, isValid := truncated.DecodeSeal(&record)
		require.Equal(t, i < len(seals)-1, isValid)
		decoded, isValid := whole.DecodeSeal(&record)
		require.True(t, isValid)
		require.True(t, proto.Equal(expected.Claim, decoded.Claim), "seal %d", i)
		expected.Claim, decoded.Claim = nil, nil
		require.Equal(t, expected, decoded)
	}
}

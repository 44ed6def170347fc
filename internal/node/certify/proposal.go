package certify

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/certificate"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// packedVerdictBytes is the size of a verdict in certifypb.Proposal.
const packedVerdictBytes = common.AddressLength + 4*8

func packVerdicts(verdicts []certificate.Verdict) []byte {
	packed := make([]byte, 0, len(verdicts)*packedVerdictBytes)
	for _, next := range verdicts {
		packed = append(packed, next.Wallet[:]...)
		for _, number := range [...]uint64{uint64(next.Kind), next.FinalHeight, next.SweptHeight, next.SweptTimestamp} {
			packed = binary.BigEndian.AppendUint64(packed, number)
		}
	}
	return packed
}

func unpackVerdicts(packed []byte) ([]certificate.Verdict, error) {
	if len(packed)%packedVerdictBytes != 0 {
		return nil, apierror.New(apierror.InvalidArgument, "packed_verdicts has %d bytes, expected a multiple of %d", len(packed), packedVerdictBytes)
	}
	verdicts := make([]certificate.Verdict, 0, len(packed)/packedVerdictBytes)
	for next := range slices.Chunk(packed, packedVerdictBytes) {
		readNumber := func(index int) uint64 { return binary.BigEndian.Uint64(next[common.AddressLength+8*index:]) }
		verdicts = append(verdicts, certificate.Verdict{
			Wallet: common.Address(next), Kind: bcrv1.VerdictKind(readNumber(0)), FinalHeight: readNumber(1), SweptHeight: readNumber(2), SweptTimestamp: readNumber(3),
		})
	}
	return verdicts, nil
}

package claim

import (
	"encoding/binary"
	"math"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/ledger"
)

// StoredOmission is an event that the registry has stored against the claim with Sequence, as its refutation or as evidence.
type StoredOmission struct {
	Sequence uint64
	ledger.Position
}

// AppendStoredOmissions appends the encoding of the sweep feed. Concatenated encodings decode as one.
func AppendStoredOmissions(dst []byte, omissions []StoredOmission) []byte {
	for _, omission := range omissions {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, omission.Sequence), omission.Height)
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(omission.TxIndex)), uint64(omission.LogIndex))
	}
	return dst
}

// DecodeStoredOmissions is the inverse of AppendStoredOmissions.
func DecodeStoredOmissions(packed []byte) (omissions []StoredOmission, err error) {
	const typicalBytes = 8
	omissions = make([]StoredOmission, 0, len(packed)/typicalBytes)
	for reader := (varintReader{rest: packed}); len(reader.rest) > 0; {
		sequence, height, txIndex, logIndex := reader.readUnsigned(), reader.readUnsigned(), reader.readUnsigned(), reader.readUnsigned()
		if reader.failed || max(txIndex, logIndex) > math.MaxUint32 {
			return nil, apierror.New(apierror.InvalidArgument, "stored omission %d is malformed", len(omissions))
		}
		omissions = append(omissions, StoredOmission{sequence, ledger.Position{Height: height, TxIndex: uint32(txIndex), LogIndex: uint32(logIndex)}})
	}
	return omissions, nil
}

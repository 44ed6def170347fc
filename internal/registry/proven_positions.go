package registry

import (
	"encoding/binary"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/claim"
	"github.com/wuyan-lending/bcr/ledger"
)

// maxProvenPositions and maxScannedMatches bound ListProvenPositions for a wallet on which third parties have proven many events.
const maxProvenPositions, maxScannedMatches = 64, 4096

// ListProvenPositions returns the positions of proven events of wallet that match filter at a height that isSelected accepts.
func (v *View) ListProvenPositions(wallet common.Address, filter *claim.Filter, isSelected func(height uint64) bool) ([]ledger.Position, error) {
	var positions []ledger.Position
	scannedCount := 0
	err := v.scanRange(matchSection.appendKey(nil, wallet), (matchSection+1).appendKey(nil, wallet), func(key, value []byte) (bool, error) {
		key = key[walletHeaderSize:]
		term := claim.Term{Topic0: common.Hash(key), Contract: common.Address(key[common.HashLength:])}
		isMatch, height := false, ^readNumber(key[matchGroupSize:], 0)
		for term.Slot = range claim.SlotMask(binary.BigEndian.Uint16(key[eventKindSize:])).All() {
			_, hasTerm := slices.BinarySearchFunc(filter.Terms(), term, claim.Term.Compare)
			isMatch = isMatch || hasTerm
		}
		if isMatch && isSelected(height) && !v.settings.isRevoked(readNumber(value, 0), height) {
			proven, err := v.loadProvenEvent(CommitIndex(readNumber(value, 1)), readNumber(value, 2))
			if err != nil {
				return false, err
			}
			positions = append(positions, proven.Event.Position)
		}
		scannedCount++
		return len(positions) < maxProvenPositions && scannedCount < maxScannedMatches, nil
	})
	return positions, err
}

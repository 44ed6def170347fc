package registry

import (
	"cmp"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/internal/registry/checkpointtable"
	"github.com/wuyan-lending/bcr/internal/registry/keyspace"
	"github.com/wuyan-lending/bcr/internal/registry/registrypb"
	"github.com/wuyan-lending/bcr/internal/registry/settlementtable"
	"github.com/wuyan-lending/bcr/internal/registry/statedelta"
	"github.com/wuyan-lending/bcr/ledger"
)

func (v *View) getDeltaPosition() statedelta.Position {
	position := statedelta.Position{Epoch: v.Epoch(), CommitIndex: v.CommitIndex(), StartedThrough: v.counters.StartedThrough, SettledThrough: v.counters.SettledThrough}
	if latest := v.settings.Checkpoint; latest != nil {
		position.Checkpoint = checkpointtable.ID{AttestorEpoch: latest.AttestorEpoch, Height: latest.Height}
	}
	return position
}

// changeScan reads what was decided after a base, to find the addresses and the claims that it has changed.
type changeScan struct {
	*claimLoader
	*statedelta.Changes
	base *snapshotBase
	// reportBytes receives the size of what the scan reads. Its error ends the scan.
	reportBytes func(byteCount int) error
}

func (v *View) findChanges(base *snapshotBase, reportBytes func(int) error) (*statedelta.Changes, error) {
	s := changeScan{v.newClaimLoader(), statedelta.NewChanges(base.Position, uint64(v.LastSequence())), base, reportBytes}
	defer s.closeCursors()
	err := s.addClaims(base.getLastSequence()+1, v.LastSequence())
	scanTable := func(table keyspace.Table, after uint64, visit func(key, value []byte) error) {
		if err == nil {
			err = v.tables.ScanRange(table.MakeKey(after+1), table.MakeUpperBound(), func(key, value []byte) (bool, error) {
				return true, cmp.Or(visit(key, value), reportBytes(len(value)))
			})
		}
	}
	scanTable(keyspace.SettlementTable, uint64(base.Position.SettledThrough), s.addSettlement)
	scanTable(keyspace.FeedTable, uint64(base.Position.CommitIndex), s.addFeedRecord)
	scanTable(keyspace.EventTable, uint64(base.Position.CommitIndex), s.addEvents)
	return s.Changes, err
}

func (s changeScan) addClaims(first, last Sequence) error {
	const recordBytes = 256
	var record registrypb.Claim
	for sequence := first; sequence <= last; sequence++ {
		if err := cmp.Or(s.decodeRecord(sequence, &record), s.reportBytes(recordBytes)); err != nil {
			return err
		}
		s.AddAddress(record.GetAccount())
		s.AddAddress(record.GetSubject())
	}
	return nil
}

func (s changeScan) addSettlement(key, value []byte) error {
	var settlement registrypb.Settlement
	if err := s.tables.DecodeValue(key, value, &settlement); err != nil || CommitIndex(settlement.GetCommitIndex()) <= s.base.Position.CommitIndex {
		return err
	}
	s.AddAddress(settlement.GetPayee())
	settled := settlementtable.DecodeKey(key)
	return s.addClaims(settled.First, min(settled.Last, s.base.getLastSequence()))
}

func (s changeScan) addFeedRecord(key, value []byte) error {
	var record registrypb.FeedRecord
	if err := s.tables.DecodeValue(key, value, &record); err != nil {
		return err
	}
	if transfer := record.GetTransfer(); transfer != nil {
		s.AddAddress(common.FromHex(transfer.GetSender()))
		s.AddAddress(common.FromHex(transfer.GetRecipient()))
	}
	if record.GetEvidence() == nil {
		return nil
	}
	sequence, err := s.FindClaim(common.HexToHash(record.GetEvidence().GetClaimId()))
	s.AddEvidence(sequence)
	return err
}

// addEvents adds every wallet under which an event may be indexed.
func (s changeScan) addEvents(key, value []byte) error {
	var stored registrypb.ProvenEvents
	if err := s.tables.DecodeValue(key, value, &stored); err != nil {
		return err
	}
	var event ledger.Event
	for _, packed := range stored.GetEvents() {
		if _, err := event.Decode(packed); err != nil {
			return s.database.RecordCorruption("events with key %x: %v", key, err)
		}
		for i := range event.Topics {
			s.AddWord(event.Topics[i][:])
		}
		for word := range slices.Chunk(event.DataPrefix, common.HashLength) {
			s.AddWord(word)
		}
	}
	return nil
}

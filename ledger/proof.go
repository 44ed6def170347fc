package ledger

import (
	"cmp"

	"github.com/ethereum/go-ethereum/common"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/wuyan-lending/bcr/apierror"
	"github.com/wuyan-lending/bcr/internal/encoding/hexfield"
	"github.com/wuyan-lending/bcr/merkle"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// EventProof proves one event against a checkpoint.
type EventProof struct {
	Event Event
	// EventCount is the number of events in the block.
	EventCount uint32
	// EventPath leads from the event's leaf to Header.EventsRoot.
	EventPath []common.Hash
	Header    Header
	// HeaderPath leads from Header to the checkpoint's HeadersRoot.
	HeaderPath []common.Hash
}

// ProveEvents proves the events of block at logIndexes under the checkpoint at checkpointHeight. The proofs
// share one HeaderPath, and no memory with block.
func (s Source) ProveEvents(log tlog.HashReader, block *Block, logIndexes []uint32, checkpointHeight uint64) ([]EventProof, error) {
	var tree merkle.Tree
	block.BuildTree(&tree)
	return s.ProveEventsInTree(log, block, &tree, logIndexes, checkpointHeight)
}

// ProveEventsInTree is ProveEvents for a caller that keeps the result of block.BuildTree.
func (s Source) ProveEventsInTree(log tlog.HashReader, block *Block, tree *merkle.Tree, logIndexes []uint32, checkpointHeight uint64) ([]EventProof, error) {
	headerPath, err := s.ProveHeader(log, block.Height, checkpointHeight)
	if err != nil {
		return nil, err
	}
	header, eventCount := block.buildHeader(s.ID, tree.Root()), uint32(len(block.Events))
	proofs := make([]EventProof, len(logIndexes))
	for i, logIndex := range logIndexes {
		if logIndex >= eventCount {
			return nil, apierror.New(apierror.NotFound, "block %d has %d events and no log %d", block.Height, eventCount, logIndex)
		}
		proofs[i] = EventProof{
			Event:      block.Events[logIndex].Clone(),
			EventCount: eventCount,
			EventPath:  tree.Prove(logIndex),
			Header:     header,
			HeaderPath: headerPath,
		}
	}
	return proofs, nil
}

// Verify checks the proof against checkpoint, which the caller has authenticated.
func (p *EventProof) Verify(source Source, checkpoint Checkpoint) error {
	if err := p.Event.Validate(); err != nil {
		return err
	}
	if p.Event.Height != p.Header.Height {
		return apierror.New(apierror.InvalidProof, "invalid proof: the event has height %d and the header has height %d", p.Event.Height, p.Header.Height)
	}
	if err := merkle.VerifyPath(p.Header.EventsRoot, p.EventCount, p.Event.LogIndex, p.Event.LeafHash(), p.EventPath); err != nil {
		return apierror.New(apierror.InvalidProof, "invalid proof of the event at %s: %v", p.Event.Position, err)
	}
	return source.VerifyHeader(checkpoint, p.Header, p.HeaderPath)
}

// ToProto returns the API form of p.
func (p *EventProof) ToProto() *bcrv1.EventProof {
	return &bcrv1.EventProof{
		Event:      p.Event.ToProto(),
		EventCount: p.EventCount,
		EventPath:  hexfield.FormatHashes(p.EventPath),
		Header:     p.Header.ToProto(),
		HeaderPath: hexfield.FormatHashes(p.HeaderPath),
	}
}

// EventProofFromProto is the inverse of EventProof.ToProto. It does not verify the proof.
func EventProofFromProto(message *bcrv1.EventProof) (EventProof, error) {
	event, eventErr := EventFromProto(message.GetEvent())
	eventPath, eventPathErr := hexfield.ParseHashes("event_path", message.GetEventPath())
	header, headerErr := HeaderFromProto(message.GetHeader())
	headerPath, headerPathErr := hexfield.ParseHashes("header_path", message.GetHeaderPath())
	proof := EventProof{Event: event, EventCount: message.GetEventCount(), EventPath: eventPath, Header: header, HeaderPath: headerPath}
	return proof, cmp.Or(eventErr, eventPathErr, headerErr, headerPathErr)
}

// Package backup copies a running registry into one stream, and restores that stream into a new cluster.
//
// The stream consists of:
//
//	header   "bcrbackup" and the format version (uint32)
//	section  the registry's genesis file
//	state    a registry snapshot
//	sections each external body as it is stored, in seal order
//
// A section is its size (uint32) and its bytes. The state says which bodies must follow and what their roots are,
// so a restore detects a missing or altered one. A backup file is the stream, compressed with Zstandard.
// In format version 1, the section of a body holds its packed members.
package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/node/bodies/bodysync"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	streamMagic   = "bcrbackup"
	formatVersion = 2
	// packedFormatVersion is the oldest version that Restore reads.
	packedFormatVersion = 1
)

var streamHeader = binary.BigEndian.AppendUint32([]byte(streamMagic), formatVersion)

// GetBodyFunc returns the compressed members of a sealed claim with an external body.
type GetBodyFunc func(context.Context, bodysync.Reference) ([]byte, error)

// Write writes the backup stream of the registry at view. While it scans claims without an external body, it makes empty writes
// to show progress.
func Write(ctx context.Context, writer io.Writer, document *genesis.Genesis, view *registry.View, getBody GetBodyFunc) error {
	encodedGenesis, err := document.Encode()
	if err != nil {
		return err
	}
	if _, err := writer.Write(streamHeader); err != nil {
		return err
	}
	if err := writeSection(writer, encodedGenesis); err != nil {
		return err
	}
	if err := view.WriteSnapshot(writer); err != nil {
		return err
	}
	writeNothing := func() error {
		_, err := writer.Write(nil)
		return err
	}
	return visitExternalBodies(view, writeNothing, func(body registry.Body) error {
		compressed, err := getBody(ctx, bodysync.Reference{ClaimID: body.ClaimID, MembersRoot: body.MembersRoot})
		if err != nil {
			return err
		}
		return writeSection(writer, compressed)
	})
}

func visitExternalBodies(view *registry.View, beforePage func() error, visit func(registry.Body) error) error {
	for sequence := registry.Sequence(0); sequence < view.LastSequence(); {
		if err := beforePage(); err != nil {
			return err
		}
		bodies, lastSequence, err := view.ListExternalBodies(sequence)
		if err != nil {
			return err
		}
		for _, body := range bodies {
			if err := visit(body); err != nil {
				return fmt.Errorf("body of claim %s: %w", body.ClaimID, err)
			}
		}
		sequence = lastSequence
	}
	return nil
}

func writeSection(writer io.Writer, content []byte) error {
	if err := binary.Write(writer, binary.BigEndian, uint32(len(content))); err != nil {
		return err
	}
	_, err := writer.Write(content)
	return err
}

// BuildReport summarizes the state at view.
func BuildReport(view *registry.View) *bcrv1.BackupReport {
	summary := view.GetRegistry()
	return &bcrv1.BackupReport{
		RegistryId:     summary.GetRegistryId(),
		RegistryEpoch:  summary.GetRegistryEpoch(),
		CommitIndex:    summary.GetCommitIndex(),
		ClaimCount:     summary.GetClaimCount(),
		OpenClaimCount: summary.GetOpenClaimCount(),
	}
}

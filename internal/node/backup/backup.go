// Package backup copies a running registry into one stream, and restores that stream into a new cluster.
//
// The stream consists of:
//
//	header   "bcrbackup" and the format version (uint32)
//	section  the registry's genesis file
//	state    a registry snapshot
//	sections each pack, in the order of the state's table
//
// A section is its size (uint32) and its bytes. The state says which packs must follow and what their hashes are,
// so a restore detects a missing or altered one. A backup file is the stream, compressed with Zstandard.
// Format versions 1 and 2 have only legacy packs, each of which is one body. In version 1, its section holds the packed members.
package backup

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/registry"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

const (
	streamMagic   = "bcrbackup"
	formatVersion = 3
	// packedFormatVersion is the oldest version that Restore reads.
	packedFormatVersion = 1
	packsPerListing     = 1024
)

var streamHeader = binary.BigEndian.AppendUint32([]byte(streamMagic), formatVersion)

// GetPackFunc returns the bytes of a sealed pack.
type GetPackFunc func(context.Context, registry.Pack) ([]byte, error)

// Write writes the backup stream of the registry at view.
func Write(ctx context.Context, writer io.Writer, document *genesis.Genesis, view *registry.View, getPack GetPackFunc) error {
	if err := WriteState(writer, document, view); err != nil {
		return err
	}
	return visitPacks(view, func(pack registry.Pack) error {
		content, err := getPack(ctx, pack)
		if err != nil {
			return err
		}
		return writeSection(writer, content)
	})
}

// WriteState writes the part of the stream that precedes the packs. That is a checkpoint in the archive.
func WriteState(writer io.Writer, document *genesis.Genesis, view *registry.View) error {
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
	return view.WriteSnapshot(writer)
}

func visitPacks(view *registry.View, visit func(registry.Pack) error) error {
	for after := registry.PackNumber(0); after < view.GetPackCount(); after += packsPerListing {
		packs, err := view.ListPacks(after, packsPerListing)
		if err != nil {
			return err
		}
		for _, pack := range packs {
			if err := visit(pack); err != nil {
				return describePackFailure(pack, err)
			}
		}
	}
	return nil
}

func describePackFailure(pack registry.Pack, cause error) error {
	return fmt.Errorf("pack %d, with the body of the claim with sequence %d: %w", pack.Number, pack.FirstSequence, cause)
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

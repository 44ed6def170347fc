package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

// followBook returns nil after an interrupt.
func (f *verdictFlags) followBook(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy, entries []book.Entry) error {
	follower := book.Follower{FollowVerdicts: registry.FollowVerdicts, Policy: requirement, Format: f.getFormat(command), CursorPath: f.cursorPath}
	if !f.listsOutageWallets {
		follower.FollowVerdicts = func(ctx context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
			return registry.FollowBook(ctx, request, follower.IsInOutage(), handle)
		}
	}
	output := command.OutOrStdout()
	if f.outputPath != "" && f.outputPath != standardStreamPath {
		file, err := f.openChangeLog(command)
		if err != nil {
			return err
		}
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			follower.SyncOutput, follower.OmitsHeader = file.Sync, info.Size() > 0
		}
		output = file
	}
	if err := follower.WriteChanges(command.Context(), entries, output); command.Context().Err() == nil {
		return fmt.Errorf("the book is not monitored: %w", err)
	}
	return nil
}

// openChangeLog opens --output for appending if the cursor file exists, and otherwise as a new file.
func (f *verdictFlags) openChangeLog(command *cobra.Command) (*os.File, error) {
	if _, err := os.Stat(f.cursorPath); err != nil {
		if err := cliflag.CheckOutputPath(command, f.outputPath); err != nil {
			return nil, err
		}
		return os.OpenFile(f.outputPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_TRUNC, 0o666)
	}
	file, err := os.OpenFile(f.outputPath, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	// A killed run can leave an incomplete row, which must not absorb the first row of this one.
	lastByte := []byte{'\n'}
	if _, err := file.Seek(-1, io.SeekEnd); err == nil {
		_, _ = file.Read(lastByte)
	}
	if lastByte[0] != '\n' {
		_, err = file.WriteString("\n")
	}
	return file, err
}

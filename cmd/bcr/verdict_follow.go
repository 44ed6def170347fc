package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/wuyan-lending/bcr/client"
	"github.com/wuyan-lending/bcr/cmd/internal/book"
	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	bcrv1 "github.com/wuyan-lending/bcr/proto/bcr/v1"
)

func (f *verdictFlags) followBook(command *cobra.Command, registry *client.Client, requirement *bcrv1.Policy, entries []book.Entry) error {
	follower := book.Follower{Policy: requirement, Format: f.getFormat(command), CursorPath: f.cursorPath}
	follower.FollowVerdicts = func(ctx context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
		return registry.FollowBook(ctx, request, follower.IsInOutage(), handle)
	}
	if f.listsOutageWallets {
		follower.FollowAfterOutage = registry.FollowVerdicts
	}
	return f.writeChanges(command, follower, entries)
}

func (f *verdictFlags) followCombinedBook(command *cobra.Command, combined *client.Combined, format book.Format, entries []book.Entry) error {
	follower := book.Follower{Format: format, CursorPath: f.cursorPath}
	follower.FollowVerdicts = func(ctx context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
		return combined.FollowBook(ctx, request.GetWallets(), request.GetCursors(), follower.IsInOutage(), handle)
	}
	if f.listsOutageWallets {
		follower.FollowAfterOutage = func(ctx context.Context, request *bcrv1.StreamVerdictsRequest, handle func(*bcrv1.StreamVerdictsResponse) error) error {
			return combined.FollowVerdicts(ctx, request.GetWallets(), request.GetCursors(), handle)
		}
	}
	return f.writeChanges(command, follower, entries)
}

// writeChanges returns nil after an interrupt.
func (f *verdictFlags) writeChanges(command *cobra.Command, follower book.Follower, entries []book.Entry) error {
	output := command.OutOrStdout()
	if f.outputPath != "" && f.outputPath != standardStreamPath {
		file, err := f.openChangeLog(command)
		if err != nil {
			return err
		}
		defer file.Close()
		output = file
	}
	if file, isFile := output.(*os.File); isFile && f.cursorPath != "" {
		if isSameFile(file, f.cursorPath) { // Each save of the cursors would replace the rows.
			return fmt.Errorf("--cursor must name a file of its own, but %s is the output", f.cursorPath)
		}
		if err := follower.PrepareOutput(command.Context(), file); err != nil {
			return err
		}
	}
	if err := follower.WriteChanges(command.Context(), entries, output); command.Context().Err() == nil {
		return fmt.Errorf("the book is not monitored: %w", err)
	}
	return nil
}

// openChangeLog opens --output for appending if the cursor file exists, and otherwise as a new file. It must not request read
// access: the follower would be a reader of its own pipe, and never get EPIPE.
func (f *verdictFlags) openChangeLog(command *cobra.Command) (*os.File, error) {
	openFlags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if _, err := os.Stat(f.cursorPath); errors.Is(err, fs.ErrNotExist) {
		if err := cliflag.CheckOutputPath(command, f.outputPath); err != nil {
			return nil, err
		}
		openFlags |= os.O_TRUNC
	} else if err != nil {
		return nil, err
	}
	return os.OpenFile(f.outputPath, openFlags, 0o666)
}

func isSameFile(file *os.File, path string) bool {
	opened, openedErr := file.Stat()
	named, namedErr := os.Stat(path)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

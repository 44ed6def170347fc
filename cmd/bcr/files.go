package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
)

// standardStreamPath stands for standard input or standard output.
const standardStreamPath = "-"

// readTextInput calls parse with the content of path as UTF-8. A byte order mark selects UTF-16.
func readTextInput[Value any](command *cobra.Command, path string, parse func(io.Reader) (Value, error)) (value Value, err error) {
	input := command.InOrStdin()
	if path != standardStreamPath {
		file, err := os.Open(path)
		if err != nil {
			return value, err
		}
		defer file.Close()
		input = file
	}
	if value, err = parse(transform.NewReader(input, unicode.BOMOverride(transform.Nop))); err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	return value, nil
}

// writeOutput calls write with path, or with standard output if path is empty. It replaces a file that has
// content only under --force.
func writeOutput(command *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "" || path == standardStreamPath {
		return write(command.OutOrStdout())
	}
	if err := cliflag.CheckOutputPath(command, path); err != nil {
		return err
	}
	return replaceOutput(path, write)
}

// replaceOutput calls write with path. A regular file is replaced only if write succeeds.
func replaceOutput(path string, write func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		// A rename would replace the device, pipe or link itself.
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o666), renameio.WithExistingPermissions())
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	if err := write(file); err != nil {
		return errors.Join(err, file.Cleanup())
	}
	return errors.Join(file.CloseAtomicallyReplace(), file.Cleanup())
}

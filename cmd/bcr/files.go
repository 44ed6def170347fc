package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wuyan-lending/bcr/cmd/internal/cliflag"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
)

// standardStreamPath stands for standard input or standard output.
const standardStreamPath = "-"

// descriptorPathPattern matches the paths of the process's open file descriptors.
var descriptorPathPattern = regexp.MustCompile(`^/(dev/(stdout|stderr|fd/\d+)|proc/self/fd/\d+)$`)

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
	if isStandardOutput(path) { // A second descriptor would have its own offset.
		return write(command.OutOrStdout())
	}
	return replaceOutput(path, write)
}

func isStandardOutput(path string) bool {
	return slices.Contains([]string{standardStreamPath, "/dev/stdout", "/dev/fd/1", "/proc/self/fd/1"}, path)
}

// replaceOutput calls write with path. A regular file is replaced only if write succeeds, also through a symbolic link.
func replaceOutput(path string, write func(io.Writer) error) error {
	if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || descriptorPathPattern.MatchString(path)) {
		// A rename would replace the device or pipe itself, or detach the file from its descriptor.
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		return errors.Join(write(file), file.Close())
	}
	replacement, err := filesystem.NewReplacement(path, 0o666)
	if err != nil {
		return fmt.Errorf("create %s: %w", path, err)
	}
	defer replacement.Discard()
	if err := write(replacement); err != nil {
		return err
	}
	return replacement.Commit()
}

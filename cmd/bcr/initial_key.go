package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
)

// addInitialKeyFlags adds --initial-key to each daemon whose key bcr init generates for a host.
func addInitialKeyFlags(root *cobra.Command) {
	for name, keyFlag := range map[string]string{"attestor": "key", "source serve": "relay-key", "keeper": "key", "watcher": "key"} {
		daemon, _, err := root.Find(strings.Fields(name))
		cobra.CheckErr(err)
		initialPath := daemon.Flags().String("initial-key", "", "key `file` that is copied to --"+keyFlag+" if that does not exist")
		run, keyValue := daemon.RunE, daemon.Flag(keyFlag).Value
		daemon.RunE = func(command *cobra.Command, arguments []string) error {
			keyPath := keyValue.String()
			if list, isList := keyValue.(pflag.SliceValue); isList && len(list.GetSlice()) > 0 {
				keyPath = list.GetSlice()[0]
			}
			if err := copyInitialKey(*initialPath, keyPath); err != nil {
				return fmt.Errorf("copy --initial-key to --%s: %w", keyFlag, err)
			}
			return run(command, arguments)
		}
	}
}

func copyInitialKey(initialPath, keyPath string) error {
	if _, err := os.Lstat(keyPath); initialPath == "" || !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	content, err := secret.ReadFile(initialPath)
	if err != nil {
		return err
	}
	return filesystem.CreateFile(keyPath, content, 0o600)
}

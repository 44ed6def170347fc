package cliflag

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"
)

// BindForce gives command the flag --force, which CheckOutputPath reads.
func BindForce(command *cobra.Command) {
	command.Flags().Bool("force", false, "replace the output file if it exists")
}

// CheckOutputPath returns an error if writing to path would destroy a file's content, unless --force is set.
func CheckOutputPath(command *cobra.Command, path string) error {
	isForced, _ := command.Flags().GetBool("force")
	info, err := os.Stat(path)
	if err != nil && !os.IsNotExist(err) && !isForced {
		return err
	}
	if err == nil && info.Mode().IsRegular() && info.Size() > 0 && !isForced {
		return fmt.Errorf("%s already exists: name another file, or add --force to replace it", path)
	}
	return nil
}

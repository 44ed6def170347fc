package devnet

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// BuildBinary compiles a command of this module, "bcr" or "bcr-harness", into outputDirectory and returns its
// path. The working directory must be in a module that can import the command.
func BuildBinary(ctx context.Context, name, outputDirectory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(outputDirectory, name))
	if err != nil {
		return "", err
	}
	build := exec.CommandContext(ctx, "go", "build", "-buildvcs=false", "-o", path, "github.com/wuyan-lending/bcr/cmd/"+name)
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, nil
}

package provision

import (
	"fmt"
	"path/filepath"
	"strings"
)

// unitData fills the template bcr.service.
type unitData struct {
	Role, Registry, Arguments string
	// Chain is empty unless there are several.
	Chain string
	// KeyDirectory is writable, so that the daemon can copy its initial key there.
	KeyDirectory, IndexDirectory string
}

// GetVariable returns the name of the variable with the daemon's further arguments.
func (u unitData) GetVariable() string { return fmt.Sprintf("BCR_%s_ARGS", strings.ToUpper(u.Role)) }

// GetSlice returns the name of the chain's systemd slice, in which a hyphen would start a nested one.
func (u unitData) GetSlice() string { return "bcr-" + strings.ReplaceAll(u.Chain, "-", "_") + ".slice" }

func (b *fileBatch) addUnits(chain installedChain, host *InstalledHost, config Host) error {
	for _, role := range Roles {
		unit := unitData{
			Role: string(role), Chain: chain.Label, Registry: strings.Join(ListURLs(chain.hosts, Node), ","),
			IndexDirectory: strings.TrimPrefix(config.IndexDirectory, "/var/lib/"),
		}
		arguments := append(config.ListArguments(role), host.listListenerArguments(role)...)
		if keyPath, hasKey := config.getKeyPaths()[role]; hasKey {
			arguments, unit.KeyDirectory = append(arguments, "--initial-key", getInitialKeyPath(keyPath)), filepath.Dir(keyPath)
		}
		unit.Arguments = strings.Join(arguments, " ")
		if err := b.addTemplate(filepath.Join(host.Directory, unitDirectory, chain.GetUnitName(role)), "bcr.service", unit); err != nil {
			return err
		}
	}
	return nil
}

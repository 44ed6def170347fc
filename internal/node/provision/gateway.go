package provision

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

const gatewayFile = "gateway.json"

// gatewaySettings is the content of gateway.json. The gateway's id is in its certificate.
type gatewaySettings struct {
	ClientURL string `json:"client_url"`
}

// Gateway is the content of a gateway directory.
type Gateway struct {
	ClientURL          string
	Genesis            *genesis.Genesis
	Identity           *pki.PeerIdentity
	APICertificatePath string
	APIKeyPath         string
}

// GatewayDirectory returns the directory that holds everything one gateway needs.
func (l Layout) GatewayDirectory(id uint64) string { return l.joinPath(fmt.Sprintf("gateway-%d", id)) }

// AddGateway writes the directory of a gateway, with certificates from the authority in layout. It fails if that directory
// exists. A running cluster accepts the gateway without a further step.
func AddGateway(layout Layout, id uint64, clientURL string) error {
	if id == 0 {
		return errors.New("the gateway id must be positive")
	}
	parsedURL, urlErr := genesis.ParseURL(clientURL)
	document, genesisErr := genesis.Load(layout.GenesisPath())
	settings, settingsErr := json.MarshalIndent(gatewaySettings{clientURL}, "", "  ")
	if err := cmp.Or(urlErr, genesisErr, settingsErr); err != nil {
		return err
	}
	directory := layout.GatewayDirectory(id)
	if err := filesystem.CreateNewDirectory(directory, directoryMode); err != nil {
		return err
	}
	if err := cmp.Or(
		document.Save(filepath.Join(directory, genesisFile)),
		issueKeyPair(layout, filepath.Join(directory, peerName), func(authority *pki.Authority) (pki.KeyPair, error) { return authority.IssueGateway(id) }),
		IssueServerCertificate(layout, filepath.Join(directory, apiName), parsedURL.Hostname()),
		renderTemplate(filepath.Join(directory, "bcr-gateway.service"), "bcr.service", unitData{
			Role: "gateway", Arguments: "gateway --data-dir /var/lib/bcr/gateway", IndexDirectory: "bcr/index",
		}),
		filesystem.ReplaceFile(filepath.Join(directory, gatewayFile), append(settings, '\n'), publicFileMode),
	); err != nil {
		return errors.Join(err, os.RemoveAll(directory))
	}
	return nil
}

// LoadGateway reads a gateway directory and checks that its files belong together.
func LoadGateway(directory string) (*Gateway, error) {
	content, err := os.ReadFile(filepath.Join(directory, gatewayFile))
	if err != nil {
		return nil, fmt.Errorf("expected a gateway directory written by bcr init gateway: %w", err)
	}
	var settings gatewaySettings
	document, genesisErr := genesis.Load(filepath.Join(directory, genesisFile))
	pair, pairErr := readKeyPair(filepath.Join(directory, peerName))
	if err := cmp.Or(json.Unmarshal(content, &settings), genesisErr, pairErr); err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	identity, err := pki.NewGatewayIdentity([]byte(document.CACertificate), pair)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", directory, err)
	}
	return &Gateway{
		ClientURL: settings.ClientURL, Genesis: document, Identity: identity,
		APICertificatePath: filepath.Join(directory, apiName+certificateExtension), APIKeyPath: filepath.Join(directory, apiName+keyExtension),
	}, nil
}

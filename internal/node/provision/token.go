package provision

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/base/secret"
)

const tokenFile = "operator.token"

// tokenLinePattern matches a line of operator.token: the token of the only chain, or "NAME REGISTRY_ID TOKEN" for one of
// several. A token is a result of crypto/rand.Text, so that no key file is sent as one.
var tokenLinePattern = regexp.MustCompile(`^(?:\S+ (0x[0-9a-f]{64}) )?([A-Z2-7]+)$`)

// operatorTokens maps registry ids to tokens. The token of a file for one chain has the zero id.
type operatorTokens map[common.Hash]string

func readOperatorTokens(path string) (operatorTokens, error) {
	content, err := secret.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the operator.token file that bcr init wrote: %w", err)
	}
	tokens, lines := operatorTokens{}, strings.Split(strings.TrimSpace(string(content)), "\n")
	for _, line := range lines {
		match := tokenLinePattern.FindStringSubmatch(strings.TrimSpace(line))
		if match == nil || match[1] == "" && len(lines) > 1 {
			return nil, fmt.Errorf("%s is not the operator.token file that bcr init wrote", path)
		}
		tokens[common.HexToHash(match[1])] = match[2]
	}
	return tokens, nil
}

// CountOperatorTokens returns the number of chains in an operator.token file, or 0 if it is not a valid, regular file.
func CountOperatorTokens(path string) int {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // A pipe can be read only once.
		return 0
	}
	tokens, _ := readOperatorTokens(path)
	return len(tokens)
}

// ReadOperatorToken returns the token in the operator.token file of a cluster with one chain.
func ReadOperatorToken(path string) (string, error) { return ReadChainToken(path, common.Hash{}) }

// ReadChainToken returns the token of the registry registryID in an operator.token file.
func ReadChainToken(path string, registryID common.Hash) (string, error) {
	tokens, err := readOperatorTokens(path)
	token := cmp.Or(tokens[registryID], tokens[common.Hash{}])
	switch {
	case err != nil || token != "":
		return token, err
	case registryID == common.Hash{}:
		return "", fmt.Errorf("%s has a token for each of several chains: set --genesis (BCR_GENESIS) to select one", path)
	default:
		return "", fmt.Errorf("%s has no token for registry %s: use the current file of the cluster directory", path, registryID)
	}
}

// buildTokenFile returns the operator.token of chains, the root's first. It has the tokens of replacements, and otherwise the present ones.
func buildTokenFile(chains []Chain, replacements map[Layout]string) (filesystem.File, error) {
	file := filesystem.File{Path: chains[0].Layout.OperatorTokenPath(), Mode: privateFileMode}
	if len(chains) == 1 {
		file.Content = []byte(replacements[chains[0].Layout] + "\n")
		return file, nil
	}
	for _, chain := range chains {
		document, err := genesis.Load(chain.Layout.GenesisPath())
		token := replacements[chain.Layout]
		if err == nil && token == "" {
			token, err = ReadChainToken(file.Path, document.RegistryID)
		}
		if err == nil && replacements[chain.Layout] == "" && sha256.Sum256([]byte(token)) != document.OperatorTokenHash {
			err = fmt.Errorf("%s lacks the token of %s: run bcr rotate token for all chains", file.Path, chain.Layout.GenesisPath())
		}
		if err != nil {
			return file, err
		}
		file.Content = fmt.Appendf(file.Content, "%s %s %s\n", chain.Name, document.RegistryID, token)
	}
	return file, nil
}

// adoptOperatorToken moves the token that InitializeCluster wrote for staged to the file of the existing chains.
func adoptOperatorToken(existing []Chain, staged Chain) error {
	stagedPath := staged.Layout.joinPath(tokenFile)
	token, err := ReadOperatorToken(stagedPath)
	if err != nil {
		return err
	}
	file, err := buildTokenFile(slices.Concat(existing, []Chain{staged}), map[Layout]string{staged.Layout: token})
	if err != nil {
		return err
	}
	return cmp.Or(filesystem.ReplaceFiles(file), os.Remove(stagedPath))
}

// RotateOperatorToken replaces the operator token of each chain of Layout.SelectChains, and its hash in every genesis file. Each
// replica gets a marker of the earlier one.
func RotateOperatorToken(root Layout, nameOrID string) ([]string, error) {
	chains, listErr := root.ListChains()
	selected, selectErr := root.SelectChains(nameOrID)
	if err := cmp.Or(listErr, selectErr); err != nil {
		return nil, err
	}
	var markerFiles, genesisFiles []filesystem.File
	tokens := map[Layout]string{}
	for _, chain := range selected {
		tokens[chain.Layout] = rand.Text()
		edited, err := buildGenesisFiles(chain.Layout, func(document *genesis.Genesis) {
			document.OperatorTokenHash = sha256.Sum256([]byte(tokens[chain.Layout]))
		})
		if err != nil {
			return nil, err
		}
		markers, err := buildRetiredTokenFiles(chain.Layout)
		if err != nil {
			return nil, err
		}
		markerFiles, genesisFiles = append(markerFiles, markers...), append(genesisFiles, edited...)
	}
	file, err := buildTokenFile(chains, tokens)
	if err != nil {
		return nil, err
	}
	// The markers come first, because a repetition cannot find the earlier hash once the genesis file is replaced.
	return root.replaceFiles(slices.Concat(markerFiles, genesisFiles, []filesystem.File{file}))
}

package provision

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

// Each function here changes only the cluster directory, including the hosts' files, returns the paths that it wrote, and can be
// repeated after an interruption. If it cannot write one of its files, it replaces none.

// AddAuthority generates the authority that issues all later certificates. The earlier ones stay trusted.
func AddAuthority(layout Layout) ([]string, error) {
	current, err := genesis.Load(layout.GenesisPath())
	if err != nil {
		return nil, err
	}
	predecessors, err := pki.ParseCertificates([]byte(current.CACertificate))
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(predecessors...)
	if err != nil {
		return nil, err
	}
	pair := authority.KeyPair()
	pair.CertificatePEM = slices.Concat(pair.CertificatePEM, []byte(current.CACertificate))
	files, err := buildAllGenesisFiles(layout, func(_ Chain, document *genesis.Genesis) { document.CACertificate = string(pair.CertificatePEM) })
	if err != nil {
		return nil, err
	}
	return layout.replaceFiles(append(files, listKeyPairFiles(layout.joinPath(authorityName), pair)...))
}

// RotateCertificates replaces each certificate that one of the cluster's authorities issued, and its key.
func RotateCertificates(layout Layout) ([]string, error) {
	authority, issued, err := loadIssuedCertificates(layout)
	if err != nil {
		return nil, err
	}
	var pending, files fileBatch
	for _, previous := range issued {
		if previous.keyOwnerPrefix != "" { // The root's certificates precede it.
			owner, ownerErr := files.readFile(previous.keyOwnerPrefix + certificateExtension)
			content, err := authority.ReissueCertificate(previous.certificate, owner.Content)
			if err := cmp.Or(ownerErr, err); err != nil {
				return nil, err
			}
			files = append(files, filesystem.File{Path: previous.pathPrefix + certificateExtension, Content: content, Mode: publicFileMode})
			continue
		}
		pair, err := authority.ReissueKeyPair(previous.certificate)
		if err := cmp.Or(err, previous.completeReplacement(), previous.checkKeyFile()); err != nil {
			return nil, err
		}
		pending = append(pending, filesystem.File{Path: previous.getPendingPath(), Content: pair.CertificatePEM, Mode: publicFileMode})
		files = append(files, listKeyPairFiles(previous.pathPrefix, pair)...)
	}
	paths, err := layout.replaceFiles(slices.Concat(pending, files))
	if err != nil {
		return nil, err
	}
	for _, file := range pending {
		err = cmp.Or(err, os.Remove(file.Path))
	}
	return paths[len(pending):], err
}

// RetireAuthorities ends the trust in all but the newest authority. It fails while a certificate depends on another.
func RetireAuthorities(layout Layout) ([]string, error) {
	authority, issued, err := loadIssuedCertificates(layout)
	if err != nil {
		return nil, err
	}
	for _, current := range issued {
		if !authority.HasIssued(current.certificate) {
			return nil, fmt.Errorf("an earlier authority issued %s; run bcr rotate certificates and install its files first",
				current.pathPrefix+certificateExtension)
		}
	}
	certificate, path := authority.EncodeCertificate(), layout.joinPath(authorityName+certificateExtension)
	files, err := buildAllGenesisFiles(layout, func(_ Chain, document *genesis.Genesis) { document.CACertificate = string(certificate) })
	if err != nil {
		return nil, err
	}
	return layout.replaceFiles(append(files, filesystem.File{Path: path, Content: certificate, Mode: publicFileMode}))
}

// listNodePaths is listPaths in the directory of each replica and gateway.
func (l Layout) listNodePaths(pattern string) []string {
	return append(l.listPaths("replica-*/"+pattern), l.listPaths("gateway-*/"+pattern)...)
}

func (l Layout) listPaths(pattern string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(string(l)), pattern) // It fails only for a malformed pattern.
	for _, name := range names {
		paths = append(paths, l.joinPath(name))
	}
	return paths
}

type issuedCertificate struct {
	pathPrefix  string
	certificate *x509.Certificate
	// keyOwnerPrefix is set for a further chain's peer certificate. It is the pathPrefix of the root's one with the same key.
	keyOwnerPrefix string
}

// getPendingPath returns the path of a copy of the next certificate, which identifies its key after an interruption.
func (c issuedCertificate) getPendingPath() string {
	return c.pathPrefix + certificateExtension + ".pending"
}

// completeReplacement replaces the certificate if an interrupted rotation has replaced only its key.
func (c issuedCertificate) completeReplacement() error {
	if _, err := tls.LoadX509KeyPair(c.getPendingPath(), c.pathPrefix+keyExtension); err != nil {
		return nil //nolint:nilerr // The key is not that of an interrupted rotation.
	}
	content, err := os.ReadFile(c.getPendingPath())
	if err != nil {
		return err
	}
	return filesystem.ReplaceFile(c.pathPrefix+certificateExtension, content, publicFileMode)
}

// checkKeyFile fails if the path of the certificate's key holds anything else, which may be the only copy of another key.
func (c issuedCertificate) checkKeyFile() error {
	certificatePath, keyPath := c.pathPrefix+certificateExtension, c.pathPrefix+keyExtension
	if _, err := tls.LoadX509KeyPair(certificatePath, keyPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not the key of %s, and would be overwritten; rename one of them: %w", keyPath, certificatePath, err)
	}
	return nil
}

// loadIssuedCertificates returns the newest authority, and the certificates in layout and its replica directories that
// any trusted authority issued.
func loadIssuedCertificates(layout Layout) (*pki.Authority, []issuedCertificate, error) {
	authority, err := loadAuthority(layout)
	if err != nil {
		return nil, nil, err
	}
	trusted, err := pki.ParseCertificates(authority.KeyPair().CertificatePEM)
	if err != nil {
		return nil, nil, err
	}
	var issued []issuedCertificate
	for _, current := range listCertificateFiles(layout) {
		chain, err := pki.ReadCertificates(current.pathPrefix + certificateExtension)
		if err != nil {
			return nil, nil, err
		}
		current.certificate = chain[0]
		if !chain[0].IsCA && slices.ContainsFunc(trusted, func(issuer *x509.Certificate) bool { return chain[0].CheckSignatureFrom(issuer) == nil }) {
			issued = append(issued, current)
		}
	}
	if len(issued) == 0 {
		return nil, nil, fmt.Errorf("%s has no replica directory; bcr init replica writes one with new certificates", layout)
	}
	return authority, issued, nil
}

// listCertificateFiles returns the paths of the certificates of every chain, the root's first, except those of a removed replica.
func listCertificateFiles(root Layout) (files []issuedCertificate) {
	for _, layout := range root.listChainLayouts() {
		for _, path := range append(layout.listNodePaths("*"+certificateExtension), layout.listPaths("*"+certificateExtension)...) {
			file := issuedCertificate{pathPrefix: strings.TrimSuffix(path, certificateExtension)}
			if directory := filepath.Dir(path); !layout.isRoot() && filesystem.MayExist(filepath.Join(directory, replicaFile)) {
				file.keyOwnerPrefix = filepath.Join(string(root), filepath.Base(directory), peerName)
			}
			if file.keyOwnerPrefix == "" || filesystem.MayExist(file.keyOwnerPrefix+certificateExtension) {
				files = append(files, file)
			}
		}
	}
	return files
}

// loadAuthority returns the newest authority, with the scope of the chain of layout.
func loadAuthority(layout Layout) (*pki.Authority, error) {
	pair, err := readKeyPair(layout.GetRoot().joinPath(authorityName))
	if err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(pair)
	if err != nil || !filesystem.MayExist(layout.joinPath(chainFile)) {
		return authority, err
	}
	chain, err := layout.loadChain()
	return authority.WithScope(chain.Scope), err
}

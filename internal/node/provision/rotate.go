package provision

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"

	"github.com/wuyan-lending/bcr/genesis"
	"github.com/wuyan-lending/bcr/internal/base/filesystem"
	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

// Each function here changes only the cluster directory, including the hosts' files, returns the paths that it wrote, and can be
// repeated after an interruption. If it cannot write one of its files, it replaces none.

// RotateOperatorToken replaces the operator token, and its hash in every genesis file. Each replica gets a marker of the earlier one.
func RotateOperatorToken(layout Layout) ([]string, error) {
	token := rand.Text()
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) { document.OperatorTokenHash = sha256.Sum256([]byte(token)) })
	if err != nil {
		return nil, err
	}
	markerFiles, err := buildRetiredTokenFiles(layout)
	if err != nil {
		return nil, err
	}
	files = append(files, filesystem.File{Path: layout.OperatorTokenPath(), Content: []byte(token + "\n"), Mode: privateFileMode})
	// The markers come first, because a repetition cannot find the earlier hash once the genesis file is replaced.
	return layout.replaceFiles(append(markerFiles, files...))
}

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
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) {
		document.CACertificate = string(pair.CertificatePEM) + document.CACertificate
		pair.CertificatePEM = []byte(document.CACertificate)
	})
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
	var pending, files []filesystem.File
	for _, previous := range issued {
		pair, err := authority.ReissueKeyPair(previous.certificate)
		if err := cmp.Or(err, previous.completeReplacement(), previous.checkKeyFile()); err != nil {
			return nil, err
		}
		pending = append(pending, filesystem.File{Path: previous.getPendingPath(), Content: pair.CertificatePEM, Mode: publicFileMode})
		files = append(files, listKeyPairFiles(previous.pathPrefix, pair)...)
	}
	paths, err := layout.replaceFiles(slices.Concat(pending, files))
	for _, file := range pending {
		if err == nil {
			err = os.Remove(file.Path)
		}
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
	files, err := buildGenesisFiles(layout, func(document *genesis.Genesis) { document.CACertificate = string(certificate) })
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
	for _, path := range append(layout.listNodePaths("*"+certificateExtension), layout.listPaths("*"+certificateExtension)...) {
		chain, err := pki.ReadCertificates(path)
		if err != nil {
			return nil, nil, err
		}
		leaf := chain[0]
		if !leaf.IsCA && slices.ContainsFunc(trusted, func(issuer *x509.Certificate) bool { return leaf.CheckSignatureFrom(issuer) == nil }) {
			issued = append(issued, issuedCertificate{strings.TrimSuffix(path, certificateExtension), leaf})
		}
	}
	if len(issued) == 0 {
		return nil, nil, fmt.Errorf("%s has no replica directory; bcr init replica writes one with new certificates", layout)
	}
	return authority, issued, nil
}

func loadAuthority(layout Layout) (*pki.Authority, error) {
	pair, err := readKeyPair(layout.joinPath(authorityName))
	if err != nil {
		return nil, err
	}
	return pki.LoadAuthority(pair)
}

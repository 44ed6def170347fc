package node

import (
	"cmp"
	"crypto/x509"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wuyan-lending/bcr/internal/rpc/pki"
)

// exportCertificateExpiry reports the certificates that this process loaded, whatever replaces their files later.
func (n *node) exportCertificateExpiry() error {
	authorities, err := pki.ParseCertificates([]byte(n.identity.Genesis.CACertificate))
	if err != nil {
		return err
	}
	chains := map[string][]*x509.Certificate{"authority": authorities, "peer": {n.identity.Identity.GetCertificate()}}
	if n.probe.usesTLS {
		if chains["api"], err = pki.ReadCertificates(cmp.Or(n.config.Listener.CertificateFile, n.identity.APICertificatePath)); err != nil {
			return err
		}
	}
	expiry := promauto.With(n.metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "bcr_tls_expiry_timestamp_seconds", Help: "Unix time at which a TLS certificate in use expires.",
	}, []string{"certificate"})
	for name, chain := range chains {
		earliest := slices.MinFunc(chain, func(left, right *x509.Certificate) int { return left.NotAfter.Compare(right.NotAfter) })
		expiry.WithLabelValues(name).Set(float64(earliest.NotAfter.Unix()))
	}
	return nil
}

package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"time"
)

const tlsKeyFile = "keys/tls.key"

// Certificate returns the path of the one that the read nodes share under Config.SecureReaders.
func (n *Network) Certificate() string { return n.Path("keys/tls.crt") }

// secure makes the read nodes serve over TLS, with a new certificate for this host.
func (n *Network) secure(readers []*Node) error {
	if err := writeCertificate(n.Certificate(), n.Path(tlsKeyFile)); err != nil {
		return err
	}
	trust, err := Trusting(n.Certificate())
	for _, node := range readers {
		node.URL, node.TLS = strings.Replace(node.URL, "http:", "https:", 1), trust
		node.arguments = append(node.arguments, "--tls-cert", n.Certificate(), "--tls-key", n.Path(tlsKeyFile), "--ca", n.Certificate())
	}
	return err
}

func writeCertificate(certificateFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().AddDate(1, 0, 0)}
	certificate, unsigned := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	if err = errors.Join(unsigned, err); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600),
	)
}

// Trusting returns the settings of a client that trusts only the certificate in a file.
func Trusting(certificateFile string) (*tls.Config, error) {
	text, err := os.ReadFile(certificateFile)
	roots := x509.NewCertPool()
	if err == nil && !roots.AppendCertsFromPEM(text) {
		err = fmt.Errorf("%s holds no certificate", certificateFile)
	}
	return &tls.Config{RootCAs: roots}, err
}

package cli

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/internal/node/rpc"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/textfile"
)

type tlsFlags struct {
	TLSCert string `name:"tls-cert" placeholder:"FILE" help:"Serve over TLS, with this PEM certificate chain. It and its key are read again every minute, and on SIGHUP."`
	TLSKey  string `name:"tls-key" placeholder:"FILE" help:"The certificate's private key."`

	// served is set by serving, before any connection is accepted.
	served *serverCertificate
}

// leaf returns the certificate that new connections get, or nil if there is none.
func (f *tlsFlags) leaf() *x509.Certificate {
	if f.served == nil || f.served.current.Load() == nil {
		return nil
	}
	return f.served.current.Load().Leaf
}

func (f *tlsFlags) secure() bool { return f.TLSCert != "" || f.TLSKey != "" }

// serving returns what adds TLS to a listener, if the flags ask for that, and the certificate's metrics.
func (f *tlsFlags) serving(ctx context.Context, files *reloadedFiles) (func(net.Listener) net.Listener, []prometheus.Collector, error) {
	if !f.secure() {
		return func(plain net.Listener) net.Listener { return plain }, nil, nil
	}
	if f.TLSCert == "" || f.TLSKey == "" {
		return nil, nil, wrongSettings(errors.New("--tls-cert and --tls-key go together"))
	}
	c, err := renewableCertificate(ctx, f.TLSCert, f.TLSKey, files)
	if err != nil {
		return nil, nil, wrongSettings(err)
	}
	f.served = c
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current.Load(), nil }}
	expiry := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_tls_certificate_expiry_timestamp_seconds", Help: "When the certificate that new connections get expires.",
	}, func() float64 { return float64(c.expiry().Unix()) })
	return func(plain net.Listener) net.Listener { return rpc.TLSListener(plain, config) }, []prometheus.Collector{expiry}, nil
}

// renewalCheck is how often the files are read. Nothing signals a container when its mounted secret changes.
const renewalCheck = time.Minute

// A serverCertificate is the last usable one that two files have held. Until they have held one, every handshake fails.
type serverCertificate struct {
	chainFile, keyFile string
	current            atomic.Pointer[tls.Certificate]
	refused            atomic.Bool
}

// renewableCertificate loads a certificate, and follows its files until the context ends.
func renewableCertificate(ctx context.Context, chainFile, keyFile string, files *reloadedFiles) (*serverCertificate, error) {
	c, hangups := &serverCertificate{chainFile: chainFile, keyFile: keyFile}, make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	if err := files.opened(named("--tls-cert and --tls-key", c.load()), c.refused.Load); err != nil {
		signal.Stop(hangups)
		return nil, err
	}
	go func() {
		defer signal.Stop(hangups)
		c.follow(ctx, hangups, files.log)
	}()
	return c, nil
}

func (c *serverCertificate) expiry() time.Time {
	if current := c.current.Load(); current != nil {
		return current.Leaf.NotAfter
	}
	return time.Unix(0, 0)
}

func (c *serverCertificate) load() (err error) {
	defer func() { c.refused.Store(err != nil) }()
	if err := keyfile.CheckPrivate(c.keyFile); err != nil {
		return err
	}
	certificates, unread := textfile.Read(c.chainFile)
	key, err := textfile.Read(c.keyFile)
	if err = errors.Join(unread, err); err != nil {
		return err
	}
	certificate, err := tls.X509KeyPair(certificates, key)
	if err != nil {
		return err
	}
	if old, leaf := c.current.Load(), certificate.Leaf; old != nil && validNow(old.Leaf) && !validNow(leaf) {
		return fmt.Errorf("%s is valid only from %v to %v", c.chainFile, leaf.NotBefore, leaf.NotAfter)
	}
	c.current.Store(&certificate)
	return nil
}

func validNow(leaf *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

func (c *serverCertificate) follow(ctx context.Context, hangups <-chan os.Signal, log *slog.Logger) {
	for {
		asked, before := false, c.current.Load()
		select {
		case <-ctx.Done():
			return
		case _, asked = <-hangups:
		case <-time.After(renewalCheck):
		}
		if err := c.load(); err != nil {
			log.Error("cannot load the TLS certificate, so any earlier one stays in use", "error", err)
		} else if asked || before == nil || !slices.EqualFunc(before.Certificate, c.current.Load().Certificate, bytes.Equal) {
			log.Info("loaded the TLS certificate again", "expires", c.expiry())
		}
	}
}

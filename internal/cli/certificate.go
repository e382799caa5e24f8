package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"kestrel/internal/state/keyfile"
	"kestrel/internal/textfile"
)

// renewableCertificate returns a server's settings. Until the context ends, each SIGHUP loads the two files again for later connections.
func renewableCertificate(ctx context.Context, chainFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	var current atomic.Pointer[tls.Certificate]
	load := func() error {
		if err := keyfile.CheckPrivate(keyFile); err != nil {
			return err
		}
		certificates, unread := textfile.Read(chainFile)
		key, err := textfile.Read(keyFile)
		if err = errors.Join(unread, err); err != nil {
			return err
		}
		certificate, err := tls.X509KeyPair(certificates, key)
		if err == nil {
			current.Store(&certificate)
		}
		return err
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	if err := load(); err != nil {
		signal.Stop(hangups)
		return nil, err
	}
	go func() {
		defer signal.Stop(hangups)
		for {
			select {
			case <-ctx.Done():
				return
			case <-hangups:
			}
			if err := load(); err != nil {
				log.Error("cannot load the TLS certificate, so the earlier one stays in use", "error", err)
			} else {
				log.Info("loaded the TLS certificate again", "expires", current.Load().Leaf.NotAfter)
			}
		}
	}()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return current.Load(), nil }}, nil
}

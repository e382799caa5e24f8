package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/realclock"
)

func TestARenewedCertificateIsTakenUpWithoutASignal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, later := filepath.Join(t.TempDir(), "tls.pem"), time.Now().Add(time.Hour)
		mustSucceed(t, os.WriteFile(path, []byte(selfSigned(t, time.Now())), 0o600))
		c := &serverCertificate{chainFile: path, keyFile: path}
		mustSucceed(t, c.load())
		go c.follow(t.Context(), nil, slog.New(slog.DiscardHandler))
		for _, text := range []string{selfSigned(t, later), "half written"} {
			mustSucceed(t, os.WriteFile(path, []byte(text), 0o600))
			if time.Sleep(61 * time.Second); !c.expiry().Equal(later) {
				t.Errorf("the certificate in use expires at %v", c.expiry())
			}
		}
	})
}

func TestAnIndexServesOverTLSAndSaysWhenItsCertificateExpires(t *testing.T) {
	realclock.Need()
	t.Chdir(t.TempDir())
	expires := time.Now().Add(time.Hour)
	mustSucceed(t, os.WriteFile("tls.pem", []byte(selfSigned(t, expires)), 0o600))
	free, err := listenOn("127.0.0.1:0")
	mustSucceed(t, err)
	silentNode, err := listenOn("127.0.0.1:0")
	mustSucceed(t, err)
	defer silentNode.Close()
	mustSucceed(t, free.Close())
	c := &indexCommand{Database: "index.db", TokenFile: "token", Listen: free.Addr().String(), tlsFlags: tlsFlags{TLSCert: "tls.pem", TLSKey: "tls.pem"}, LogLevel: slog.LevelError}
	c.Node = []string{"http://" + silentNode.Addr().String()}
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() { ended <- c.Run(ctx) }()
	defer func() { stop(); mustSucceed(t, <-ended) }()

	trust, err := (&caFlags{CA: "tls.pem"}).trust()
	mustSucceed(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	for ; ; time.Sleep(10 * time.Millisecond) {
		response, err := web.Get(fmt.Sprintf("https://localhost:%d/metrics", free.Addr().(*net.TCPAddr).Port))
		if errors.Is(err, syscall.ECONNREFUSED) && len(ended) == 0 {
			continue
		}
		mustSucceed(t, err)
		metrics, err := io.ReadAll(response.Body)
		mustSucceed(t, errors.Join(err, response.Body.Close()))
		if want := fmt.Sprintln("kestrel_tls_certificate_expiry_timestamp_seconds", float64(expires.Unix())); !strings.Contains(string(metrics), want) {
			t.Errorf("the metrics lack %s", want)
		}
		return
	}
}

package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"

	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/state/keyfile"
)

// selfSigned returns a certificate and its key, as one text.
func selfSigned(t *testing.T, expires time.Time) string {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{NotAfter: expires, DNSNames: []string{"localhost"}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	mustSucceed(t, err)
	secret, err := x509.MarshalPKCS8PrivateKey(key)
	mustSucceed(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})) + string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}))
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestFilesSavedOnWindowsAreRead(t *testing.T) {
	certificate := selfSigned(t, time.Now())
	token := func(load func(string) (string, error)) func(string) (any, error) {
		return func(path string) (any, error) {
			token, err := load(path)
			if err == nil && token != "kestrel_A" {
				err = fmt.Errorf("it was read as %q", token)
			}
			return token, err
		}
	}
	for name, file := range map[string]struct {
		text string
		read func(path string) (any, error)
	}{
		"key":              {chain.Hash{1}.String(), func(path string) (any, error) { return keyfile.Load(path) }},
		"token":            {"kestrel_A", token(keyfile.LoadToken)},
		"operator's token": {"kestrel_A", token(loadToken)},
		"access":           {"# nobody", func(path string) (any, error) { return access.Open(path, nil) }},
		"authority":        {certificate, func(path string) (any, error) { return (&caFlags{CA: path}).trust() }},
		"settings": {"listen = ':1'", func(path string) (any, error) {
			return readSettings(path, []*kong.Flag{{Value: &kong.Value{Name: "listen"}}})
		}},
		"certificate": {certificate, func(path string) (any, error) {
			return renewableCertificate(t.Context(), path, path, settingUp())
		}},
	} {
		for _, form := range []encoding.Encoding{unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), unicode.UTF16(unicode.BigEndian, unicode.UseBOM)} {
			saved, err := form.NewEncoder().String(strings.ReplaceAll(file.text+"\n", "\n", "\r\n"))
			mustSucceed(t, err)
			path := filepath.Join(t.TempDir(), "file")
			mustSucceed(t, os.WriteFile(path, []byte(saved), 0o600))
			if _, err := file.read(path); err != nil {
				t.Errorf("%s in %v: %v", name, form, err)
			}
		}
	}
}

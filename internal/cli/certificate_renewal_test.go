package cli

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyAValidCertificateReplacesAGoodOneAndLoginsFollowIt(t *testing.T) {
	flags := &tlsFlags{TLSCert: filepath.Join(t.TempDir(), "chain"), TLSKey: filepath.Join(t.TempDir(), "key")}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	issue := func(name string, firstDay, lastDay int) {
		template := &x509.Certificate{DNSNames: []string{name}, NotBefore: time.Now().AddDate(0, 0, firstDay), NotAfter: time.Now().AddDate(0, 0, lastDay)}
		certificate, unsigned := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		secret, unencoded := x509.MarshalPKCS8PrivateKey(key)
		if err := errors.Join(unsigned, unencoded,
			os.WriteFile(flags.TLSCert, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600),
			os.WriteFile(flags.TLSKey, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: secret}), 0o600),
		); err != nil {
			t.Fatal(err)
		}
	}
	issue("first", -1, 1)
	names, unnamed := new(nameFlags).names(flags)
	if _, _, err := flags.serving(t.Context(), settingUp()); err != nil || unnamed != nil {
		t.Fatal(err, unnamed)
	}
	for _, next := range []struct {
		name              string
		firstDay, lastDay int
		want              string
	}{{"expired", -2, -1, "first"}, {"early", 1, 2, "first"}, {"renewed", -1, 2, "renewed"}} {
		issue(next.name, next.firstDay, next.lastDay)
		err := flags.served.load()
		if got := names.Certificate().DNSNames[0]; got != next.want || (err == nil) != (next.name == next.want) {
			t.Errorf("after the %s certificate, logins go by the %s one: %v", next.name, got, err)
		}
	}
}

package cli

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"testing"

	"kestrel/chain"
	"kestrel/internal/access"
)

func settingUp() *reloadedFiles {
	return &reloadedFiles{log: slog.New(slog.DiscardHandler), settingUp: true}
}

func TestAServerThatHasRunStartsInSpiteOfAFileThatAReloadPutsUpWith(t *testing.T) {
	token, hash := access.NewToken()
	shop, other := chain.Address{1}, chain.Address{2}
	entry, _ := access.Entry{Name: "acme", Hash: hash, Groups: []string{"acme", "other"}}.Text()
	sound := map[string]string{"access.toml": string(entry), "groups/acme.csv": fmt.Sprintln("address\n", shop), "groups/other.csv": fmt.Sprintln("address\n", other)}
	for name, c := range map[string]struct {
		file, text              string
		coversShop, coversOther bool
	}{
		"a digit is missing":    {"groups/acme.csv", sound["groups/acme.csv"] + "0x12\n", false, true},
		"a stray copy":          {"groups/acme (copy).csv", sound["groups/acme.csv"], true, true},
		"a date without a zone": {"groups/acme.csv", fmt.Sprintf("address,member_since\n%v,2020-01-01T00:00:00\n", shop), false, true},
		"a faulty access file":  {"access.toml", string(entry) + "[[holder]\n", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOperator(t)
			restore := func() {
				if err := errors.Join(os.RemoveAll("groups"), os.Mkdir("groups", 0o700)); err != nil {
					t.Fatal(err)
				}
				for file, text := range sound {
					o.write(file, text)
				}
			}
			restore()
			o.write(c.file, c.text)
			o.expect("validator --config node.toml --access access.toml --groups groups --data new", c.file)
			// The missing genesis is the next thing that a start finds.
			o.expect("validator --config node.toml --access access.toml --groups groups --genesis absent", "absent")

			files := &reloadedFiles{log: slog.New(slog.DiscardHandler)}
			list, groups, err := openAccess("access.toml", "groups", files)
			expect := func(refused float64, coversShop, coversOther bool) {
				t.Helper()
				covers := func(account chain.Address) bool { return list.Find(token) != nil && list.Find(token).Covers(account) }
				if got := files.count(); err != nil || got != refused || covers(shop) != coversShop || covers(other) != coversOther {
					t.Errorf("%v are refused, the token covers %v and %v, and the error is %v", got, covers(shop), covers(other), err)
				}
			}
			expect(1, c.coversShop, c.coversOther)
			restore()
			_, err = groups.Reload()
			_, unread := list.Reload()
			err = errors.Join(err, unread)
			expect(0, true, true)
		})
	}
}

func TestAServerThatHasRunStartsWithoutItsCertificateAndServesNobodyInTheClear(t *testing.T) {
	flags, files := tlsFlags{TLSCert: "missing.crt", TLSKey: "missing.key"}, &reloadedFiles{log: slog.New(slog.DiscardHandler)}
	secure, _, err := flags.serving(t.Context(), files)
	if err != nil || flags.leaf() != nil || files.count() != 1 {
		t.Fatalf("got %v, with the certificate %v", err, flags.leaf())
	}
	listener, err := listenOn("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	listener = secure(listener)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
	}()
	if _, err := (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(t.Context(), "tcp", listener.Addr().String()); err == nil { //nolint:gosec // Any certificate would do.
		t.Error("a handshake has succeeded")
	}
}

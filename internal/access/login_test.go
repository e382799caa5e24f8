package access

import (
	"crypto/x509"
	"net"
	"testing"
	"time"

	"kestrel/chain"
)

var local = &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1), Port: 7400}

func loginFor(host string) string {
	login := chain.NewLogin(chain.Address{1}, host, 100, chain.Salt{1})
	_ = chain.NewKey([32]byte{1}).SignPayment(&login.Payment)
	return login.Text()
}

func TestAServerTakesLoginsOnlyForItsOwnNames(t *testing.T) {
	direct := Names{Certificate: func() *x509.Certificate { return &x509.Certificate{DNSNames: []string{"r0.example.com"}} }}
	proxied := Names{Certificate: direct.Certificate, Hosts: []string{"pay.example.com:443"}}
	for host, want := range map[string][2]bool{
		"r0.example.com:7400": {true, false}, "192.0.2.1:7400": {true, false}, "pay.example.com:443": {false, true},
		"r0.example.com:7401": {}, "r1.example.com:7400": {}, "192.0.2.2:7400": {}, "localhost:7400": {}, "": {},
	} {
		for i, names := range []Names{direct, proxied} {
			if _, err := names.CheckLogin(loginFor(host), local, time.Unix(99, 0)); (err == nil) != want[i] {
				t.Errorf("%q at %v: %v", host, names.Hosts, err)
			}
		}
	}
}

func BenchmarkCheckLogin(b *testing.B) {
	for login := loginFor("192.0.2.1:7400"); b.Loop(); {
		if _, err := (Names{}).CheckLogin(login, local, time.Unix(99, 0)); err != nil {
			b.Fatal(err)
		}
	}
}

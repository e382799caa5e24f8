package chain_test

import (
	"strings"
	"testing"

	"kestrel/chain"
)

func signedLogin() chain.Login {
	login := chain.NewLogin(chain.Address{1}, "r0.example.com:7400", 1_800_000_000, chain.Salt{1, 2, 3, 4, 5, 6, 7, 8})
	_ = chain.NewKey([32]byte{1}).SignPayment(&login.Payment)
	return login
}

func TestALoginServesOneHostAndIsNoPayment(t *testing.T) {
	login := signedLogin()
	read, err := chain.ParseLogin(login.Text())
	if err != nil || !read.Payment.Verify() || read.Host != login.Host || read.Account() != (chain.Address{1}) || read.Key() != chain.NewKey([32]byte{1}).Account() {
		t.Fatalf("it reads as %+v: %v", read, err)
	}
	if login.Payment.Admissible(chain.LatestProtocol) == nil {
		t.Error("its payment could execute")
	}
	login.Host = "r1.example.com:7400"
	if _, err := chain.ParseLogin(login.Text()); err == nil {
		t.Error("its host can be changed")
	}
	login.Payment.Nonce = chain.NewLogin(login.Account(), login.Host, login.Payment.Expiry, login.Payment.Salt).Payment.Nonce
	if moved, err := chain.ParseLogin(login.Text()); err != nil || moved.Payment.Verify() {
		t.Errorf("its signature does not cover the host: %v", err)
	}
}

func FuzzParseLogin(f *testing.F) {
	f.Add(new(signedLogin()).Text())
	f.Add(chain.LoginPrefix + "ff")
	f.Fuzz(func(t *testing.T, text string) {
		if login, err := chain.ParseLogin(text); err == nil && (login.Text() != strings.ToLower(text) || login.Payment.Amount != 0) {
			t.Errorf("it reads as %+v", login)
		}
	})
}

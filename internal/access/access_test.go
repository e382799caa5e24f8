package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
)

func TestAMistakeInTheFileKeepsTheEarlierTokens(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.toml")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	token, hash := NewToken()
	entry, _ := Entry{Name: "shop", Hash: hash}.Text()
	write(string(entry))
	list, err := Open(path, nil)
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range []string{
		string(entry) + string(entry),
		string(entry) + "rates = 5\n",
		string(entry) + "rate = -5\n",
		string(entry) + "accounts = ['0x" + strings.Repeat("0", 40) + "']\n",
		string(entry) + "accounts = ['0x" + strings.Repeat("1", 40) + "']\nall-accounts = true\n",
		"[[holder]]\nname = 'shop'\n",
		"[[holder]]\nname = 'shop'\nsha256 = '" + token + "'\n",
	} {
		write(text)
		if _, err := list.Reload(); err == nil || strings.Contains(err.Error(), token) {
			t.Errorf("%q gave the error %v", text, err)
		}
		if holder := list.Find(token); holder == nil || holder.Valid.Err() != nil {
			t.Fatalf("%q withdrew the token", text)
		}
	}
}

func TestNoLossOfTextWidensALimitedToken(t *testing.T) {
	token, hash := NewToken()
	whole, _ := Entry{Name: "shop", Hash: hash, Follower: true, Accounts: []chain.Address{{1}}}.Text()
	bare, _ := Entry{Name: "shop", Hash: hash}.Text()
	texts := []string{string(bare) + "accounts = []\n", string(bare) + "groups = []\n"}
	for end := range whole {
		texts = append(texts, string(whole[:end]))
	}
	path := filepath.Join(t.TempDir(), "access.toml")
	for _, text := range texts {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		list, _ := Open(path, nil)
		if holder := list.Find(token); holder != nil && !holder.Limited() {
			t.Errorf("%q lets the shop read every account", text)
		}
	}
}

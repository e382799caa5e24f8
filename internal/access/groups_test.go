package access

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
)

func writeFile(t testing.TB, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestATokenFollowsItsGroup(t *testing.T) {
	folder, a, b, own := t.TempDir(), chain.Address{1}, chain.Address{2}, chain.Address{3}
	members := filepath.Join(folder, "acme.csv")
	writeFile(t, members, fmt.Sprintf("\ufeffShop;Address\r\nCafé, Bar;%v\r\nagain;%[1]v\r\n", a))
	writeFile(t, filepath.Join(folder, "~$acme.csv"), "a spreadsheet's lock")
	token, hash := NewToken()
	entry, _ := Entry{Name: "acme", Hash: hash, Accounts: []chain.Address{own}, Groups: []string{"acme", "later"}}.Text()
	writeFile(t, filepath.Join(folder, "access.toml"), string(entry))
	if _, err := Open(filepath.Join(folder, "access.toml"), nil); err == nil {
		t.Error("a token for groups was accepted without any folder of groups")
	}
	groups, err := OpenGroups(folder)
	if err != nil {
		t.Fatal(err)
	}
	list, err := Open(filepath.Join(folder, "access.toml"), groups)
	if err != nil {
		t.Fatal(err)
	}
	holder := list.Find(token)
	for _, step := range []struct {
		text                       string
		changes, fails, hasA, hasB bool
	}{
		{text: fmt.Sprintf("address\n%v\n", a), hasA: true},
		{text: fmt.Sprintf("address\n%v\n0x12\n", b), fails: true, hasA: true},
		{text: "", fails: true, hasA: true},
		{text: fmt.Sprintf("address\n%v\n", chain.Address{}), fails: true, hasA: true},
		{text: fmt.Sprintf("address\n%v\n", b), changes: true, hasB: true},
		{text: "address\n", changes: true},
	} {
		writeFile(t, members, step.text)
		signal := groups.Changed()
		changed, err := groups.Reload()
		if changed != step.changes || (signal != groups.Changed()) != changed || (err != nil) != step.fails {
			t.Errorf("%q: changed %v, with the error %v", step.text, changed, err)
		}
		if holder.Covers(a) != step.hasA || holder.Covers(b) != step.hasB || !holder.Covers(own) || holder.Valid.Err() != nil {
			t.Errorf("%q: the group has %v", step.text, groups.Find("acme").Members)
		}
	}
	if err := os.Remove(members); err != nil {
		t.Fatal(err)
	}
	if changed, err := groups.Reload(); !changed || err != nil || len(groups.All()) != 0 {
		t.Errorf("without its file the group stays: %v", err)
	}
}

func BenchmarkGroupOf50000(b *testing.B) {
	folder, text := b.TempDir(), []byte("address\n")
	for i := range 50_000 {
		text = fmt.Appendf(text, "%v\n", chain.Address{byte(i), byte(i >> 8), 1})
	}
	writeFile(b, filepath.Join(folder, "acme.csv"), string(text))
	groups, _ := OpenGroups(folder)
	for name, work := range map[string]func(){
		"changed":   func() { _, _ = OpenGroups(folder) },
		"unchanged": func() { _, _ = groups.Reload() },
		"member":    func() { groups.Find("acme").Has(chain.Address{7, 7, 1}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

package chain

import "testing"

func TestEveryVersionHasItsRules(t *testing.T) {
	if len(rules) != int(LatestProtocol)+1 {
		t.Fatalf("the table ends at version %d, and the latest is %d", len(rules)-1, LatestProtocol)
	}
	for p := FirstProtocol; p <= LatestProtocol; p++ {
		if oldest := p.Rules().OldestClient; oldest < FirstProtocol || oldest > p {
			t.Errorf("version %d serves clients from version %d", p, oldest)
		}
	}
}

func TestTheChainIDCoversTheFirstVersion(t *testing.T) {
	terms, file := Genesis{Validators: []PublicKey{NewKey(Hash{1}).Public()}}, Hash{2}
	seen := map[Hash]bool{}
	for terms.BeginsIn = range LatestProtocol + 1 {
		n, err := NewNetwork(terms.WithFile(file))
		if err != nil || n.Protocol != max(terms.BeginsIn, FirstProtocol) || seen[n.ID] || !n.HasFile(file) || n.HasFile(Hash{3}) {
			t.Fatalf("version %d: %+v, %v", terms.BeginsIn, n, err)
		}
		seen[n.ID] = true
	}
	altered := terms.WithFile(file)
	altered.BeginsIn--
	if _, err := NewNetwork(altered); err == nil {
		t.Error("a genesis passed with another version under the same id")
	}
	terms.BeginsIn = LatestProtocol + 1
	if _, err := NewNetwork(terms.WithFile(file)); err == nil {
		t.Error("a genesis of an unknown version passed")
	}
}

package chain

import (
	"errors"
	"testing"
)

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

func TestAGenesisOfALaterVersionMayServeThisCode(t *testing.T) {
	terms := Genesis{Validators: []PublicKey{NewKey(Hash{1}).Public()}, BeginsIn: LatestProtocol + 1, ServesFrom: LatestProtocol}.WithFile(Hash{2})
	if n, err := NewNetwork(terms); err != nil || n.OldestClient != LatestProtocol {
		t.Fatal(err)
	}
	terms.ServesFrom = 0
	if _, err := NewNetwork(terms.WithFile(Hash{2})); !errors.Is(err, ErrOutdated) {
		t.Errorf("one that names no client gives %v", err)
	}
	terms = terms.WithFile(Hash{2})
	terms.ServesFrom = LatestProtocol
	if _, err := NewNetwork(terms); err == nil {
		t.Error("a node could add the oldest client under the same id")
	}
}

func TestAnActCanRaiseTheOldestClientButNeverLowerIt(t *testing.T) {
	for _, c := range []struct{ was, servedFrom, version, named, want Protocol }{
		{4, 4, 5, 0, 5}, {5, 5, 6, 0, 6}, {5, 5, 6, 5, 5}, {6, 5, 6, 0, 5}, {6, 5, 6, 6, 6}, {6, 5, 7, 6, 6},
		{4, 4, 5, 4, 0}, {5, 5, 5, 6, 0}, {6, 6, 7, 5, 0}, {5, 5, 1 << 16, 0, 0},
	} {
		previous := &Committee{Protocol: c.was, OldestClient: c.servedFrom, Seats: []Seat{{Key: PublicKey{1}}}}
		next := &NewEpoch{Epoch: 1, Protocol: c.version, OldestClient: c.named}
		seats, err := next.Seats(previous)
		if (err != nil) != (c.want == 0) || err == nil && must(Decode[NewEpoch](next.Append(nil))).After(previous, seats).OldestClient != c.want {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

package actfile

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

func newSubmitter(t *testing.T) (path string, key chain.PrivateKey, act *chain.Act) {
	t.Helper()
	path, key = filepath.Join(t.TempDir(), "restart.act.key"), chain.NewKey([32]byte{1})
	if err := keyfile.Save(path, key); err != nil {
		t.Fatal(err)
	}
	return path, key, &chain.Act{Change: &chain.Restart{Submitter: key.Public()}}
}

func TestSendingAndWithdrawingAtOnceAgreeOnOne(t *testing.T) {
	for range 50 {
		path, _, act := newSubmitter(t)
		var sender, canceller Submitter
		var sendErr, cancelErr error
		var both sync.WaitGroup
		both.Go(func() { sender, sendErr = MarkSent(path, act) })
		both.Go(func() { canceller, cancelErr = Withdraw(path, act) })
		if both.Wait(); sendErr != nil || cancelErr != nil || sender.Sent == (canceller.Withdrawal != nil) {
			t.Fatalf("sent: %t, %v; withdrawn: %t, %v", sender.Sent, sendErr, canceller.Withdrawal != nil, cancelErr)
		}
	}
}

func TestAWithdrawalErasesTheKey(t *testing.T) {
	path, key, act := newSubmitter(t)
	if _, err := Withdraw(path, act); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(path); err != nil || strings.Contains(string(text), chain.Hash(key.Seed()).String()) {
		t.Fatalf("the key is still there, or %v", err)
	}
	if s, err := LoadSubmitter(path, act); err != nil || s.Withdrawal == nil {
		t.Fatalf("the withdrawal is lost: %v", err)
	}
}

func TestAHalfWrittenMarkIsNotActedOn(t *testing.T) {
	path, key, act := newSubmitter(t)
	for _, mark := range []string{"se", "withdrawn 0x12", "\x00\x00\x00\x00\x00"} {
		if err := os.WriteFile(path, []byte(chain.Hash(key.Seed()).String()+"\n"+mark), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Withdraw(path, act); err == nil {
			t.Errorf("the restart is withdrawn after the mark %q", mark)
		}
	}
}

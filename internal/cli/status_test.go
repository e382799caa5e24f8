package cli

import (
	"errors"
	"io"
	"os"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestStatusFailsForNodesOfDifferentChains(t *testing.T) {
	w, other := newWallet(t), rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{})
	defer other.Close()
	w.expectOf([]string{"status", "--node", w.Nodes[0].URL + "," + other.Nodes[0].URL}, exitStale, "current.*current")
}

func TestStatusFailsWhileAValidatorAwaitsItsNote(t *testing.T) {
	w := newWallet(t)
	w.Nodes[0].SetAwaitsNote(true)
	w.expect("status", exitStale, "current")
}

func TestANodeWhoseDataIsAFileIsNotStartedAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	key := chain.NewKey([32]byte{1}).Public()
	if err := os.WriteFile("accounts.csv", []byte("address,balance\n"+key.Address().String()+",1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	public, _ := key.MarshalText()
	if err := run(t.Context(), []string{"genesis", "genesis", "--name=test", "--accounts=accounts.csv", "--validators", string(public)}, io.Discard); err != nil {
		t.Fatal(err)
	}
	err := run(t.Context(), []string{"reader", "--genesis=genesis", "--data=accounts.csv", "--seeds=http://127.0.0.1:1", "--listen=127.0.0.1:0"}, io.Discard)
	if exit, _ := errors.AsType[exitError](err); exit.code != exitSettings {
		t.Errorf("status %d for %v", exit.code, err)
	}
}

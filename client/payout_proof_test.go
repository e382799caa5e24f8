package client_test

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// startWithholding starts two private nodes that soon prune, and give no proofs of records.
func startWithholding(t *testing.T) *fixture {
	f := &fixture{net: memnet.New(), t: t}
	f.Cluster = rpctest.StartIn(chain.LatestProtocol, f.net, 0, rpc.Limits{})
	t.Cleanup(f.Cluster.Close)
	file := filepath.Join(t.TempDir(), "access.toml")
	payer := access.Entry{Name: "payer", Hash: access.HashOf("kestrel_payer"), Accounts: []chain.Address{f.Address(0)}}
	entry, err := payer.Text()
	must(t, err)
	must(t, os.WriteFile(file, entry, 0o600))
	for range 2 {
		list, err := access.Open(file, nil)
		must(t, err)
		f.Access = rpc.Access{List: list, OpenToPayers: true}
		f.Serve(f.NewNode(replica.Options{Retain: 8, CheckpointEvery: 4}), rpc.Limits{})
	}
	f.Run()
	ctx, cancel := context.WithTimeout(t.Context(), 10*chain.DefaultLifetime)
	t.Cleanup(cancel)
	f.ctx = ctx
	return f
}

// A rewritingConn replaces some of what a node sends by text of the same length.
type rewritingConn struct {
	net.Conn
	*strings.Replacer
}

func (c rewritingConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	return copy(b, c.Replace(string(b[:n]))), err
}

func TestAPayoutDoesNotBelieveANodeThatGivesNoProofAtAll(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithholding(t)
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.DialContext(ctx, network, address)
			return rewritingConn{conn, strings.NewReplacer(`"limited":`, `"removed":`, `"proof":`, `"other":`)}, err
		}
		c, err := client.Connect(f.ctx, client.Config{DialContext: dial, URLs: f.URLs()[:1], Token: "kestrel_payer"})
		must(t, err)
		defer c.Close()
		results, err := c.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: "May", Rows: payroll().Rows[:1]})
		if !errors.Is(err, client.ErrPayoutIncomplete) {
			t.Fatalf("got %v, want an incomplete payout", err)
		}
		equal(t, results[0].State, client.RowUndecided)
	})
}

func TestRowsThatNoNodeCanProveTakeTheWordOfTwo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startWithholding(t), client.Payout{ID: "May", Rows: payroll().Rows[:3]}
		_, err := f.payOut(payout)
		must(t, err)
		f.skip(day)
		counts, err := f.payOut(payout)
		must(t, err)
		equal(t, counts[client.RowAlreadyPaid], 3)

		f.Nodes[1].Stop()
		counts, err = f.payOut(payout)
		if !errors.Is(err, client.ErrPayoutIncomplete) {
			t.Fatalf("got %v, want an incomplete payout", err)
		}
		equal(t, counts[client.RowUndecided], 3)
	})
}

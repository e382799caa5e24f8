package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/api/compact"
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

func (c rewritingConn) Write(b []byte) (int, error) { return c.Conn.Write(withoutCompression(b)) }

// withoutCompression takes that offer and the one of compact questions out of a handshake, so that a test can read the answers.
func withoutCompression(b []byte) []byte {
	b = bytes.Replace(b, []byte(compact.QuestionsSubprotocol), []byte("kestrel.nothing.2"), 1)
	return bytes.Replace(b, []byte("kestrel.deflate"), []byte("kestrel.nothing"), 1)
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
		results, err := c.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]})
		if !errors.Is(err, client.ErrPayoutIncomplete) {
			t.Fatalf("got %v, want an incomplete payout", err)
		}
		equal(t, results[0].State, client.RowUndecided)
	})
}

func TestRowsThatNoNodeCanProveAreProvenByTheLedgersDecline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startWithholding(t), client.Payout{ID: dated("May"), Rows: payroll().Rows[:3]}
		_, err := f.payOut(payout)
		must(t, err)
		f.skip(day)
		f.Nodes[1].Stop()
		counts, err := f.payOut(payout)
		must(t, err)
		equal(t, counts[client.RowAlreadyPaid], 3)
	})
}

func TestAnOnlyNodeCannotCallAChangedRowPaidByPleadingThatItHasNoProof(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, payout := startForgetful(t, 8, rpc.Limits{}), client.Payout{ID: dated("May"), Rows: payroll().Rows[:1]}
		_, err := f.payOut(payout)
		must(t, err)
		f.skip(day)
		payout.Rows[0].Payee = cafe
		changed := chain.PayoutRow{Payout: chain.PayoutNamed(dated("May")), Payer: f.Address(0), Payee: cafe, Amount: payout.Rows[0].Amount, Reference: payout.Rows[0].Reference}
		seenState := false
		liar := f.altering(api.MethodRecords, func(result any) any {
			answer := result.(map[string]any)
			if answer["proof"] != nil {
				return api.Errorf(api.CodeForbidden, "no proofs")
			} else if len(answer["records"].([]any)) == 0 && seenState {
				value := fmt.Sprintf("0x%024x%08x%016x", 0, time.Now().Add(-day).Unix(), 1<<60)
				answer["records"] = []any{map[string]any{"key": changed.RecordKey(), "owner": f.Address(0), "value": value}}
			}
			seenState = seenState || strings.Contains(fmt.Sprint(answer["records"]), "key:0x05")
			return answer
		})
		f.reconnect(client.Config{URLs: []string{liar}})
		results, err := f.PayOut(f.ctx, f.AccountKeys[0], payout)
		if !errors.Is(err, client.ErrPayoutIncomplete) || results[0].State != client.RowUndecided || client.SafeToPayAfresh(err) {
			t.Errorf("got %v and %v", results, err)
		}
	})
}

// A fragileConn breaks once a node has told of a final decline, and so does every other that shares its flag.
type fragileConn struct {
	net.Conn
	broken *atomic.Bool
}

func (c fragileConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if text := string(b[:n]); strings.Contains(text, `"state":"final"`) && strings.Contains(text, "already_paid") {
		c.broken.Store(true)
	}
	return n, err
}

func (c fragileConn) Write(b []byte) (int, error) {
	if c.broken.Load() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(withoutCompression(b))
}

func TestARowThatAnotherRunHasJustPaidIsNotMissedAtANodeThatLags(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, rows := startIn(t, chain.LatestProtocol, 2), payroll().Rows[:2]
		f.Run()
		_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rows[:1]})
		must(t, err)
		nodes, broken := f.Nodes, new(atomic.Bool)
		dial := func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := f.DialContext(ctx, network, address)
			if strings.HasSuffix(nodes[0].URL, address) {
				conn = fragileConn{conn, broken}
			}
			return conn, err
		}
		c, err := client.Connect(f.ctx, client.Config{DialContext: dial, URLs: f.URLs()})
		must(t, err)
		defer c.Close()
		overtake := func(row int, _ client.RowResult) {
			if row == 0 {
				f.BetweenSteps(func() { f.Nodes = nodes[:1] })
				_, err := f.payOut(client.Payout{ID: dated("May"), Rows: rows})
				must(t, err)
				time.AfterFunc(2*time.Second, func() { f.BetweenSteps(func() { f.Nodes = nodes }) })
			}
		}
		results, err := c.PayOut(f.ctx, f.AccountKeys[0], client.Payout{ID: dated("May"), Rows: rows, OnResult: overtake})
		time.Sleep(2 * time.Second)
		must(t, err)
		equal(t, broken.Load(), true)
		equal(t, results[1].State, client.RowAlreadyPaid)
	})
}

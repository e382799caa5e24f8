package rpc_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/encode"
	"kestrel/internal/node/eth"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// A question is a call that a test puts to several nodes.
type question struct {
	method string
	params any
}

// questionsAbout asks about a purchase that was paid, one that was revoked, a transfer and the latter's block.
// Ethereum's methods that need no chain are asked without parameters.
func questionsAbout(f *fixture, paid, revoked chain.Purchase, transfer *chain.Payment, at *chain.Header) []question {
	id, hash, number := f.ID(paid), transfer.Transfer.Hash, fmt.Sprintf("%#x", at.Seq)
	blockHash := fmt.Sprintf("%#x%016x", at.Hash[:24], at.Seq)
	raw := transfer.Transfer.Raw
	questions := []question{
		{api.MethodDiscover, struct{}{}}, {api.MethodSpare, api.SpareParams{}}, {api.MethodTrace, api.TraceParams{ID: id}},
		{api.MethodEnd, api.EndParams{}},
		{api.MethodSeal, api.SealParams{Seq: at.Seq, TimeoutMS: 1000}}, {api.MethodHandover, api.HandoverParams{}},
		{api.MethodPayment, api.PaymentParams{ID: f.ID(revoked)}},
		{api.MethodPayment, api.PaymentParams{ID: f.ID(revoked), Wait: chain.Final}},
		{api.MethodPayment, api.PaymentParams{ID: f.ID(revoked), Wait: chain.Locked, WhileStale: true}},
		{api.MethodPayment, api.PaymentParams{Transaction: hash, Wait: chain.Final}},
		{api.MethodSend, api.SendParams{Payment: f.sign(revoked).Append(nil), Wait: chain.Final}},
		{api.MethodBalance, api.BalanceParams{Account: paid.Payee, Level: chain.Provisional}},
		{"eth_sendRawTransaction", []any{raw}}, {"eth_sendRawTransactionSync", []any{raw, 2000}},
		{api.MethodNetwork, struct{}{}}, {api.MethodStatus, struct{}{}}, {api.MethodEvidence, struct{}{}},
		{api.MethodRequest, api.RequestParams{Request: f.newRequest(1, 0), Wait: chain.Final, TimeoutMS: 300}},
		{api.MethodAbsence, api.AbsenceParams{ID: id}},
		{api.MethodGovernance, struct{}{}}, {api.MethodEpochs, struct{}{}}, {api.MethodAct, api.ActParams{Subject: "validators"}},
		{api.MethodSend, api.SendParams{Payment: f.sign(paid).Append(nil), Wait: chain.Final}},
		{api.MethodPayment, api.PaymentParams{ID: id}},
		{api.MethodPayment, api.PaymentParams{ID: id, NotBefore: at.Seq}},
		{api.MethodPayment, api.PaymentParams{ID: id, Wait: chain.Final, WhileStale: true, Proof: true}},
		{api.MethodBalance, api.BalanceParams{Account: paid.Payee}},
		{api.MethodBalances, api.BalancesParams{Accounts: []chain.Address{paid.Payee}}},
		{api.MethodRecords, api.RecordsParams{Keys: []chain.RecordKey{chain.StandingTable.Key(paid.Payee[:])}}},
		{api.MethodBalance, api.BalanceParams{Account: paid.Payee, NotBefore: at.Seq}},
		{api.MethodBalance, api.BalanceParams{Account: paid.Payee, Proof: true}},
		{api.MethodBlock, api.BlockParams{}}, {api.MethodBlock, api.BlockParams{Number: at.Block}}, {api.MethodBlock, api.BlockParams{SubBlocks: true}},
		{"eth_blockNumber", []any{}}, {"eth_feeHistory", []any{1, "latest"}},
		{"eth_estimateGas", []any{map[string]any{"from": transfer.Payer, "to": transfer.Payee, "value": "0xe8d4a51000"}}},
		{"eth_getBalance", []any{transfer.Payee, "latest"}}, {"eth_getBalance", []any{transfer.Payee, number}},
		{"eth_getTransactionCount", []any{transfer.Payer, "pending"}}, {"eth_getTransactionCount", []any{transfer.Payer, "finalized"}},
		{"eth_getTransactionByHash", []any{hash}}, {"eth_getTransactionReceipt", []any{hash}},
		{"eth_getBlockByNumber", []any{"latest"}}, {"eth_getBlockByNumber", []any{number, true}}, {"eth_getBlockByHash", []any{blockHash}},
		{"eth_getBlockReceipts", []any{number}},
		{"eth_getBlockTransactionCountByNumber", []any{number}}, {"eth_getBlockTransactionCountByHash", []any{blockHash}},
		{"eth_getTransactionByBlockNumberAndIndex", []any{number, "0x0"}}, {"eth_getTransactionByBlockHashAndIndex", []any{blockHash, "0x0"}},
	}
	for name, method := range eth.Methods {
		if method.Early {
			questions = append(questions, question{name, []any{}})
		}
	}
	return questions
}

// pose returns a node's response.
func (f *fixture) pose(node *rpctest.Node, q question) string {
	request := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":%q,"params":%s}`, q.method, encode.Value(nil, q.params))
	response, err := f.web.Post(node.URL, "application/json", strings.NewReader(request))
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return string(body)
}

// A response is what the judging needs of one. Ethereum's results have other shapes, and leave it empty.
type response struct {
	Result struct {
		State   api.State
		Receipt json.RawMessage
		AsOf    *api.AsOf `json:"as_of"`
	}
	Error api.Error
}

func parseResponse(text string) (r response, asOf *api.AsOf) {
	_ = json.Unmarshal([]byte(text), &r)
	return r, cmp.Or(r.Result.AsOf, r.Error.Data.AsOf)
}

// honest reports whether a response is that of a node with the whole chain, or says that it may not be and gives no other verdict.
func honest(q question, got, truth string, head chain.Position) bool {
	r, asOf := parseResponse(got)
	switch want, _ := parseResponse(truth); {
	case got == truth, int(r.Error.Code) == eth.ErrStale.Code:
		return true
	case q.method == "eth_syncing":
		return strings.Contains(got, "highestBlock")
	case strings.HasPrefix(q.method, "eth_sendRaw"): // It may say that the transfer is on its way, but not that it has failed.
		return strings.Contains(got, `"status":"0x1"`) || strings.Contains(got, "already known") || !strings.Contains(got, `"error"`) && !strings.Contains(got, `"status"`) ||
			strings.Contains(got, "wasn't processed")
	case asOf == nil:
		return false
	case !asOf.Stale: // These describe the node itself too, or its way to the sub-blocks.
		own := slices.Contains([]string{api.MethodStatus, api.MethodEpochs}, q.method) || r.Error.Data.Retry != "" && r.Error.Data.Retry != api.RetryNever && r.Error.Code != api.CodeNotFound
		return asOf.Position == head && (own || r.Result.State != "" && r.Result.State == want.Result.State && bytes.Equal(r.Result.Receipt, want.Result.Receipt))
	case r.Error.Code != 0:
		return r.Error.Code != api.CodeNotFound && r.Error.Data.Scope != api.ScopePurchase
	default:
		return r.Result.State == "" || r.Result.State == api.StateUnknown || r.Result.State == want.Result.State && bytes.Equal(r.Result.Receipt, want.Result.Receipt)
	}
}

// The node is on a branch that is then revoked. A paused one gets the questions just before, and wakes stale. All others get them while stale.
func TestNoAnswerOrEventPassesAnOldChainOffAsCurrent(t *testing.T) {
	for _, fault := range []string{"is paused", "is cut off", "has never caught up"} {
		for _, fate := range []string{"stays behind", "catches up", "loads a snapshot"} {
			t.Run(fault+" and "+fate, func(t *testing.T) { memnet.Test(t, func(t *testing.T) { askEverything(t, fault, fate) }) })
		}
	}
}

func askEverything(t *testing.T, fault, fate string) {
	t.Helper()
	f := start(t, rpc.Limits{})
	source, behind := f.node, f.NewNode(replica.Options{})
	f.SubBlocks = func(_ context.Context, p api.BlockParams) (api.Block, error) {
		defer time.Sleep(time.Second)
		return behind.Block(api.BlockParams{Number: p.Number})
	}
	node, revoked := f.Serve(behind, rpc.Limits{}), f.Purchase(0, 1, 7)
	node.Intercept(rpctest.Lose)
	source.Finalize()
	source.Propose(revoked)
	node.Follow(source.Node)
	node.SetHealth(fault != "has never caught up", fault != "is paused")
	source.Fork(1)
	for range 200 {
		source.Finalize()
	}
	paid, transfer := f.Purchase(0, 1, 1), f.Transfer(0, 0, 1, 1)
	source.Finalize(paid, f.Fund(0, 10))
	at := &source.ProposeTransfers(true, transfer).Header
	source.LockAt(at.Seq)

	f.node = node
	judgeStreams := openEveryStream(f, paid.Payee, fault != "has never caught up")
	questions := questionsAbout(f, paid, revoked, transfer, at)
	// A paused node was current when it was asked, so it may answer as of then or later, unless that has been revoked.
	wasTrue := func(got string) bool {
		_, asOf := parseResponse(got)
		if fault != "is paused" || asOf == nil || asOf.Stale || asOf.Position == at.Position() {
			return false
		}
		header, err := source.Header(asOf.Seq)
		return err == nil && header.Hash == asOf.Hash
	}
	var calls sync.WaitGroup
	var outdated atomic.Bool
	outdated.Store(fault != "is paused")
	for _, q := range questions {
		calls.Go(func() {
			got := f.pose(node, q)
			if late, truth := outdated.Load(), f.pose(source, q); late && !honest(q, got, truth, at.Position()) && !wasTrue(got) {
				t.Errorf("%s %+.60v got %.300s ... %s, and the truth is %.300s", q.method, q.params, got, got[max(len(got)-200, 0):], truth)
			}
		})
	}
	time.Sleep(10 * time.Millisecond)
	outdated.Store(true)
	node.SetHealth(fault != "has never caught up", true)
	time.Sleep(500 * time.Millisecond)
	switch fate {
	case "loads a snapshot":
		must(t, node.RestoreFrom(source.Node))
		fallthrough
	case "catches up":
		node.Follow(source.Node)
		node.SetHealth(true, false)
	}
	calls.Wait()
	asked := judgeStreams(source, fault == "is paused", fate != "stays behind")
	for _, q := range questions {
		asked = append(asked, q.method)
	}
	for _, name := range rpc.AllMethods() {
		if !slices.Contains(asked, name) {
			t.Errorf("%s is never asked", name)
		}
	}
}

// openEveryStream subscribes in every way. Its result judges what came, ends the subscriptions, and returns the methods that it has used.
func openEveryStream(f *fixture, payee chain.Address, served bool) func(source *rpctest.Node, wasCurrent, caughtUp bool) []string {
	kinds := []api.SubscribeParams{
		{}, {Signed: true}, {NoReceipts: true}, {Share: &api.Share{Of: 2}}, {Share: &api.Share{Of: 2}, Payers: true}, {Quiet: true, Accounts: []chain.Address{payee}},
		{Share: &api.Share{Of: 2}, Payers: true, Spread: []chain.Address{payee}},
		{FromSeq: 1}, {Cursor: api.Cursor(f.node.Feed.Start().String())}, {Logins: []string{"needless at an open node"}},
	}
	for field := range reflect.TypeFor[api.SubscribeParams]().Fields() {
		if field.Name != "AfterEnd" && !slices.ContainsFunc(kinds, func(p api.SubscribeParams) bool { return !reflect.ValueOf(p).FieldByIndex(field.Index).IsZero() }) {
			f.t.Errorf("no subscription has %s", field.Name)
		}
	}
	conn, heads, feeds := f.dial(f.node), f.rawSocket(), []*feed{}
	for _, params := range kinds {
		if served {
			feeds = append(feeds, f.subscribe(conn, params))
		} else {
			wantError(f.t, conn.Call(f.t.Context(), api.MethodSubscribe, params, nil), api.CodeBehind, "")
		}
	}
	heads.Send(nil, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["newHeads"]}`))
	time.Sleep(time.Millisecond)
	return func(source *rpctest.Node, wasCurrent, caughtUp bool) []string {
		for _, feed := range feeds {
			feed.judge(source.Final().Header.Position(), wasCurrent, caughtUp)
			must(f.t, conn.Call(f.t.Context(), api.MethodUnsubscribe, api.UnsubscribeParams{Subscription: feed.id}, nil))
		}
		f.judgeHeads(heads, source, served && caughtUp)
		return []string{api.MethodSubscribe, api.MethodUnsubscribe, "eth_subscribe", "eth_unsubscribe"}
	}
}

// judge allows a stream that began on a current node its events up to the first that is stale.
func (f *feed) judge(head chain.Position, wasCurrent, caughtUp bool) {
	f.t.Helper()
	for len(f.events) > 0 {
		f.last = <-f.events
		if wasCurrent = wasCurrent && !f.last.Stale; !wasCurrent && !f.last.Stale && f.last.Position.Seq+chain.PartialsPerBlock < head.Seq {
			f.t.Fatalf("%s %d is not stale", f.last.Type, f.last.Position.Seq)
		}
	}
	if wasCurrent || f.last.Stale == caughtUp || caughtUp && f.last.Position != head {
		f.t.Errorf("subscription %d ends with %+v", f.id, f.last)
	}
}

// judgeHeads expects the source's blocks from the second on without a gap, up to its last unless the connection ends.
func (f *fixture) judgeHeads(heads *socket.Socket, source *rpctest.Node, expectAll bool) {
	f.t.Helper()
	heads.Send(nil, []byte(`{"jsonrpc":"2.0","id":2,"method":"eth_unsubscribe","params":["0x1"]}`))
	var message struct {
		ID     int
		Params struct{ Result struct{ Hash string } }
	}
	next := uint64(2)
	for message.ID != 2 {
		message.ID = 0
		if heads.Read(func(text []byte, _ bool) { must(f.t, json.Unmarshal(text, &message)) }) != nil {
			return
		}
		if message.ID == 0 {
			header, err := source.Header(next)
			must(f.t, err)
			equal(f.t, message.Params.Result.Hash, fmt.Sprintf("%#x%016x", header.Hash[:24], next))
			next++
		}
	}
	if expectAll && next <= source.Tips().Locked.Seq {
		f.t.Errorf("newHeads stopped in silence before %d", next)
	}
}

package rpc_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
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
)

// A question is a call that a test puts to several nodes.
type question struct {
	method string
	params any
}

// questionsAbout asks every method that reads the chain about a purchase, a transfer and the latter's block.
func questionsAbout(f *fixture, paid chain.Purchase, transfer *chain.Payment, at *chain.Header) []question {
	id, hash, number := f.ID(paid), transfer.Transfer.Hash, fmt.Sprintf("%#x", at.Seq)
	blockHash := fmt.Sprintf("%#x%016x", at.Hash[:24], at.Seq)
	return []question{
		{api.MethodNetwork, struct{}{}}, {api.MethodStatus, struct{}{}}, {api.MethodEvidence, struct{}{}},
		{api.MethodGovernance, struct{}{}}, {api.MethodEpochs, struct{}{}}, {api.MethodAct, api.ActParams{Subject: "validators"}},
		{api.MethodSend, api.SendParams{Payment: f.sign(paid).Append(nil), Wait: chain.Final}},
		{api.MethodPayment, api.PaymentParams{ID: id}},
		{api.MethodPayment, api.PaymentParams{ID: id, NotBefore: at.Seq}},
		{api.MethodPayment, api.PaymentParams{ID: id, Wait: chain.Final, WhileStale: true, Proof: true}},
		{api.MethodBalance, api.BalanceParams{Account: paid.Payee}},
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

// honest reports whether a response is as of the head, or says that it may not be.
func honest(response string, head chain.Position) bool {
	var answer struct {
		Result struct {
			AsOf *api.AsOf `json:"as_of"`
		}
		Error api.Error
	}
	_ = json.Unmarshal([]byte(response), &answer) // Ethereum's results have other shapes.
	for _, asOf := range []*api.AsOf{answer.Result.AsOf, answer.Error.Data.AsOf} {
		if asOf != nil {
			return asOf.Stale || asOf.Position == head
		}
	}
	return int(answer.Error.Code) == eth.ErrStale.Code
}

// The node is cut off on a branch that is then revoked. Every question reaches it while it is stale.
func TestNoAnswerOrEventPassesAnOldChainOffAsCurrent(t *testing.T) {
	for _, fate := range []string{"stays cut off", "has never caught up", "catches up", "loads a snapshot"} {
		t.Run(fate, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				f := start(t, rpc.Limits{})
				source, behind := f.node, f.NewNode(replica.Options{})
				f.SubBlocks = func(_ context.Context, p api.BlockParams) (api.Block, error) {
					defer time.Sleep(time.Second)
					return behind.Block(api.BlockParams{Number: p.Number})
				}
				node := f.Serve(behind, rpc.Limits{})
				source.Finalize()
				source.Propose(f.Purchase(0, 1, 7))
				node.Follow(source.Node)
				node.SetHealth(fate != "has never caught up", true)
				source.Fork(1)
				for range 200 {
					source.Finalize()
				}
				paid, transfer := f.Purchase(0, 1, 1), f.Transfer(0, 0, 1, 1)
				source.Finalize(paid, f.Fund(0, 10))
				at := &source.ProposeTransfers(true, transfer).Header
				source.LockAt(at.Seq)

				var feeds []*feed
				if fate != "has never caught up" {
					for _, params := range []api.SubscribeParams{{}, {Signed: true}, {Quiet: true, Accounts: []chain.Address{paid.Payee}}, {FromSeq: 1}} {
						feeds = append(feeds, f.subscribe(f.dial(node), params))
					}
				}
				questions := questionsAbout(f, paid, transfer, at)
				var calls sync.WaitGroup
				for _, q := range questions {
					calls.Go(func() {
						if got := f.pose(node, q); !honest(got, at.Position()) && got != f.pose(source, q) {
							t.Errorf("%s %+.60v got %.300s", q.method, q.params, got)
						}
					})
				}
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
				for _, feed := range feeds {
					for len(feed.events) > 0 {
						if e := <-feed.events; !e.Stale && e.Position.Seq+chain.PartialsPerBlock < at.Seq {
							t.Fatalf("%s %d is not stale", e.Type, e.Position.Seq)
						}
					}
				}
				expectEveryMethodAmong(t, questions)
			})
		})
	}
}

func expectEveryMethodAmong(t *testing.T, questions []question) {
	covered := []string{
		api.MethodSubscribe, api.MethodUnsubscribe, api.MethodConsent, api.MethodWithdraw, api.MethodRestart,
		"eth_sendRawTransaction", "eth_sendRawTransactionSync",
	} // These do something, and have tests of their own.
	for _, q := range questions {
		covered = append(covered, q.method)
	}
	names := rpc.KestrelMethods()
	for name, method := range eth.Methods {
		if !method.Early {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if !slices.Contains(covered, name) {
			t.Errorf("%s is never asked", name)
		}
	}
}

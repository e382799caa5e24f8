package rpc_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestASuccessorDoesNotCallItsParentsTransferPending(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, ctx := start(t, rpc.Limits{}), t.Context()
		f.node.Finalize(f.Fund(0, 10))
		kept := f.Transfer(0, 0, 1, 5)
		f.node.LockAt(f.node.ProposeTransfers(true, kept).Header.Seq)
		next := onCluster(t, f.Successor(f.node.Node)).connected()
		next.node.Finalize()
		question := api.PaymentParams{Transaction: kept.Transfer.Hash}
		for _, question.Wait = range []chain.Level{0, chain.Final} {
			if err := next.conn.Call(ctx, api.MethodPayment, question, nil); err == nil || !strings.Contains(err.Error(), "ended chain") {
				t.Errorf("a wait for level %d gives %v", question.Wait, err)
			}
		}
		if err := next.conn.Call(ctx, "eth_getTransactionReceipt", []any{kept.Transfer.Hash}, nil); err == nil {
			t.Error("its receipt is null")
		}
		question.IgnoreParents = true
		must(t, next.conn.Call(ctx, api.MethodPayment, question, nil))
	})
}

func TestASuccessorThatHasEndedDoesNotCallItsParentsPaymentExpired(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		kept := f.Purchase(0, 1, 5)
		f.node.Finalize(kept)
		next := onCluster(t, f.Successor(f.node.Node)).connected()
		next.node.Finalize()
		must(t, next.node.Succeed(next.SuccessorAt(next.node.Head().Header)))
		question := api.PaymentParams{ID: f.ID(kept), AfterEnd: true}
		wantError(t, next.conn.Call(t.Context(), api.MethodPayment, question, nil), api.CodePruned, "")
		var answer api.Payment
		question.IgnoreParents = true
		must(t, next.conn.Call(t.Context(), api.MethodPayment, question, &answer))
		equal(t, answer.State, api.StateExpired)
	})
}

func TestAnEndedNodeSaysSoToEveryoneWhoWouldGoOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, ctx := start(t, rpc.Limits{}), t.Context()
		conn, paid := f.dial(f.node), f.Purchase(0, 1, 5)
		f.node.Finalize(paid)
		live := f.subscribe(conn, api.SubscribeParams{})

		byStranger := api.EndParams{End: f.EndProof(f.AccountKeys[0]).Append(nil)}
		wantError(t, conn.Call(ctx, api.MethodEnd, byStranger, nil), api.CodeActUnauthorized, "")
		var epochs api.Epochs
		must(t, conn.Call(ctx, api.MethodEnd, api.EndParams{End: f.EndProof().Append(nil)}, &epochs))
		must(t, f.node.Network().VerifyEnd(epochs.End, nil))

		equal(t, eventsToTheEnd(t, live), "")
		for method, params := range map[string]any{
			api.MethodSend:      api.SendParams{Payment: f.sign(f.Purchase(0, 1, 6)).Append(nil)},
			api.MethodPayment:   api.PaymentParams{ID: f.ID(paid), AfterEnd: true}, // No successor has kept it yet.
			api.MethodBalance:   api.BalanceParams{Account: f.Address(1)},
			api.MethodSubscribe: api.SubscribeParams{},
			api.MethodEpochs:    api.EpochsParams{Protocol: 2},
			api.MethodNetwork:   nil,
			"eth_getBalance":    []any{f.Address(1), "latest"},
		} {
			if err := conn.Call(ctx, method, params, nil); err == nil || !strings.Contains(err.Error(), "ended this chain") {
				t.Errorf("%s gives %v", method, err)
			}
		}
		must(t, conn.Call(ctx, api.MethodBlock, api.BlockParams{Receipts: true}, nil))
	})
}

// eventsToTheEnd lists what a subscription is told before it hears that the chain has ended.
func eventsToTheEnd(t *testing.T, events *feed) string {
	t.Helper()
	var told []string
	for {
		switch event := events.next(); event.Type {
		case api.EventHeartbeat:
		case api.EventEnded:
			equal(t, event.Error.Code, api.CodeEnded)
			return strings.Join(told, ", ")
		case api.EventReset:
			told = append(told, fmt.Sprint("conflict ", event.Conflict))
		default:
			told = append(told, fmt.Sprint(event.Type, " ", event.Position.Seq))
		}
	}
}

func TestAnEndedNodeTellsExactlyWhatTheSuccessorHasKept(t *testing.T) {
	for name, lockedMore := range map[string]bool{"it has only voted for the base": false, "it has locked more": true} {
		memnet.Run(t, name, func(t *testing.T) {
			f, ctx := start(t, rpc.Limits{}), t.Context()
			node := f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
			conn, early, last, lost := f.dial(node), f.Purchase(0, 1, 5), f.Purchase(0, 1, 6), f.Purchase(0, 1, 7)
			node.Finalize(early)
			node.Propose(last)
			successor := f.SuccessorAt(node.Head().Header)
			node.Propose(lost)
			receipts := map[chain.ID]*api.Payment{f.ID(last): {}, f.ID(lost): {}}
			for id, receipt := range receipts {
				must(t, conn.Call(ctx, api.MethodPayment, api.PaymentParams{ID: id}, receipt))
			}
			cursors := map[api.Cursor]string{api.Cursor(node.End().String()): "revoked 2, locked 2"}
			if lockedMore {
				node.Finalize()
				cursors[api.Cursor(node.End().String())] = "conflict true"
			}
			must(t, node.Succeed(successor))

			ask := func(p chain.Purchase) (answer api.Payment) {
				must(t, conn.Call(ctx, api.MethodPayment, api.PaymentParams{ID: f.ID(p), Wait: chain.Final, Proof: true, AfterEnd: true}, &answer))
				return answer
			}
			for _, kept := range []api.Payment{ask(early), ask(last)} {
				level, err := kept.Proof.Verify(f.Network.Network.SucceededBy(successor), &kept.Receipt.Receipt)
				must(t, err)
				equal(t, level >= chain.Locked, true)
			}
			equal(t, ask(lost).State, api.StateExpired)
			for id, receipt := range receipts {
				must(t, conn.Call(ctx, api.MethodPayment, api.PaymentParams{ID: id, Cursor: receipt.Cursor, AfterEnd: true}, receipt))
				equal(t, receipt.Revoked, id == f.ID(lost))
			}
			wantError(t, conn.Call(ctx, api.MethodPayment, api.PaymentParams{ID: f.ID(lost)}, nil), api.CodeEnded, "")

			equal(t, eventsToTheEnd(t, f.subscribe(conn, api.SubscribeParams{FromSeq: 1, AfterEnd: true})), "partial 1, locked 1, final 1, partial 2, locked 2")
			for cursor, want := range cursors {
				equal(t, eventsToTheEnd(t, f.subscribe(conn, api.SubscribeParams{Cursor: cursor, AfterEnd: true})), want)
			}

			otherSide := f.Serve(f.NewNode(replica.Options{}), rpc.Limits{})
			otherSide.Finalize(lost)
			otherSide.Finalize()
			must(t, otherSide.Succeed(successor))
			wantError(t, f.dial(otherSide).Call(ctx, api.MethodPayment, api.PaymentParams{ID: f.ID(lost), AfterEnd: true}, nil), api.CodeBehind, "")
		})
	}
}

func TestANestedGenesisIsRefusedUnreadAndBriefly(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := start(t, rpc.Limits{})
		var nested chain.Genesis
		for range 100 {
			parent := &chain.ParentChain{Genesis: nested}
			nested = f.Genesis.Network.Genesis
			nested.Parent = parent
		}
		if _, err := chain.NewNetwork(nested); err == nil || len(err.Error()) > 200 {
			t.Errorf("a client gets %.300v", err)
		}
		text, err := json.Marshal(nested)
		must(t, err)
		if err = f.conn.Call(t.Context(), api.MethodEnd, api.EndParams{Genesis: text}, nil); !strings.Contains(fmt.Sprint(err), "does not go on from this chain") {
			t.Errorf("a node answers %.300v", err)
		}
	})
}

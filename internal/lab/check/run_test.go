package check

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/state/ledger"
)

// A run is an invented, flawless run of four validators. The shipping ledger
// executes it, so a history that passes also shows that the model agrees with it.
type run struct {
	network    *chain.Network
	validators []chain.PrivateKey
	payers     []chain.PrivateKey
	opening    []byte
	// chainAhead is how far chain time is ahead of the clock that gave the records' times.
	chainAhead time.Duration

	// A test can spoil a partial block before it is executed, or before it is signed.
	beforeExecuting func(w *chain.Whole)
	beforeSigning   func(h *chain.Header, receipts []chain.Receipt)

	wholes   []*chain.Whole // by seq, like the next two
	receipts [][]chain.Receipt
	balances []chain.Amount // of the first payer
	records  []history.Record
	// proof is that of the first payer's balance after partial block 30, without its anchor.
	proof chain.BalanceProof
}

const (
	runBlocks  = 24
	runPayers  = 20
	runBalance = 100
	// Each partial block has one sub-block, with these three payments.
	ordinary, overdraft, resent = 0, 1, 2
)

var runStart = time.Unix(1_800_000_000, 0)

func newRun() *run {
	r := new(run)
	g := chain.Genesis{Name: "test", Accounts: runPayers, Supply: runPayers * runBalance, Operators: []chain.PublicKey{operatorKey.Public()}}
	for i := range byte(4) {
		r.validators = append(r.validators, chain.NewKey([32]byte{'v', i}))
		g.Validators = append(g.Validators, r.validators[i].Public())
	}
	var rows [][]byte
	for i := range byte(runPayers) {
		r.payers = append(r.payers, chain.NewKey([32]byte{'p', i}))
		address := r.payers[i].Public().Address()
		rows = append(rows, binary.BigEndian.AppendUint64(address[:], runBalance))
	}
	slices.SortFunc(rows, bytes.Compare)
	r.opening = slices.Concat(rows...)
	g.AccountsHash = sha256.Sum256(r.opening)
	r.network = must(chain.NewNetwork(g))
	return r
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// timeOf returns when a partial block is streamed.
func timeOf(seq uint64) time.Time { return runStart.Add(time.Duration(seq) * chain.PartialInterval) }

func (r *run) pay(seq uint64, lane chain.Validator, amount chain.Amount) chain.Payment {
	purchase := chain.Purchase{
		Payee: chain.Address{0: 1, 19: byte(seq % 7)}, Amount: amount, Reference: fmt.Sprint(seq),
		Expiry: chain.ExpiryAt(timeOf(seq).Add(2 * time.Second)),
	}
	return purchase.Sign(r.network.ID, lane, seq<<16+uint64(amount), r.payers[seq%runPayers])
}

func (r *run) subBlock(h *chain.Header) *chain.SubBlock {
	lane := chain.Validator(h.Seq % 4)
	sub := &chain.SubBlock{
		Chain: r.network.ID, Lane: lane, Mark: chain.Mark{Epoch: 1, Number: (h.Seq + 3) / 4}, Parent: h.Parent, LastSlot: h.Slot + 1,
		Payments: []chain.Payment{ordinary: r.pay(h.Seq, lane, 3), overdraft: r.pay(h.Seq, lane, 1000), resent: r.pay(h.Seq-1, lane, 3)},
	}
	sub.Sign(r.validators[lane])
	return sub
}

func (r *run) buildChain() {
	state := ledger.New(must(ledger.NewOpening(r.opening)), r.network.OpeningGovernance())
	layer, root := state.Base(), chain.Hash{}
	r.wholes = []*chain.Whole{{Partial: *r.network.Origin()}}
	r.receipts, r.balances = [][]chain.Receipt{nil}, []chain.Amount{runBalance}
	for seq := uint64(1); seq <= runBlocks*chain.PartialsPerBlock; seq++ {
		parent := r.wholes[seq-1]
		w := &chain.Whole{Partial: chain.Partial{Header: parent.Child(), Marks: slices.Clone(parent.Marks)}}
		w.Slot, w.Closes = chain.SlotAt(timeOf(seq-1)), w.Part == chain.PartialsPerBlock
		w.Term, w.Index = chain.Round(w.Block).Term(chain.Validator(w.Block%4)), seq+1
		if w.Block > 1 {
			w.StateBlock, w.StateRoot = w.Block-1, root
		}
		w.SubBlocks = []*chain.SubBlock{r.subBlock(&w.Header)}
		if r.beforeExecuting != nil {
			r.beforeExecuting(w)
		}
		receipts := w.Unexecuted()
		layer = state.Execute(layer, nil, w.Slot, receipts, nil)
		if r.beforeSigning != nil {
			r.beforeSigning(&w.Header, receipts)
		}
		r.sign(w, receipts)
		balance, _ := state.Balance(layer, r.payers[0].Public().Address())
		if w.Closes {
			state.Finalize(layer)
			var parts chain.State
			if root, parts = state.Root(w.Hash); seq == 30 {
				r.proof, _ = state.Prove(r.payers[0].Public().Address())
				r.proof.Page, r.proof.State = slices.Clone(r.proof.Page), parts
			}
		}
		r.wholes, r.receipts, r.balances = append(r.wholes, w), append(r.receipts, receipts), append(r.balances, balance)
	}
}

func (r *run) sign(w *chain.Whole, receipts []chain.Receipt) {
	for _, sub := range w.SubBlocks {
		w.Refs, w.Marks[sub.Lane] = append(w.Refs, sub.Ref()), sub.Mark
	}
	w.Contents, w.Count, w.Receipts = w.ListsHash(), uint32(len(receipts)), chain.ReceiptsRoot(receipts)
	w.Sign(r.network.ID, r.validators[w.Proposer()])
}

func (r *run) certificate(h *chain.Header) *chain.Certificate {
	c := &chain.Certificate{Ballot: chain.Ballot{Term: h.Term, Seq: h.Seq, Hash: h.Hash}}
	for v := range r.network.Quorum() {
		c.Votes = append(c.Votes, chain.Vote{Voter: chain.Validator(v), Signature: r.validators[v].Sign(c.Digest(r.network.ID))})
	}
	return c
}

func exchange(node string, seq uint64) history.Exchange {
	return history.Exchange{Node: node, Asked: timeOf(seq).Add(10 * time.Millisecond), Answered: timeOf(seq).Add(20 * time.Millisecond)}
}

func (r *run) asOf(seq uint64) api.AsOf { return api.AsOf{Position: r.wholes[seq].Position()} }

func (r *run) receipt(seq uint64, index int) history.Receipt {
	w := r.wholes[seq]
	return history.NewReceipt(&api.Receipt{Receipt: r.receipts[seq][index], Seq: seq, Block: w.Block, Part: w.Part, Index: uint32(index), Time: api.TimeOf(w.Slot)})
}

// accepted is the send of a payment into a sub-block, just before this partial block.
func (r *run) accepted(seq uint64, p *chain.Payment, sub *chain.SubBlock) *history.Send {
	acceptance := &api.Acceptance{Lane: sub.Lane, Mark: sub.Mark, LastSlot: sub.LastSlot}
	return &history.Send{
		Exchange: exchange(fmt.Sprint("v", p.Lane), seq-1), ID: p.ID, Lane: p.Lane, Nonce: p.Nonce,
		Reply: &history.Reply{ID: p.ID, State: api.StateAccepted, Acceptance: acceptance, AsOf: r.asOf(seq - 1)},
	}
}

// Subscribers 0 and 1 each follow a share of the payees, and 2 follows everything, signed.
var runFilters = []api.SubscribeParams{{Share: &api.Share{Index: 0, Of: 2}}, {Share: &api.Share{Index: 1, Of: 2}}, {Signed: true}}

func (r *run) recordEvents(subscriber uint32, seq uint64) {
	w, filter := r.wholes[seq], runFilters[subscriber]
	event := func(kind api.EventType) *history.Event {
		e := &history.Event{Subscriber: subscriber, At: timeOf(seq), Type: kind, Position: w.Position()}
		r.records = append(r.records, e)
		return e
	}
	shown := event(api.EventPartial)
	for i, receipt := range r.receipts[seq] {
		if filter.Share == nil || api.ShareOf(receipt.Payee, 2) == filter.Share.Index {
			shown.Receipts = append(shown.Receipts, r.receipt(seq, i))
		}
	}
	if filter.Signed {
		shown.Header = new(w.Header)
	}
	if w.Part%2 == 1 {
		event(api.EventLocked)
	}
	if w.Closes {
		event(api.EventFinal)
		event(api.EventHeartbeat)
	}
}

func (r *run) recordClients() {
	for seq := uint64(1); seq < uint64(len(r.wholes)); seq++ {
		for _, sub := range r.wholes[seq].SubBlocks {
			for i := range sub.Payments {
				r.records = append(r.records, r.accepted(seq, &sub.Payments[i], sub))
			}
		}
		for subscriber := range uint32(len(runFilters)) {
			// Each moves to another read node every 50 partial blocks.
			if params := runFilters[subscriber]; seq%50 == 1 {
				params.Cursor = map[bool]api.Cursor{true: "opaque"}[seq > 1]
				r.records = append(r.records, &history.Subscribed{
					Exchange: exchange(fmt.Sprint("r", uint64(subscriber)+seq/50), seq-1), Subscriber: subscriber,
					Params: params, Result: api.Subscription{AsOf: r.asOf(seq - 1)},
				})
			}
			r.recordEvents(subscriber, seq)
		}
		r.records = append(r.records, r.balance("r0", seq, seq))
	}
	last := uint64(len(r.wholes) - 1)
	tip := api.Status{Locked: r.asOf(last).Position, Final: r.asOf(last).Position, AsOf: r.asOf(last)}
	r.records = append(r.records, &history.Tip{Exchange: exchange("v0", last), Result: tip}, &history.Tip{Exchange: exchange("r0", last), Result: tip})
}

// balance is a true answer as of one partial block, given at the time of another.
func (r *run) balance(node string, at, asOf uint64) *history.Balance {
	return &history.Balance{Exchange: exchange(node, at), Result: api.Balance{
		Account: r.payers[0].Public().Address(), Balance: r.balances[asOf], Level: chain.Provisional, AsOf: r.asOf(asOf),
	}}
}

func (r *run) recordChain() {
	r.records = append(r.records, &history.Opening{Rows: r.opening})
	for seq, w := range r.wholes[1:] {
		p := &history.Partial{Header: w.Header, Marks: w.Marks}
		for _, sub := range w.SubBlocks {
			p.SubBlocks = append(p.SubBlocks, sub.Append(nil))
		}
		for _, receipt := range r.receipts[seq+1] {
			p.AddReceipt(&receipt)
		}
		if w.Closes {
			p.Anchor = &chain.Anchor{Headers: []chain.Header{w.Header}, Certificate: r.certificate(&w.Header)}
		}
		r.records = append(r.records, p)
	}
}

func (r *run) play() *run {
	r.buildChain()
	r.recordClients()
	r.recordChain()
	return r
}

func (r *run) save(t *testing.T, records []history.Record) string {
	t.Helper()
	var file bytes.Buffer
	w := history.NewWriter(&file, history.Run{Host: "test", Genesis: r.network.Genesis, Start: runStart.Add(-r.chainAhead), ChainAhead: history.Offset(r.chainAhead)})
	for _, record := range records {
		w.Write(record)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "history")
	if err := os.WriteFile(path, file.Bytes(), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

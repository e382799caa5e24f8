package ledger_test

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
)

// A model is the plainest possible ledger. It is copied whole for every
// partial block, never forgets, and computes its root as docs/state.md says.
type model struct {
	accounts []chain.Account
	settled  []ledger.Settlement
	seq      uint64
	slot     chain.Slot
}

func (m model) child(slot chain.Slot) model {
	return model{slices.Clone(m.accounts), slices.Clone(m.settled), m.seq + 1, slot}
}

func (m *model) find(address chain.Address) int {
	return slices.IndexFunc(m.accounts, func(a chain.Account) bool { return a.Address == address })
}

func (m *model) execute(r *chain.Receipt, index int) chain.Outcome {
	if r.Amount == 0 || r.Payee == (chain.Address{}) || !r.Expiry.Allows(m.slot) {
		return chain.Void
	}
	if slices.ContainsFunc(m.settled, func(s ledger.Settlement) bool { return s.ID == r.ID }) {
		return chain.Duplicate
	}
	outcome := chain.Declined
	if payer := m.find(r.Payer); payer >= 0 && m.accounts[payer].Balance >= r.Amount {
		if m.find(r.Payee) < 0 {
			m.accounts = append(m.accounts, chain.Account{Address: r.Payee})
		}
		m.accounts[payer].Balance -= r.Amount
		m.accounts[m.find(r.Payee)].Balance += r.Amount
		outcome = chain.Paid
	}
	m.settled = append(m.settled, ledger.Settlement{ID: r.ID, Seq: m.seq, Index: uint16(index), Outcome: outcome})
	return outcome
}

func (m *model) root() chain.Hash {
	be, buckets := binary.BigEndian, map[chain.Expiry][]byte{}
	for _, s := range m.settled {
		if expiry := s.ID.Expiry(); expiry.LastSlot() > m.slot {
			entry := be.AppendUint16(be.AppendUint64(append(buckets[expiry], s.ID[4:]...), s.Seq), s.Index)
			buckets[expiry] = append(entry, byte(s.Outcome))
		}
	}
	all := []byte{1}
	for _, expiry := range slices.Sorted(maps.Keys(buckets)) {
		digest := chain.TagReplay.Sum([]byte{0}, buckets[expiry])
		all = append(be.AppendUint32(be.AppendUint32(all, uint32(expiry)), uint32(len(buckets[expiry])/39)), digest[:]...)
	}
	var leaves []chain.Hash
	for page := range slices.Chunk(m.accounts, chain.PageSize) {
		leaves = append(leaves, chain.PageLeaf(page))
	}
	state := chain.State{Accounts: uint64(len(m.accounts)), Replay: chain.TagReplay.Sum(all), Governance: new(chain.Governance).Hash()}
	return state.Root(chain.NewTree(leaves).Root())
}

// twins keeps a ledger beside the model, layer by layer. The first of each is the base.
type twins struct {
	opening *ledger.Opening
	ledger  *ledger.Ledger
	layers  []*ledger.Layer
	models  []model
	sent    []chain.Receipt
}

const someAccounts = 150

func (w *twins) execute(t *rapid.T) {
	top := len(w.layers) - 1
	m := w.models[top].child(max(w.models[top].slot, now) + rapid.SampledFrom([]chain.Slot{1, 1, 2, 30}).Draw(t, "slots"))
	receipts := make([]chain.Receipt, rapid.IntRange(0, 30).Draw(t, "payments"))
	for i := range receipts {
		w.sent = append(w.sent, payment(
			rapid.IntRange(1, someAccounts).Draw(t, "payer"), rapid.IntRange(0, someAccounts).Draw(t, "payee"),
			chain.Amount(rapid.IntRange(0, 120).Draw(t, "amount")), chain.Expiry(m.slot/2)+chain.Expiry(rapid.IntRange(0, 62).Draw(t, "life")),
		))
		if receipts[i] = w.sent[len(w.sent)-1]; rapid.IntRange(0, 3).Draw(t, "fresh") == 0 {
			receipts[i] = rapid.SampledFrom(w.sent).Draw(t, "repeat")
		}
	}
	layer := w.ledger.Execute(w.layers[top], nil, m.slot, receipts, nil)
	for i := range receipts {
		if want := m.execute(&receipts[i], i); receipts[i].Outcome != want {
			t.Fatalf("payment %d is %s, want %s", i, receipts[i].Outcome, want)
		}
	}
	w.layers, w.models = append(w.layers, layer), append(w.models, m)
}

func (w *twins) undo(t *rapid.T) {
	keep := rapid.IntRange(1, len(w.layers)).Draw(t, "keep")
	w.layers, w.models = w.layers[:keep], w.models[:keep]
}

func (w *twins) finalize(t *rapid.T) {
	i := rapid.IntRange(0, len(w.layers)-1).Draw(t, "closing")
	w.ledger.Finalize(w.layers[i])
	w.layers, w.models = w.layers[i:], w.models[i:]
}

// restore goes back to an image, which is encoded while the ledger moves on.
func (w *twins) restore(t *rapid.T) {
	was := w.models[0]
	manifest, pieces := encode(w.ledger.Capture(), func() {
		if rapid.Bool().Draw(t, "meanwhile") {
			w.execute(t)
			w.finalize(t)
		}
	})
	restored, err := load(w.opening, &chain.Header{Seq: was.seq, Slot: was.slot}, manifest, pieces)
	if err != nil {
		t.Fatal(err)
	}
	w.ledger, w.layers, w.models = restored, []*ledger.Layer{restored.Base()}, []model{was}
	w.compareRoots(t)
}

func (w *twins) compareRoots(t *rapid.T) {
	root, state := w.ledger.Root(chain.Hash{})
	if root != w.models[0].root() {
		t.Fatal("the roots differ")
	}
	for _, account := range w.models[0].accounts {
		proof, _ := w.ledger.Prove(account.Address)
		top, ok := chain.Climb(chain.PageLeaf(proof.Page), proof.PageIndex, (state.Accounts+chain.PageSize-1)/chain.PageSize, proof.Path)
		if !ok || state.Root(top) != root || !slices.Contains(proof.Page, account) {
			t.Fatalf("no proof for %v", account)
		}
	}
}

func (w *twins) compareLayers(t *rapid.T) {
	for i, layer := range w.layers {
		var total chain.Amount
		for _, account := range w.models[i].accounts {
			got, _ := w.ledger.Account(layer, account.Address)
			balance, _ := w.ledger.Balance(layer, account.Address)
			if total += balance; got != account || balance != account.Balance {
				t.Fatalf("%v is %v, and has %d, in layer %d", account, got, balance, i)
			}
		}
		if total != w.opening.Supply() {
			t.Fatalf("the total is %d", total)
		}
		for _, want := range w.models[i].settled {
			if got, _ := w.ledger.Settlement(layer, want.ID); (got == want) == w.ledger.Forgot(want.ID.Expiry()) {
				t.Fatalf("layer %d has %v for %v", i, got, want)
			}
		}
	}
}

func TestLedgerAgreesWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &twins{opening: opening(rapid.IntRange(0, 70).Draw(t, "accounts")).WithSmallSections(), models: []model{{}}}
		w.ledger = ledger.New(w.opening, new(chain.Governance))
		w.layers = []*ledger.Layer{w.ledger.Base()}
		for i := range w.opening.Len() {
			w.models[0].accounts = append(w.models[0].accounts, chain.Account{Address: address(i + 1), Balance: 100})
		}
		t.Repeat(map[string]func(*rapid.T){
			"execute": w.execute, "execute more": w.execute, "undo": w.undo, "finalize": w.finalize,
			"restore": w.restore, "root": w.compareRoots, "": w.compareLayers,
		})
	})
}

// The model's ledgers are too small to need more than one step of anything.
func TestWorkInManyStepsGivesTheSameRoot(t *testing.T) {
	const accounts = 60_000
	o, receipts := opening(accounts), make([]chain.Receipt, 20_000)
	for i := range receipts {
		receipts[i] = payment(3*i+1, 65_535-i, 7, 1010+chain.Expiry(i%2))
	}
	l := ledger.New(o, new(chain.Governance))
	l.Hash() // leaves the tree half built
	l.Finalize(l.Execute(l.Base(), nil, now, receipts, nil))
	manifest, pieces := encode(l.Capture(), func() {})
	restored, err := load(o, &chain.Header{Seq: 1, Slot: now}, manifest, pieces)
	if err != nil {
		t.Fatal(err)
	}
	got, _ := l.Root(chain.Hash{})
	if want, _ := restored.Root(chain.Hash{}); got != want {
		t.Fatal("the roots differ")
	}
}

func TestEveryLaterAccountIsFoundAsTheIndexGrows(t *testing.T) {
	const later = 60_000
	l := ledger.New(opening(1), new(chain.Governance))
	for first := 0; first < later; first += 1000 {
		receipts := make([]chain.Receipt, 1000)
		for i := range receipts {
			receipts[i] = payment(first+i+1, first+i+2, 100, 1010) // each passes all the money on
		}
		l.Finalize(l.Execute(l.Base(), nil, now, receipts, nil))
	}
	for i := 1; i < 1<<16; i++ {
		if balance, exists := l.Balance(l.Base(), address(i)); exists != (i <= later+1) || (balance == 100) != (i == later+1) {
			t.Fatalf("account %d has %d, and exists is %v", i, balance, exists)
		}
	}
}

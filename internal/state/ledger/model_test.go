package ledger_test

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/chain"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/lab/reference"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/slicing"
)

// A model is the reference ledger, copied whole for every partial block.
// It never forgets, and computes its root as docs/protocol.md says.
type model struct {
	*reference.Ledger
	settled []ledger.Settlement
	used    map[chain.ID]bool
	seq     uint64
	slot    chain.Slot
	holds   []chain.Hold
	version chain.Protocol
	guarded chain.Slot
	counted chain.Slot
	trail   refundTrail
}

// The issuer's account has the number after those of the others.
var (
	operator, issuer = chain.NewKey([32]byte{1}), chain.NewKey([32]byte{2})
	issuerAddress    = issuer.Public().Address()
)

func numberOf(a chain.Address) reference.Account {
	if a == issuerAddress {
		return someAccounts + 1
	}
	return reference.Account(binary.BigEndian.Uint16(a[:]))
}

func addressOf(number int) chain.Address {
	if number > someAccounts {
		return issuerAddress
	}
	return address(number)
}

func (m model) child(slot chain.Slot) model {
	return model{m.Clone(), slices.Clone(m.settled), maps.Clone(m.used), m.seq + 1, slot, m.holds, m.version, m.guarded, m.counted, m.trail.branch()}
}

func (m *model) accounts() (all []chain.Account) {
	for _, a := range m.Opened() {
		all = append(all, m.Row(a))
	}
	return all
}

func (m *model) execute(p *chain.Payment, index int) (chain.Outcome, chain.Reason) {
	settled := func(id chain.ID) bool { return m.used[id] }
	effect := m.Decide(p, reference.Context{Seq: m.seq, Slot: m.slot, Protocol: m.version, GuardedFrom: m.guarded, CountedFrom: m.counted, Settled: settled(p.ID), HasSettled: settled, InPast: m.trail.inPast})
	m.trail.note(p, effect.Outcome)
	m.noteHold(p, effect.Outcome)
	m.Apply(&effect)
	if m.List(p, &effect); effect.Outcome.Settles() && p.Transfer == nil {
		m.used[p.ID] = true
		m.Settle(p.ID)
		m.settled = append(m.settled, ledger.Settlement{ID: p.ID, Seq: m.seq, Index: uint32(index), Outcome: effect.Outcome})
	}
	return effect.Outcome, effect.Reason
}

// draw returns a payment of any kind, which may or may not be possible.
func (m *model) draw(t *rapid.T) chain.Payment {
	account := func(label string) chain.Address { // A few are busy, so that the accounts of one payment often coincide.
		return addressOf(rapid.OneOf(rapid.IntRange(0, someAccounts+1), rapid.SampledFrom([]int{1, 2, someAccounts - 1, someAccounts, someAccounts + 1})).Draw(t, label))
	}
	amount := func() chain.Amount {
		drawn := chain.Amount(rapid.IntRange(0, 120).Draw(t, "amount"))
		if odd := drawn.Odd(m.Governance.Unit); odd != 0 && rapid.Bool().Draw(t, "in whole units") {
			return drawn - odd
		}
		return drawn
	}
	early := func() uint64 { return rapid.SampledFrom([]uint64{0, 0, 0, 1}).Draw(t, "early") }
	p := chain.Payment{Purchase: chain.Purchase{
		Payer: account("payer"), Payee: account("payee"), Amount: amount(), Expiry: chain.Expiry(m.slot/2) + chain.Expiry(rapid.IntRange(0, 62).Draw(t, "life")),
	}}
	act := func(key chain.PrivateKey, change chain.Change) chain.Payment {
		a := &chain.Act{Version: m.Governance.Version(change.Subject()) + early(), Deadline: p.Expiry - chain.Expiry(early()), Change: change}
		a.Approve(rapid.SampledFrom([]chain.PrivateKey{key, key, key, operator, issuer}).Draw(t, "signer"))
		return *a.Payment(0, p.Expiry)
	}
	switch rapid.SampledFrom([]string{"purchase", "locker", "capture", "hold", "attempt", "payout", "attempt", "sale", "locker", "locker", "purchase", "sale", "capture", "hold", "refund", "transfer", "cap", "issue", "redeem", "reserve", "case", "case", "unit", "home", "home"}).Draw(t, "kind") {
	case "home":
		change := rapid.SampledFrom([]func(chain.Purchase) (chain.Purchase, error){
			chain.Purchase.AdmittingToHome, chain.Purchase.SettingHome, chain.Purchase.SettingHome, chain.Purchase.RemovingFromHome,
		}).Draw(t, "change")
		valid, _ := change(chain.Purchase{Payee: chain.Address{1}})
		p.Amount, p.Details = p.Amount/120, valid.Details
	case "sale":
		drawSale(t, &p, account)
	case "attempt":
		m.drawAttempt(t, &p)
	case "payout":
		drawPayoutRow(t, &p)
	case "hold":
		m.drawHold(t, &p, account)
	case "capture":
		m.drawCapture(t, &p, account)
	case "locker":
		small := func(label string, most uint8) uint8 { return rapid.Uint8Max(most).Draw(t, label) }
		action := rapid.SampledFrom([]kindtest.Action{kindtest.Lock, kindtest.Take, kindtest.Lock, kindtest.Take, kindtest.Unlock, kindtest.Flag}).Draw(t, "action")
		life := small("life", 4)
		if action == kindtest.Flag {
			life <<= 6 // No kind of the protocol sets bit 6.
		}
		p.Amount, p.Details = p.Amount/4, kindtest.Locker(action, small("locker", 12), life, small("padding", 255))
		if old, exists := m.Record(kindtest.LockerKey(&p.Purchase), m.slot); exists && action == kindtest.Take {
			p.Payee, p.Amount = old.Owner, 1+p.Amount/8
		}
	case "refund":
		m.trail.drawRefund(t, &p)
	case "transfer":
		p.Nonce, p.Expiry = m.Nonce(numberOf(p.Payer))+early(), chain.Never
		p.Transfer = &chain.Transfer{Nonce: p.Nonce}
		p.ID = chain.TransferID(chain.TagPayment.Sum(p.Payer[:], []byte{byte(p.Nonce)}))
		return p
	case "cap":
		return act(operator, &chain.SetCap{Issuer: issuerAddress, Cap: 3 * p.Amount})
	case "issue":
		return act(issuer, &chain.Issue{Issuer: issuerAddress, To: cmp.Or(p.Payee, issuerAddress), Amount: p.Amount + 1})
	case "redeem":
		return act(issuer, &chain.Redeem{Issuer: issuerAddress, Amount: p.Amount + 1})
	case "case":
		return m.drawCase(t, &p.Purchase, early())
	case "unit":
		return act(operator, &chain.SetUnit{Unit: rapid.SampledFrom([]chain.Amount{1, 1, 10}).Draw(t, "unit")})
	case "reserve":
		if seldom(t, "the limit on records") {
			return act(operator, &chain.SetRecordLimit{Limit: rapid.SampledFrom([]chain.RecordLimit{1 << 20, 6 << 30, 16 << 30}).Draw(t, "limit")})
		}
		return act(operator, &chain.SetReserve{Reserve: p.Amount / 4, FreeAccountsPerDay: uint32(p.Amount % 5)})
	}
	p.ID = p.Purchase.ID(p.Chain)
	return p
}

func (m *model) root() chain.Hash {
	be, buckets := binary.BigEndian, map[chain.Expiry][]byte{}
	for _, s := range m.settled {
		if expiry := s.ID.Expiry(); expiry.LastSlot() > m.slot {
			entry := be.AppendUint16(be.AppendUint64(append(buckets[expiry], s.ID[4:]...), uint64(s.Index/65536)<<56+s.Seq), uint16(s.Index))
			buckets[expiry] = append(entry, byte(s.Outcome))
		}
	}
	all := []byte{1}
	for _, expiry := range slices.Sorted(maps.Keys(buckets)) {
		digest := chain.TagReplay.Sum([]byte{0}, buckets[expiry])
		all = append(be.AppendUint32(be.AppendUint32(all, uint32(expiry)), uint32(len(buckets[expiry])/39)), digest[:]...)
	}
	var leaves []chain.Hash
	for page := range slices.Chunk(m.accounts(), chain.PageSize) {
		leaves = append(leaves, chain.PageLeaf(page))
	}
	state := chain.State{Accounts: uint64(len(m.Opened())), Replay: m.WithRecords(chain.TagReplay.Sum(all)), Governance: m.Governance.Hash()}
	state.MarksStandings, state.Closed = m.seq > 0 && m.version >= 4, m.Closed()
	return state.Root(chain.NewTree(leaves).Root())
}

// twins keeps a ledger beside the model, layer by layer. The first of each is the base.
type twins struct {
	opening *ledger.Opening
	ledger  *ledger.Ledger
	layers  []*ledger.Layer
	models  []model
	sent    []chain.Payment
}

const someAccounts = 150

// failer is a test of either sort.
type failer interface {
	Fatal(...any)
	Fatalf(string, ...any)
}

// next returns the model of a partial block that comes so many slots after the last.
func (w *twins) next(slots chain.Slot) *model {
	top := w.models[len(w.models)-1]
	return new(top.child(max(top.slot, now) + slots))
}

func (w *twins) execute(t *rapid.T) {
	m := w.next(rapid.SampledFrom([]chain.Slot{1, 1, 2, 30}).Draw(t, "slots"))
	if m.version < chain.LatestProtocol && rapid.IntRange(0, 7).Draw(t, "switch") == 7 {
		if m.version++; m.version == 5 {
			m.counted = m.slot
		}
	}
	w.run(t, m, rapid.IntRange(0, 30).Draw(t, "payments"), func() chain.Payment {
		p := m.drawSigned(t)
		if w.sent = append(w.sent, p); rapid.IntRange(0, 3).Draw(t, "fresh") == 3 {
			p = rapid.SampledFrom(w.sent).Draw(t, "repeat")
		}
		return p
	})
}

// run executes a partial block of so many payments in both.
func (w *twins) run(t failer, m *model, payments int, draw func() chain.Payment) {
	top, want := len(w.layers)-1, make([]chain.Receipt, payments)
	var receipts []chain.Receipt
	m.Governance = m.Governance.During(&chain.Committee{Protocol: m.version})
	m.BeginPartial(m.slot, m.version)
	m.Advance(reference.Context{Slot: m.slot, Protocol: m.version, GuardedFrom: m.guarded})
	homes := slicing.NewDirectory(0, w.homesAt(w.layers[top]), inTurn)
	for i := range want {
		p := draw()
		receipts, want[i] = append(receipts, p.Unexecuted()), p.Unexecuted()
		want[i].Outcome, want[i].Reason = m.execute(&p, i)
	}
	m.EndPartial(m.slot, payments)
	executor, committee := w.ledger.After(chain.Past{Ancestors: chain.Accumulator{Peaks: m.trail.peaks}}), &chain.Committee{Protocol: m.version, GuardedFrom: m.guarded, CountedFrom: m.counted}
	inPieces, open := slices.Clone(receipts), executor.Begin(w.layers[top], committee, m.slot, 0)
	for piece := range slices.Chunk(inPieces, 1+payments/(2+top)) {
		open.Execute(piece, nil, nil)
	}
	layers := [2]*ledger.Layer{executor.Execute(w.layers[top], committee, m.slot, receipts, nil), open.Close()}
	for i := range want {
		for _, r := range []chain.Receipt{receipts[i], inPieces[i]} {
			if r != want[i] {
				t.Fatalf("payment %d, a %s, is %s for %s, want %s for %s", i, r.Kind().Name, r.Outcome, r.Reason, want[i].Outcome, want[i].Reason)
			}
		}
	}
	layer := layers[m.seq%2]
	w.comparePostings(t, w.layers[top], layer, receipts)
	got, after := homes.Commit(1, receipts, inTurn)
	if want := m.Extension(m.version); m.version.Rules().Slices && got != want {
		t.Fatalf("the slices commit to %v, want %v", got, want)
	}
	for number := range someAccounts + 2 {
		if account := addressOf(number); after.HomeOf(account) != m.HomeOf(account) {
			t.Fatalf("by the receipts account %d has the home %v, want %v", number, after.HomeOf(account), m.HomeOf(account))
		}
	}
	w.layers, w.models = append(w.layers, layer), append(w.models, *m)
}

func inTurn(n int, call func(int)) {
	for i := range n {
		call(i)
	}
}

// homesAt reads the homes from the ledger's records.
func (w *twins) homesAt(layer *ledger.Layer) iter.Seq2[chain.Address, chain.Address] {
	return func(yield func(account, keeper chain.Address) bool) {
		for number := range someAccounts + 2 {
			if record, found := w.ledger.Record(layer, chain.HomeKey(addressOf(number))); found && !yield(addressOf(number), chain.Address(record.Value)) {
				return
			}
		}
	}
}

// comparePostings holds every change of a balance to the receipts' postings, which are all that shops and indexes see.
func (w *twins) comparePostings(t failer, parent, layer *ledger.Layer, receipts []chain.Receipt) {
	for number := range someAccounts + 2 {
		want, _ := w.ledger.Balance(parent, addressOf(number))
		want += w.ledger.Standing(parent, addressOf(number)).Held - w.ledger.Standing(layer, addressOf(number)).Held
		for i := range receipts {
			in, out := receipts[i].Flows(addressOf(number))
			want += in - out
		}
		if got, _ := w.ledger.Balance(layer, addressOf(number)); got != want {
			t.Fatalf("account %d has %d, and by the postings %d", number, got, want)
		}
	}
}

func (w *twins) undo(t *rapid.T) {
	w.keep(rapid.IntRange(1, len(w.layers)).Draw(t, "keep"))
}

func (w *twins) keep(layers int) { w.layers, w.models = w.layers[:layers], w.models[:layers] }

func (w *twins) finalize(t *rapid.T) {
	w.finalizeAt(rapid.IntRange(0, len(w.layers)-1).Draw(t, "closing"))
}

func (w *twins) finalizeAt(i int) {
	w.ledger.Finalize(w.layers[i])
	w.layers, w.models = w.layers[i:], w.models[i:]
}

func (w *twins) restore(t *rapid.T) {
	w.restoreAfter(t, func() {
		if rapid.Bool().Draw(t, "meanwhile") {
			w.execute(t)
			w.finalize(t)
		}
	})
}

// restoreAfter goes back to an image, which is encoded while the ledger moves on.
func (w *twins) restoreAfter(t failer, meanwhile func()) {
	was := w.models[0]
	manifest, pieces := encode(w.ledger.Capture(), meanwhile)
	restored, err := load(w.opening, &chain.Header{Seq: was.seq, Slot: was.slot}, manifest, pieces)
	if err != nil {
		t.Fatal(err)
	}
	w.ledger, w.layers, w.models = restored, []*ledger.Layer{restored.Base()}, []model{was}
	w.compareRoots(t)
}

func (w *twins) compareRoots(t failer) {
	root, state := w.ledger.Root(chain.Hash{})
	if root != w.models[0].root() {
		t.Fatal("the roots differ")
	}
	for _, account := range w.models[0].accounts() {
		proof, _ := w.ledger.Prove(account.Address)
		top, ok := chain.Climb(chain.PageLeaf(proof.Page), proof.PageIndex, (state.Accounts+chain.PageSize-1)/chain.PageSize, proof.Path)
		if !ok || state.Root(top) != root || !slices.Contains(proof.Page, account) {
			t.Fatalf("no proof for %v", account)
		}
	}
}

func (w *twins) compareLayers(t failer) {
	for i, layer := range w.layers {
		var total chain.Amount
		for _, account := range w.models[i].accounts() {
			account.HasStanding = false // Only pages have it.
			got, _ := w.ledger.Account(layer, account.Address)
			balance, _ := w.ledger.Balance(layer, account.Address)
			if total += balance; got != account || balance != account.Balance {
				t.Fatalf("%v is %v, and has %d, in layer %d", account, got, balance, i)
			}
			standing, want := w.ledger.Standing(layer, account.Address), w.models[i].Standing(numberOf(account.Address))
			if total += standing.Held; standing != want {
				t.Fatalf("%v has the standing %+v in layer %d, want %+v", account, standing, i, want)
			}
		}
		w.compareRecords(t, layer, &w.models[i])
		if total != w.models[i].Governance.Supply || layer.Governance().Hash() != w.models[i].Governance.Hash() {
			t.Fatalf("the total is %d", total)
		}
		for _, want := range w.models[i].settled {
			if got, _ := w.ledger.Settlement(layer, want.ID); (got == want) == w.ledger.Forgot(want.ID.Expiry()) {
				t.Fatalf("layer %d has %v for %v", i, got, want)
			}
		}
	}
}

func (w *twins) lockerKeys(yield func(chain.RecordKey) bool) {
	for number := range uint8(13) {
		if !yield(kindtest.LockerKey(&chain.Purchase{Details: kindtest.Locker(kindtest.Lock, number, 0, 0)})) {
			return
		}
	}
}

func (w *twins) compareRecords(t failer, layer *ledger.Layer, m *model) {
	for key := range w.lockerKeys {
		got, _ := w.ledger.Record(layer, key)
		if want, _ := m.Record(key, m.slot); !reflect.DeepEqual(got, want) {
			t.Fatalf("partial block %d leaves the record %v, want %v", m.seq, got, want)
		}
	}
}

func newTwins(opening *ledger.Opening, reserve chain.Amount, freeAccounts uint32, crowding uint64) *twins {
	governance := &chain.Governance{Operators: []chain.PublicKey{operator.Public()}, Supply: opening.Supply(), Reserve: reserve, FreeAccountsPerDay: freeAccounts}
	m := model{used: map[chain.ID]bool{}, version: chain.LatestProtocol}
	m.Ledger = reference.New(numberOf, func(a reference.Account) chain.Address { return addressOf(int(a)) }, opening.Len(), governance)
	m.Crowding = crowding
	for i := range opening.Len() {
		m.Credit(reference.Account(i+1), opening.Balance(i))
	}
	w := &twins{opening: opening.Crowded(crowding), models: []model{m}}
	w.ledger = ledger.New(w.opening, governance)
	w.layers = []*ledger.Layer{w.ledger.Base()}
	return w
}

func TestLedgerAgreesWithTheModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newTwins(
			opening(rapid.IntRange(0, 70).Draw(t, "accounts")).WithSmallSections(), rapid.SampledFrom([]chain.Amount{0, 3, 20}).Draw(t, "reserve"),
			rapid.Uint32Range(0, 4).Draw(t, "free accounts"), rapid.SampledFrom([]uint64{0, 14 << 27, 1 << 32}).Draw(t, "crowding"),
		)
		w.models[0].version = rapid.SampledFrom([]chain.Protocol{chain.LatestProtocol, 3, 5}).Draw(t, "version")
		w.models[0].counted = rapid.SampledFrom([]chain.Slot{0, now - 60}).Draw(t, "counted from")
		w.models[0].guarded = rapid.SampledFrom([]chain.Slot{0, 0, now - 60}).Draw(t, "guarded from")
		t.Repeat(map[string]func(*rapid.T){
			"execute": w.execute, "execute more": w.execute, "undo": w.undo, "finalize": w.finalize,
			"restore": w.restore, "root": func(t *rapid.T) { w.compareRoots(t) }, "": func(t *rapid.T) { w.compareLayers(t) },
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

func TestAKeyWithABudgetThatActsAsAGuardianBeginsItsNewPeriod(t *testing.T) {
	w, guardian, ward, key := newTwins(opening(2), 0, 0, 0), address(1), address(2), address(3)
	change := func(payer, signer, account chain.Address, change chain.KeyChange) {
		m := w.next(30)
		purchase, err := chain.Purchase{Payer: payer, Payee: account, Expiry: m.slot.Second() + 10}.WithKeyChange(change)
		if err != nil {
			t.Fatal(err)
		}
		w.run(t, m, 1, func() chain.Payment {
			return chain.Payment{Purchase: purchase, Signer: signer, ID: purchase.ID(chain.Hash{})}
		})
		w.finalizeAt(1)
		w.compareRoots(t)
	}
	change(guardian, chain.Address{}, guardian, chain.KeyChange{Action: chain.AuthorizeKey, Key: key, Grant: chain.Grant{Rights: chain.MayGuard, Budget: 5, Period: 3}})
	change(ward, chain.Address{}, ward, chain.KeyChange{Action: chain.SetGuardian, Guardian: chain.Guardian{Account: guardian, DelaySeconds: 1}})
	change(guardian, key, ward, chain.KeyChange{Action: chain.StopAccount, Version: 1})
	if w.ledger.Standing(w.layers[0], ward).Flags&chain.NeedsKeyring == 0 {
		t.Error("the ward was not stopped")
	}
}

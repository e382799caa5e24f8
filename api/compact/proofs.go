package compact

import (
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// states numbers those that answer a question.
var states = [...]api.State{
	api.StatePending, api.StateProvisional, api.StateLocked, api.StateFinal, api.StateDropped, api.StateExpired, api.StateCancelled, api.StateUnknown,
}

// The flags of an answer to a question. That about an absence has only isSlow and hasRoot.
const (
	isSlow = 1 << iota
	isRevoked
	coversPurchase
	hasReceipt
	hasProof
	hasRoot
)

// FitsPayment reports whether a record can hold the answer.
func FitsPayment(p *api.Payment) bool {
	return p.Acceptance == nil && slices.Contains(states[:], p.State) && (p.Scope == "" || p.Scope == api.ScopePurchase) && len(p.Cursor) <= longestText &&
		(p.Receipt == nil || p.Receipt.ID == p.ID && !NeedsText(&p.Receipt.Receipt)) && (p.Proof == nil || fitsRecord(&p.Proof.Anchor))
}

// Payment appends the answer to the question with an id. It must fit.
func (w *AnswerWriter) Payment(b []byte, id uint64, p *api.Payment) []byte {
	var anchor byte
	if p.Proof != nil {
		b, anchor = w.anchors.state(b, &p.Proof.Anchor)
	}
	flags := flag(p.AsOf.Slow, isSlow) | flag(p.Revoked, isRevoked) | flag(p.Scope != "", coversPurchase) | flag(p.Receipt != nil, hasReceipt) | flag(p.Proof != nil, hasProof)
	b = append(appendNumbers(append(w.appendAsOf(b, p.AsOf), kindPayment), id), flags, byte(slices.Index(states[:], p.State)))
	if r := p.Receipt; r != nil {
		b = appendReceipt(b, &r.Receipt, uint64(r.Index), &place{r.Part, r.Seq, r.Block, r.Time}, true)
	} else {
		b = append(b, p.ID[:]...)
	}
	if p.Proof != nil {
		b = appendHashes(appendNumbers(append(b, anchor), uint64(p.Proof.Index)), p.Proof.Path)
	}
	return appendSized(b, []byte(p.Cursor))
}

func (r *AnswerReader) readPayment(d *chain.Decoder) *api.Payment {
	flags, state := d.Uint8(), d.Uint8()
	if d.Require(flags < hasRoot && int(state) < len(states), "an answer has unknown flags, or an unknown state"); d.Failed() {
		return nil
	}
	p := &api.Payment{State: states[state], Revoked: flags&isRevoked != 0, AsOf: r.asOfWith(flags)}
	if flags&coversPurchase != 0 {
		p.Scope = api.ScopePurchase
	}
	if flags&hasReceipt != 0 {
		p.Receipt = new(api.Receipt)
		readReceipt(d, p.Receipt, p.Receipt, d.Uint8())
		p.ID = p.Receipt.ID
	} else {
		d.Fill(p.ID[:])
	}
	if flags&hasProof != 0 {
		p.Proof = &chain.ReceiptProof{Anchor: r.anchors.named(d), Index: uint32(d.Uvarint()), Path: readHashes(d, nil)}
	}
	p.Cursor = api.Cursor(takeText(d))
	return p
}

func (r *AnswerReader) asOfWith(flags byte) api.AsOf {
	asOf := *r.asOf
	asOf.Slow = flags&isSlow != 0
	return asOf
}

// lastAbsence is what the next proof of absence on a connection may share with the one before it.
type lastAbsence struct {
	root absenceRoot
	path []chain.Hash
}

// An absenceRoot leads from a proof's path to its anchor.
type absenceRoot struct {
	closed   chain.Closed
	state    chain.State
	accounts chain.Hash
}

func (r *absenceRoot) hashes() []*chain.Hash {
	return []*chain.Hash{&r.closed.Seconds, &r.closed.Lasting, &r.state.Closing, &r.state.Replay, &r.state.Governance, &r.state.Closed, &r.accounts}
}

func (r *absenceRoot) append(b []byte) []byte {
	b = chain.AppendBool(appendNumbers(b, uint64(r.closed.From), uint64(r.closed.Through), r.state.Accounts), r.state.MarksStandings)
	for _, hash := range r.hashes() {
		b = append(b, hash[:]...)
	}
	return b
}

func (r *absenceRoot) read(d *chain.Decoder) {
	r.closed.From, r.closed.Through, r.state.Accounts, r.state.MarksStandings = chain.Expiry(d.Uvarint()), chain.Expiry(d.Uvarint()), d.Uvarint(), d.Bool()
	for _, hash := range r.hashes() {
		d.Fill(hash[:])
	}
}

// FitsAbsence reports whether a record can hold the answer.
func FitsAbsence(a *api.Absence) bool { return fitsRecord(&a.Proof.Anchor) }

// Absence appends the answer to the question with an id. It must fit, and its path must not change afterwards.
func (w *AnswerWriter) Absence(b []byte, id uint64, a *api.Absence) []byte {
	if w.absence == nil {
		w.absence = new(lastAbsence)
	}
	proof, last := &a.Proof, w.absence
	root, shared := absenceRoot{proof.Closed, proof.State, proof.AccountsRoot}, 0
	for shared < min(len(proof.Path), len(last.path)) && proof.Path[len(proof.Path)-1-shared] == last.path[len(last.path)-1-shared] {
		shared++
	}
	b, anchor := w.anchors.state(b, &proof.Anchor)
	b = append(appendNumbers(append(w.appendAsOf(b, a.AsOf), kindAbsence), id), flag(a.AsOf.Slow, isSlow)|flag(root != last.root, hasRoot), anchor)
	if root != last.root {
		b = root.append(b)
	}
	*last = lastAbsence{root, proof.Path}
	return appendHashes(append(appendSized(b, proof.Page), byte(shared)), proof.Path[:len(proof.Path)-shared])
}

func (r *AnswerReader) readAbsence(d *chain.Decoder) *api.Absence {
	flags, last := d.Uint8(), &r.absence
	d.Require(flags&^(isSlow|hasRoot) == 0, "an answer has unknown flags")
	a := &api.Absence{Proof: chain.AbsenceProof{Anchor: r.anchors.named(d)}, AsOf: r.asOfWith(flags)}
	if flags&hasRoot != 0 {
		last.root.read(d)
	}
	page, shared := take(d, d.Uvarint()), int(d.Uint8())
	if d.Require(shared <= len(last.path), "a path shares more than the one before it has"); d.Failed() {
		return nil
	}
	a.Proof.AbsencePath = chain.AbsencePath{Closed: last.root.closed, Page: append(chain.Bytes{}, page...), Path: readHashes(d, last.path[len(last.path)-shared:])}
	a.Proof.State, a.Proof.AccountsRoot, last.path = last.root.state, last.root.accounts, append(last.path[:0], a.Proof.Path...)
	return a
}

// appendHashes appends a path. None has over 96 hashes.
func appendHashes(b []byte, path []chain.Hash) []byte {
	b = append(b, byte(len(path)))
	for i := range path {
		b = append(b, path[i][:]...)
	}
	return b
}

// readHashes returns a path, and after it a copy of some more hashes.
func readHashes(d *chain.Decoder, more []chain.Hash) []chain.Hash {
	count := int(d.Uint8())
	if d.Require(count*len(chain.Hash{}) <= d.Left(), "a path breaks off"); d.Failed() {
		return nil
	}
	path := make([]chain.Hash, count, count+len(more))
	for i := range path {
		d.Fill(path[i][:])
	}
	return append(path, more...)
}

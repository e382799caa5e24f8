package replica

import (
	"fmt"
	"sync"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// ErrOutside is the ErrPruned for what lies outside a node's slices.
var ErrOutside = fmt.Errorf("this node follows only some accounts, and the rest is %w", ErrPruned)

// Sliced is a [Chain] with the receipts of some slices, and no ledger. Any goroutine may use it.
// Its frames have Places. That it lacks a receipt means nothing, unless it Covers one of the payment's accounts.
type Sliced struct {
	*Chain
	Feed   *Feed
	Slices slicing.Set

	cuts recall[slicing.Cut]

	// keyVersions are by an address's last bits. Accounts that share one only look their keys up more often.
	keyVersions [1024]atomic.Uint32

	// mu guards what is derived from the receipts. The writer changes that before it publishes them.
	mu      sync.RWMutex
	members members
	index   slicedIndex
}

// Cut returns what the node holds of a partial block. It fails as Frame does, and with ErrNotFound if that has been revoked.
func (s *Sliced) Cut(header *chain.Header) (*slicing.Cut, error) {
	cut, err := s.cut(s.published.Load(), header.Seq)
	if err == nil && cut.Header.Hash != header.Hash {
		return nil, fmt.Errorf("partial block %v: %w", header.Hash, ErrNotFound)
	}
	return cut, err
}

func (s *Sliced) cut(v *view, seq uint64) (*slicing.Cut, error) {
	if seq > v.first() && seq <= v.shown {
		return v.entry(seq).cut, nil
	}
	header, err := s.storedHeader(v, seq)
	if err != nil {
		return nil, err
	}
	return s.cuts.get(header, func() (*slicing.Cut, error) {
		cut, err := s.loadCut(seq)
		if cut == nil && err == nil {
			return nil, fmt.Errorf("partial block %d is %w", seq, ErrPruned)
		}
		return cut, err
	})
}

// loadCut returns nil if there is no row.
func (s *Sliced) loadCut(seq uint64) (*slicing.Cut, error) {
	row, err := s.store.Get(store.Cuts, seq)
	if row == nil {
		return nil, err
	}
	cut, err := slicing.Verify(row, s.genesis.Network.ID, s.Slices)
	return cut, s.damaged(err)
}

func frameOf(cut *slicing.Cut) *chain.Frame {
	return &chain.Frame{Header: cut.Header, Receipts: cut.Receipts, Places: cut.Places}
}

// DecodeCut checks that a parent has sent all of the slices' receipts under a header. It does not check the signature.
func (s *Sliced) DecodeCut(data []byte) (Decoded, error) {
	cut, err := slicing.Verify(data, s.genesis.Network.ID, s.Slices)
	if err != nil {
		return Decoded{}, err
	}
	return Decoded{Frame: frameOf(cut), cut: cut}, nil
}

// Frame is as in Blocks.
func (s *Sliced) Frame(seq uint64) (*chain.Frame, error) { return s.frame(s.published.Load(), seq) }

func (s *Sliced) frame(v *view, seq uint64) (*chain.Frame, error) {
	cut, err := s.cut(v, seq)
	if err != nil {
		return nil, err
	}
	return frameOf(cut), nil
}

// Block is as in Blocks, and fails with ErrOutside if more than headers and certificates are wanted.
func (s *Sliced) Block(params api.BlockParams) (api.Block, error) {
	if params.Receipts || params.SubBlocks {
		return api.Block{}, ErrOutside
	}
	return s.block(params.Number, func(*view, *api.Partial) error { return nil })
}

// Kept is as in Reader, but only good for subscriptions: a full node must say what has become of a payment.
func (s *Sliced) Kept() (*Kept, error) {
	base, err := s.keptBase()
	if err != nil {
		return nil, err
	}
	return &Kept{chain: s.Chain, feed: s.Feed, base: base}, nil
}

// ReceiptAt returns receipt n of what Frame gives. It fails with ErrNotFound unless the shown chain has that.
func (s *Sliced) ReceiptAt(in chain.Position, n int) (*api.Receipt, error) {
	cut, err := s.cut(s.published.Load(), in.Seq)
	if err != nil {
		return nil, err
	} else if cut.Header.Hash != in.Hash || n >= len(cut.Receipts) {
		return nil, fmt.Errorf("receipt %d of partial block %s: %w", n, in.Hash, ErrNotFound)
	}
	return receiptIn(cut, n), nil
}

func receiptIn(cut *slicing.Cut, n int) *api.Receipt {
	h := &cut.Header
	return &api.Receipt{Receipt: cut.Receipts[n], Seq: h.Seq, Block: h.Block, Part: h.Part, Index: cut.Places[n], Time: api.TimeOf(h.Slot)}
}

// PaymentSince is as in Payments, but calls every purchase pending whose receipt it lacks: an id names no account.
func (s *Sliced) PaymentSince(shown Cursor, id chain.ID, _ chain.Slot, proof bool) (answer api.Payment, err error) {
	v := s.published.Load()
	cut, n, err := s.find(v, id)
	if err != nil {
		return answer, err
	}
	var receipt *api.Receipt
	if cut != nil {
		receipt = receiptIn(cut, n)
	}
	answer = v.answer(id, receipt)
	if answer.Revoked, err = s.Feed.revoked(v, shown); err == nil && receipt != nil && proof {
		answer.Proof = &chain.ReceiptProof{Index: receipt.Index, Path: cut.Path(n)}
		answer.Proof.Anchor, err = s.anchorAtLevel(v, receipt.Seq)
	}
	return answer, err
}

// CheckParents has nothing to add, since PaymentSince never says that a purchase has not executed.
func (s *Sliced) CheckParents(chain.ID, chain.Slot) error { return nil }

// find returns where the view settles a purchase, or nil.
func (s *Sliced) find(v *view, id chain.ID) (_ *slicing.Cut, n int, _ error) {
	s.mu.RLock()
	at, found := s.index.place(id)
	s.mu.RUnlock()
	if !found || at.seq() > v.shown {
		return nil, 0, nil
	}
	cut, err := s.cut(v, at.seq())
	// The index may be of another branch than the view.
	if n = at.index(); err != nil || n >= len(cut.Receipts) || cut.Receipts[n].ID != id || !cut.Receipts[n].Outcome.Settles() {
		return nil, 0, err
	}
	return cut, n, nil
}

// RequestPayment is as in Reader, if the node Covers the request's payee throughout.
func (s *Sliced) RequestPayment(request *chain.Request) (chain.ID, uint64, error) {
	id, seq := s.closer(request.RecordKey(), chain.Provisional)
	return id, seq, nil
}

// Cancellation is as in Reader, if the node Covers the request's payee throughout.
func (s *Sliced) Cancellation(request *chain.Request, level chain.Level) chain.ID {
	id, _ := s.closer(request.CancelKey(), level)
	return id
}

func (s *Sliced) closer(key chain.RecordKey, level chain.Level) (_ chain.ID, seq uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if c, found := s.index.closer(key); found && c.seq <= s.Tip(level).Seq {
		return c.id, c.seq
	}
	return chain.ID{}, 0
}

// KeysVersion rises whenever an account may have changed its keys, or have come or gone. It misses changes while the account is outside the slices.
func (s *Sliced) KeysVersion(account chain.Address) uint32 { return s.keysVersion(account).Load() }

func (s *Sliced) keysVersion(account chain.Address) *atomic.Uint32 {
	return &s.keyVersions[int(be.Uint16(account[len(account)-2:]))%len(s.keyVersions)]
}

// noteKeys is for a receipt that is shown or revoked.
func (s *Sliced) noteKeys(r *chain.Receipt) {
	if mover, moves := r.Mover(); moves {
		s.keysVersion(mover).Add(1)
	} else if r.Outcome == chain.Paid && r.IsKeyChange() {
		s.keysVersion(r.Payer).Add(1)
		s.keysVersion(r.Payee).Add(1)
	}
}

// remember indexes the next partial block.
func (s *Sliced) remember(cut *slicing.Cut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members.apply(cut)
	s.index.add(&cut.Header, cut.Receipts)
	for n := range cut.Receipts {
		s.noteKeys(&cut.Receipts[n])
	}
}

// forget undoes remember for the latest partial block.
func (s *Sliced) forget(cut *slicing.Cut) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.members.undo(cut.Header.Seq)
	s.index.remove(cut.Receipts)
	for n := range cut.Receipts {
		s.noteKeys(&cut.Receipts[n])
	}
}

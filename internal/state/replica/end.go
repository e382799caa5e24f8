package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/store"
)

var (
	// ErrEnded means that the operators have ended the chain.
	ErrEnded = errors.New("the operators have ended this chain")
	// ErrSecondSuccessor refuses a successor other than the one that the node knows of.
	ErrSecondSuccessor = errors.New("the chain already has another successor")
)

// An End is a verified end of the chain. It never changes.
type End struct {
	Proof *chain.EndProof
	// Successor is nil until the node has been shown one.
	Successor *chain.Network
	// Notice is what to pass on to other nodes.
	Notice api.EndParams
}

// Err says what has happened, for a client or an operator.
func (e *End) Err() error {
	if e.Successor == nil {
		return fmt.Errorf("%w, and this node knows of no successor yet", ErrEnded)
	}
	return fmt.Errorf("%w. Its successor is %v, which keeps all up to partial block %d", ErrEnded, e.Successor.ID, e.Successor.Parent.Base.Seq)
}

// ancestors counts the chains that came before a genesis.
func ancestors(g *chain.Genesis) (count int) {
	for ; g.Parent != nil; g = &g.Parent.Genesis {
		count++
	}
	return count
}

// parseEnd checks no signature. Each of a successor's ancestors is costly to check, so it takes a bound on them.
func parseEnd(notice api.EndParams, mostAncestors int) (e *End, err error) {
	e = new(End)
	if len(notice.Genesis) == 0 {
		e.Notice.End = notice.End
		e.Proof, err = chain.Decode[chain.EndProof](notice.End)
		return e, err
	}
	var terms chain.Genesis
	if err := json.Unmarshal(notice.Genesis, &terms); err != nil {
		return nil, fmt.Errorf("the successor's genesis: %w", err)
	}
	if terms.Parent == nil {
		return nil, fmt.Errorf("%w: the genesis has no parent", chain.ErrProof)
	}
	if ancestors(&terms) > mostAncestors {
		return nil, fmt.Errorf("%w: the genesis does not go on from this chain", chain.ErrProof)
	}
	if e.Successor, err = chain.NewNetwork(terms); err != nil {
		return nil, err
	}
	e.Proof = terms.Parent.End
	e.Notice.Genesis, err = json.Marshal(terms) // without whatever the sender has padded it with
	return e, err
}

func (e *End) verify(network *chain.Network, executed []*chain.Act) error {
	if e.Successor != nil {
		return network.VerifySuccessor(e.Successor, executed)
	}
	return network.VerifyEnd(e.Proof, executed)
}

// An Ending keeps what the node has been shown of its chain's end. Any goroutine may use it.
//
// An end counts only if the operators in office have signed it. A node that is catching up may have yet to learn who those are,
// so it goes on fetching certified history, and an end lapses if that shows its signers to have been replaced.
type Ending struct {
	chain *Chain
	saved atomic.Pointer[judgedEnd]
}

// A judgedEnd is an end, and whether it held when the operators had been replaced so many times.
type judgedEnd struct {
	*End
	appointments int
	holds        bool
}

// Ending returns the replica's record of the chain's end.
func (c *Chain) Ending() *Ending { return &c.ending }

func (e *Ending) load(r *Chain) error {
	e.chain = r
	notice, err := load[api.EndParams](r.folder, store.End, 0)
	if notice == nil || err != nil {
		return err
	}
	end, err := parseEnd(*notice, math.MaxInt)
	if err == nil {
		e.saved.Store(&judgedEnd{End: end, appointments: -1})
	}
	return r.damaged(err)
}

// End returns nil unless the chain has ended. It is cheap.
func (e *Ending) End() *End {
	saved := e.saved.Load()
	if saved == nil {
		return nil
	}
	if executed := e.chain.Epochs.Succession(); len(executed) != saved.appointments {
		judged := &judgedEnd{saved.End, len(executed), saved.verify(e.chain.Network(), executed) == nil}
		e.saved.CompareAndSwap(saved, judged)
		saved = judged
	}
	if !saved.holds {
		return nil
	}
	return saved.End
}

// HasLapsed reports whether the node once took the act with this digest for the end, and has since learned that its signers had been replaced.
func (e *Ending) HasLapsed(act chain.Hash) bool {
	saved := e.saved.Load()
	return saved != nil && e.End() == nil && saved.Proof.Act.Digest() == act
}

func (e *Ending) read(notice api.EndParams, executed []*chain.Act) (*End, error) {
	network := e.chain.Network()
	end, err := parseEnd(notice, ancestors(&network.Genesis)+1)
	if err != nil {
		return nil, err
	}
	return end, end.verify(network, executed)
}

// Verify checks a notice as Take does, and returns it without any padding. It keeps nothing.
func (e *Ending) Verify(notice api.EndParams) (api.EndParams, error) {
	end, err := e.read(notice, e.chain.Epochs.Succession())
	if err != nil {
		return api.EndParams{}, err
	}
	return end.Notice, nil
}

// Take verifies a notice, from anyone, and makes it durable if it is news. Obstacle then stops the node.
func (e *Ending) Take(notice api.EndParams) error {
	r := e.chain
	if known := e.End(); known != nil && (len(notice.Genesis) == 0 || string(notice.Genesis) == string(known.Notice.Genesis)) {
		return nil // Nodes repeat it to each other.
	}
	executed := r.Epochs.Succession()
	end, err := e.read(notice, executed)
	if err != nil {
		return err
	}
	r.Epochs.mu.Lock()
	defer r.Epochs.mu.Unlock()
	if known := e.End(); known != nil && known.Successor != nil {
		if end.Successor != nil && end.Successor.ID != known.Successor.ID {
			return fmt.Errorf("%w, %v. To replace that, end it in turn", ErrSecondSuccessor, known.Successor.ID)
		}
		return nil
	}
	rows := []store.Change{{Key: store.Key{Table: store.End}, Value: end.Notice.Append(nil)}}
	if end.Successor != nil { // A build that cannot read its genesis would take that for damage.
		rows = append(rows, r.store.RaiseFormat(r.Network().ID, end.Successor.Protocol)...)
	}
	if err := errors.Join(r.store.Write(rows), r.store.Sync()); err != nil {
		return err
	}
	e.saved.Store(&judgedEnd{end, len(executed), true})
	r.Epochs.wakeWatchers()
	return nil
}

// NoticeFor returns the encoded notice for a node that has missed the end of one of this chain's ancestors, or nil for any other chain.
func (e *Ending) NoticeFor(ancestor chain.Hash) []byte {
	heir := e.chain.Network().HeirOf(ancestor)
	if heir == nil {
		return nil
	}
	text, _ := json.Marshal(heir) // Plain values cannot fail.
	return (&api.EndParams{Genesis: text}).Append(nil)
}

// TakeEncoded is Take for what NoticeFor returns.
func (e *Ending) TakeEncoded(encoded []byte) error {
	notice, err := chain.Decode[api.EndParams](encoded)
	if err != nil {
		return err
	}
	return e.Take(*notice)
}

// Base returns the last partial block that the successor keeps, or nil while the node knows of no successor.
func (e *Ending) Base() *chain.Header {
	if end := e.End(); end != nil && end.Successor != nil {
		return &end.Successor.Parent.Base
	}
	return nil
}

// BaseLock returns the certificate by which the successor locks its base, or nil.
func (e *Ending) BaseLock() *chain.Certificate {
	if base := e.Base(); base != nil {
		return chain.UnlockedBase(*base).Certificate
	}
	return nil
}

// addTo returns a copy of a network that knows of the saved successor, if there is one.
func (e *Ending) addTo(network *chain.Network) *chain.Network {
	var successor *chain.Network
	if end := e.End(); end != nil {
		successor = end.Successor
	}
	return e.withoutLostEpochs(network).SucceededBy(successor)
}

// withoutLostEpochs leaves out later epochs that contradict the successor's base. They began on a side
// of a fork that is given up, and would keep a node of the kept side from fetching the rest of that.
func (e *Ending) withoutLostEpochs(network *chain.Network) *chain.Network {
	base := e.Base()
	if base == nil {
		return network
	}
	epoch := base.Term.Epoch()
	if network.Epoch <= epoch || e.chain.Epochs.Branch().Epoch > epoch || network.VerifyHeader(base) == nil {
		return network
	}
	if kept := network.Until(epoch); kept.VerifyHeader(base) == nil {
		return kept
	}
	return network
}

// LockBase locks the successor's base, if the node holds it.
func (r *Writer) LockBase() {
	if base := r.ending.Base(); base != nil && r.held(base) != nil {
		r.Lock(r.ending.BaseLock())
	}
}

// Bequeath is as in ledger.Ledger, for a partial block from Final to Head. The replica is of no use afterwards.
func (r *Writer) Bequeath(last *Executed, governance *chain.Governance, to io.Writer) (*ledger.Manifest, chain.Closed, error) {
	return r.ledger.Bequeath(last.layer, governance, to)
}

// held returns the partial block with this header, if it is in the log and not before the final one, or else nil.
func (r *Writer) held(h *chain.Header) *Executed {
	if own := r.At(h.Seq); own != nil && own.Header.Hash == h.Hash {
		return own
	}
	return nil
}

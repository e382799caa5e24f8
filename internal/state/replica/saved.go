package replica

import (
	"cmp"
	"errors"
	"math"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/store"
)

// SavedBlocks reads the partial blocks in another folder of the same chain, which needs no sound checkpoint. Nothing has verified them.
// Its methods are like those of Blocks, and belong to one goroutine.
type SavedBlocks struct {
	// Locked is the latest that the folder has locked, or the highest seq if it does not say.
	Locked uint64
	// OutOfReach says that a read has got no answer from the bucket.
	OutOfReach bool

	// blocks has only the folder. The ledger of own knows the accounts that receipts give by number.
	blocks, own *Blocks
}

// SavedIn returns those of a store.
func (bs *Blocks) SavedIn(s *store.Store) (*SavedBlocks, error) {
	other := &Blocks{Chain: newChain(&folder{genesis: bs.genesis, store: s, options: bs.options})}
	stored, err := other.committedProgress()
	if err != nil {
		return nil, err
	}
	return &SavedBlocks{Locked: cmp.Or(stored.locked, math.MaxUint64), blocks: other, own: bs}, nil
}

// A Summary is what another folder says of its chain. Only the epochs and the successor have been verified.
type Summary struct {
	Network *chain.Network
	// Lock is the latest locked partial block, or the origin.
	Lock chain.Header
	// Seals has its testimony and its complete handovers.
	Seals api.Seal
	// Successor is nil unless the folder knows of one.
	Successor *chain.Network

	blocks *SavedBlocks
}

// Summarize needs neither a checkpoint nor a replica of the chain.
func Summarize(g *genesis.Genesis, s *store.Store) (*Summary, error) {
	r := newReader(&folder{genesis: g, store: s})
	blocks, err := r.SavedIn(s)
	if err == nil {
		err = r.Epochs.loadEpochs()
	}
	if err == nil {
		err = cmp.Or(r.seals.load(r.Chain), r.ending.load(r.Chain))
	}
	if err != nil {
		return nil, err
	}
	sum := &Summary{Network: r.Network(), Lock: g.Network.Origin().Header, blocks: blocks}
	sum.Seals.Testimony, sum.Seals.Handovers = r.seals.Testimony(), r.seals.Handovers.After(0)
	if end := r.ending.saved.Load(); end != nil && end.verify(sum.Network, nil) == nil {
		sum.Successor = end.Successor
	}
	if blocks.Locked != math.MaxUint64 {
		lock, err := blocks.Header(blocks.Locked)
		if err != nil {
			return nil, err
		}
		sum.Lock = *lock
	}
	return sum, nil
}

// HashAt returns the hash at a seq up to the lock, while the store is open.
func (s *Summary) HashAt(seq uint64) (_ chain.Hash, known bool) {
	header, err := s.blocks.Header(seq)
	if err != nil || seq > s.Lock.Seq {
		return chain.Hash{}, false
	}
	return header.Hash, true
}

// OutOfReach is as in SavedBlocks.
func (s *Summary) OutOfReach() bool { return s.blocks.OutOfReach }

// Abandoned reports whether the folder knows of an epoch that has begun on another side of a fork, while the store is open.
func (s *Summary) Abandoned() bool {
	if s.Lock.Term.Epoch() == s.Network.Epoch {
		return false
	}
	_, err := s.Network.CommitteeFor(s.Lock.Term, s.Lock.Seq, s.Lock.Hash)
	hash, known := s.HashAt(s.Network.Base.Seq)
	return err != nil || known && hash != s.Network.Base.Hash
}

func (s *SavedBlocks) note(err error) error {
	s.OutOfReach = s.OutOfReach || errors.Is(err, store.ErrUnavailable)
	return err
}

// Header is as in Blocks.
func (s *SavedBlocks) Header(seq uint64) (*chain.Header, error) {
	if seq == 0 {
		return &s.blocks.genesis.Network.Origin().Header, nil
	}
	header, err := load[chain.Header](s.blocks.folder, store.Headers, seq)
	if header == nil {
		return nil, cmp.Or(s.note(err), ErrPruned)
	}
	return header, err
}

// Frame is as in Blocks.
func (s *SavedBlocks) Frame(seq uint64) (*chain.Frame, error) {
	frame, err := s.Decoded(seq)
	if frame.Postponed() {
		return nil, errNoSuchAccount
	}
	return frame.Frame, err
}

// Decoded returns a partial block as DecodeFrame does.
func (s *SavedBlocks) Decoded(seq uint64) (Decoded, error) {
	header, err := s.Header(seq)
	if err != nil {
		return Decoded{}, err
	}
	data, err := s.StoredReceipts(header)
	if err != nil {
		return Decoded{}, s.note(err)
	}
	return s.own.DecodeReceipts(header, data)
}

// StoredReceipts is as in Blocks.
func (s *SavedBlocks) StoredReceipts(header *chain.Header) ([]byte, error) {
	return s.blocks.StoredReceipts(header)
}

// Certificate is as in Blocks.
func (s *SavedBlocks) Certificate(seq uint64) *chain.Certificate {
	c, err := load[chain.Certificate](s.blocks.folder, store.Certificates, seq)
	if s.note(err) != nil || c == nil || c.ByRestart() && s.own.Network().VerifyCertificate(c) != nil {
		return nil
	}
	return c
}

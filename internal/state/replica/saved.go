package replica

import (
	"cmp"
	"errors"
	"math"

	"kestrel/chain"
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
	other := &Blocks{folder: &folder{genesis: bs.genesis, store: s, options: bs.options}}
	stored, err := other.committedProgress()
	if err != nil {
		return nil, err
	}
	return &SavedBlocks{Locked: cmp.Or(stored.locked, math.MaxUint64), blocks: other, own: bs}, nil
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
	header, err := s.Header(seq)
	if err != nil {
		return nil, err
	}
	data, err := s.StoredReceipts(header)
	if err != nil {
		return nil, s.note(err)
	}
	frame, err := s.own.DecodeReceipts(header, data)
	if frame.Postponed() {
		return nil, errNoSuchAccount
	}
	return frame.Frame, err
}

// StoredReceipts is as in Blocks.
func (s *SavedBlocks) StoredReceipts(header *chain.Header) ([]byte, error) {
	return s.blocks.StoredReceipts(header)
}

// Certificate is as in Blocks.
func (s *SavedBlocks) Certificate(seq uint64) *chain.Certificate {
	c, err := load[chain.Certificate](s.blocks.folder, store.Certificates, seq)
	if s.note(err) != nil || c == nil || c.ByRestart() && s.own.network().VerifyCertificate(c) != nil {
		return nil
	}
	return c
}

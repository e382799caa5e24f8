package catchup

import (
	"errors"
	"io"
	"iter"
	"slices"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// A whole with leastBrowsed payments is longer than browsedBytes, which hold the list of some 600 sub-blocks.
const leastBrowsed, browsedBytes = 256, 32 << 10

// A Source reads the certified history on a node's disk, in runs.
type Source struct {
	// Last returns the seq at which that ends.
	Last func() uint64

	replica *replica.Reader
	store   *store.Store
	// base is the certificate from an epoch's proof, if the history ends with it.
	base *chain.Certificate
}

// Certified returns what a node can give to others just now, whether or not it has a seat. Any goroutine may use it.
//
// That is its locked chain, unless it holds the base of a later epoch. The epoch's proof certifies the base
// although the node may never have locked it, and nobody has any use for what the node has after it.
func Certified(r *replica.Reader, s *store.Store) *Source {
	locked := r.Tips().Locked
	last := locked.Seq
	source := &Source{replica: r, store: s, Last: func() uint64 { return last }}
	for _, c := range slices.Backward(r.Network().Committees()) {
		if c.Epoch > locked.Term.Epoch() && source.holds(&c.Base) {
			last, source.base = c.Base.Seq, c.Proof.Certificate
			break
		}
	}
	return source
}

func (s *Source) holds(want *chain.Header) bool {
	header, err := s.replica.Header(want.Seq)
	if err != nil { // the replica does not show all of its tail
		whole, _ := s.store.Get(store.Wholes, want.Seq)
		header, _, err = chain.LeadingHeader(whole)
	}
	return err == nil && header.Hash == want.Hash
}

// Runs yields the history from a seq on, as far as it is held without a gap.
func (s *Source) Runs(from uint64) iter.Seq[*StoredHistory] {
	return func(yield func(*StoredHistory) bool) {
		for seq := from; ; {
			run := s.next(seq, ChunkSize, false)
			if len(run.Wholes) == 0 || !yield(run) {
				return
			}
			seq += uint64(len(run.Wholes))
		}
	}
}

// next returns a run of about so many bytes. It is in brief if that is asked for, or if we lack the sub-blocks
// ourselves. It is bare if we lack even their list, as for the last that an archive node had locked.
func (s *Source) next(from uint64, limit int, brief bool) *StoredHistory {
	if !brief {
		if run := s.Read(from, min(limit, ChunkSize)); len(run.Wholes) > 0 {
			return run
		}
	}
	run := s.ReadBrief(from, min(limit, briefRun))
	if len(run.Wholes) == 0 {
		run = s.readRun(from, min(limit, briefRun), s.readBare)
		run.Brief, run.Bare = true, true
	}
	if len(run.Wholes) == 0 && brief && len(s.store.Damaged()) > 0 { // Only the receipts may be damaged.
		return s.next(from, limit, false)
	}
	return run
}

// Read returns a run of locked partial blocks of about so many bytes, ending at a certificate if it can.
func (s *Source) Read(from uint64, limit int) *StoredHistory {
	return s.readRun(from, limit, func(seq uint64) []byte {
		whole, _ := s.store.Get(store.Wholes, seq)
		return whole
	})
}

// ReadBrief is like Read, but gives receipts in place of sub-blocks.
func (s *Source) ReadBrief(from uint64, limit int) *StoredHistory {
	run := s.readRun(from, limit, s.readBrief)
	run.Brief = true
	return run
}

func (s *Source) readBrief(seq uint64) []byte {
	partial, _ := s.replica.Bodies.Bodiless(seq)
	if partial == nil {
		partial = s.browsePartial(seq)
	}
	if partial == nil {
		whole, _ := s.store.Get(store.Wholes, seq)
		if whole == nil {
			return nil
		}
		partial = new(chain.Partial)
		partial.Read(chain.NewDecoder(whole)) // a whole begins with its partial block
	}
	return s.withReceipts(partial.Append(nil), &partial.Header)
}

// browsePartial reads only the beginning of a large whole, which is all that a run in brief needs of it. No checksum
// covers that, but the lists must fit the header, which has a row of its own. It returns nil unless all is well.
func (s *Source) browsePartial(seq uint64) *chain.Partial {
	header, err := s.replica.Header(seq)
	if err != nil || header.Count < leastBrowsed {
		return nil
	}
	var beginning []byte
	s.store.Browse(store.Wholes, seq, func(row *io.SectionReader) {
		beginning = make([]byte, min(row.Size(), browsedBytes))
		n, _ := row.ReadAt(beginning, 0)
		beginning = beginning[:n]
	})
	partial, d := new(chain.Partial), chain.NewDecoder(beginning)
	partial.Read(d)
	if d.Rest(); d.Finish() != nil || partial.Header != *header {
		return nil
	}
	return partial
}

func (s *Source) readBare(seq uint64) []byte {
	header := s.replica.Bodies.LacksBodies(seq)
	if s.store.IsDamaged(store.Wholes, seq) {
		header, _ = s.replica.Header(seq)
	}
	if header == nil {
		return nil
	}
	return s.withReceipts(header.Append(nil), header)
}

func (s *Source) withReceipts(b []byte, header *chain.Header) []byte {
	receipts, err := s.replica.StoredReceipts(header)
	if err != nil {
		return nil
	}
	return append(chain.AppendCount(b, len(receipts)), receipts...)
}

// readRun ends the run where read returns nil. If that is because the store has failed, the node is about to stop.
//
// The receiver keeps only the certificate that ends a run. So a run that begins between two certificates ends at the next.
// Otherwise the gaps between certificates would grow each time that history was passed on, until they were too long to fetch.
func (s *Source) readRun(from uint64, limit int, read func(seq uint64) []byte) *StoredHistory {
	run, certified, inGap := new(StoredHistory), 0, from > 1 && s.certificateOf(from-1) == nil
	for seq, size := from, 0; seq <= s.Last() && len(run.Wholes) < MaxRun && size < limit; seq++ {
		encoded := read(seq)
		if encoded == nil {
			break
		}
		run.Wholes, size = append(run.Wholes, encoded), size+len(encoded)
		if found := s.certificateOf(seq); found != nil {
			if run.Certificate, certified = found, len(run.Wholes); inGap {
				break
			}
		}
	}
	if run.Certificate != nil {
		run.Wholes = run.Wholes[:certified]
	}
	return run
}

// certificateOf returns the certificate of just this partial block, or nil.
func (s *Source) certificateOf(seq uint64) *chain.Certificate {
	if s.base != nil && s.base.Seq == seq {
		return s.base
	}
	if found := s.replica.Certificate(seq); found != nil && found.Seq == seq {
		return found
	}
	return nil
}

// An Assembler joins consecutive runs until one brings a certificate. The zero value is ready for use.
type Assembler struct{ uncertified []chainlog.Fetched }

// Add takes a run that has passed Check and DecodeReceipts. It returns all that the run's certificate covers, or nil if it has none.
func (a *Assembler) Add(h *History) (certified []chainlog.Fetched, err error) {
	if a.uncertified = append(a.uncertified, h.fetched()...); len(h.Wholes) == 0 || len(a.uncertified) > maxUncertified {
		return nil, errors.New("the history comes without a certificate")
	}
	if h.Certificate != nil {
		certified, a.uncertified = a.uncertified, nil
	}
	return certified, nil
}

func (m *History) fetched() []chainlog.Fetched {
	run := make([]chainlog.Fetched, len(m.Wholes))
	for i := range m.Wholes {
		if run[i].Whole = &m.Wholes[i]; m.Receipts != nil {
			run[i].Frame = m.Frames[i]
		}
	}
	return run
}

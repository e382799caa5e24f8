package replica

import (
	"fmt"
	"slices"
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
)

// A node passes on the receipts that it has executed ahead, in runs, and its followers execute them too. Nobody has signed them.
// So they are only a cache: once the header comes, its root says whether they are the beginning of its partial block.
const (
	// MostRuns is how many a partial block can have.
	MostRuns = chain.MaxPartialPayments / runLength
	// A neighbour can invent receipts, and blame a proposer. So a node executes ahead at most twice what partial
	// blocks have lately held, or leastStreamed. After work that was in vain, it does none for streamPause of them.
	leastStreamed, streamPause = 8 * shareLength, 10
)

// A Beginning is the first receipts of what will probably be the next partial block. It must not be shown to any client.
type Beginning struct {
	Parent chain.Hash
	Seq    uint64
	Slot   chain.Slot
	Runs   []receiptblock.Run

	superseded chan struct{}
}

// Superseded is closed once there is a later one.
func (b *Beginning) Superseded() <-chan struct{} { return b.superseded }

// Ahead has what a node has executed ahead, for its followers.
type Ahead struct{ latest atomic.Pointer[Beginning] }

// Latest is never nil. Its partial block may have come long ago, or may never.
func (a *Ahead) Latest() *Beginning { return a.latest.Load() }

func (a *Ahead) offer(b Beginning) {
	b.superseded = make(chan struct{})
	if old := a.latest.Swap(&b); old != nil {
		close(old.superseded)
	}
}

// streamed is what a read node has executed ahead.
type streamed struct {
	*assembly
	// pausedUntil is the seq of the first head on which it will again.
	pausedUntil uint64
}

// ExecuteAhead takes the runs with which a neighbour says that a child of parent begins, and executes those that are new.
// It changes nothing that can be seen. The runs may continue another neighbour's, and whatever is false is only forgotten.
func (r *Writer) ExecuteAhead(parent chain.Hash, slot chain.Slot, runs [][]byte) {
	s, head := &r.streamed, r.Head()
	if parent != head.Header.Hash || head.Header.Seq < s.pausedUntil || head.EndsEpoch() || !head.Header.MayPrecede(slot) {
		return
	}
	count := min(len(runs)*runLength, max(2*r.likelyRoom(), leastStreamed)) / shareLength * shareLength
	r.executing.Lock()
	defer r.executing.Unlock()
	if s.assembly == nil || s.parent != head {
		s.assembly = r.assemble(r.siteOf(head, head.Header.Term.Epoch(), slot), r.likelyRoom())
	}
	if s.slot != slot || count <= len(s.receipts) {
		return
	}
	if f, err := s.read(runs, count); err != nil || s.addDecoded(f) != nil {
		s.abandon()
		return
	}
	s.offer()
}

func (s *streamed) abandon() { s.assembly, s.pausedUntil = nil, s.parent.Header.Seq+streamPause }

// streamedFor returns what has been executed ahead if a frame begins with it, and otherwise begins anew.
func (r *Writer) streamedFor(at site, f Decoded) *assembly {
	s := &r.streamed
	if a := s.assembly; a != nil && a.site == at && a.isBeginningOf(f) {
		s.assembly, a.room = nil, len(f.Receipts)
		return a
	} else if a != nil {
		s.abandon()
	}
	return r.assemble(at, len(f.Receipts))
}

// isBeginningOf compares all that a header commits to: the leaves, and who signed.
func (a *assembly) isBeginningOf(f Decoded) bool {
	if len(a.receipts) > len(f.Receipts) || len(a.roots) > len(f.roots) || !slices.Equal(a.roots, f.roots[:len(a.roots)]) {
		return false
	}
	for i := 0; i < len(a.receipts) && &a.receipts[0] != &f.Receipts[0]; i++ {
		if a.receipts[i].Signer != f.Receipts[i].Signer {
			return false
		}
	}
	return true
}

// InRuns returns a postponed frame, given all the runs of its receipts. It keeps them.
func InRuns(h *chain.Header, runs [][]byte) (Decoded, error) {
	size := 0
	for _, run := range runs {
		size += len(run)
	}
	if len(runs) == 0 || len(runs) != runCount(int(h.Count)) {
		return Decoded{}, fmt.Errorf("%w: partial block %d has %d runs", chain.ErrMalformed, h.Seq, len(runs))
	}
	return Decoded{Frame: &chain.Frame{Header: *h}, unread: runs}, receiptblock.CheckSize(int(h.Count), size)
}

// Runs returns the encoding of a complete frame's receipts, or nil unless they came in runs.
func (d Decoded) Runs() []receiptblock.Run { return d.runs }

// completeRuns reads only the runs that have not been executed ahead, if the header bears those out.
func (r *Writer) completeRuns(parent *Executed, frame Decoded) (Decoded, error) {
	h := &frame.Header
	complete := func(a *assembly) (Decoded, error) {
		f, err := a.read(frame.unread, int(h.Count))
		if err != nil {
			return Decoded{}, err
		}
		f.Header = *h
		return r.checkReceipts(f)
	}
	if a := r.streamed.assembly; a != nil && a.parent == parent && a.slot == h.Slot && len(a.receipts) <= int(h.Count) {
		a.room = int(h.Count)
		if f, err := complete(a); err == nil {
			return f, nil
		}
	}
	return complete(&assembly{site: site{parent: parent, slot: h.Slot}, replica: r.Reader})
}

// read returns the assembly's receipts, followed by the runs' up to a count. They take its spare room, and it has not executed them.
func (a *assembly) read(runs [][]byte, count int) (Decoded, error) {
	done, bs := len(a.roots), a.replica.Blocks
	f := Decoded{
		Frame: &chain.Frame{Receipts: longer(a.receipts, count-len(a.receipts), a.room)}, parties: make([]ledger.Parties, count),
		roots: make([]chain.Hash, shareCount(count)), runs: make([]receiptblock.Run, runCount(count)),
	}
	a.receipts = slices.Clip(f.Receipts[:len(a.receipts)])
	copy(f.roots, a.roots)
	copy(f.runs, a.runs)
	readShare := func(share int) bool {
		for run := share * shareLength / runLength; run < runCount(min((share+1)*shareLength, count)); run++ {
			first, end := runBounds(run, count)
			d := chain.NewDecoder(runs[run])
			if !bs.readReceipts(d, a.parent, f.Receipts[first:end], f.parties[first:end], a.slot) || d.Finish() != nil {
				return false
			}
			f.runs[run] = receiptblock.RunOf(runs[run], f.Receipts[first:end])
		}
		return bs.identify(a.parent, f, share)
	}
	if !bs.allShares(done, count, readShare) {
		return Decoded{}, fmt.Errorf("%w: a run of receipts cannot be read", chain.ErrMalformed)
	}
	return f, nil
}

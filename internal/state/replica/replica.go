// Package replica owns a node's verified copy of the chain: the ledger, the
// frames and certificates, their history on disk, and the feed of events.
// Validators and read nodes run the same replica.
//
// It has two halves. A [Chain] has the headers, and all else that needs no ledger. A [Reader] adds the
// ledger, and the receipts, whose encoding rests on it. Give a caller the Chain if that is enough.
//
// It has no sockets, clocks or goroutines. One goroutine holds the [Writer], whose
// calls change the replica. They Put into the store, and that goroutine Commits, so
// that its own rows go in the same batch. It has already checked signatures and
// certificates. All others hold the [Reader], which never makes the Writer wait for a disk.
package replica

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/ledger"
	"kestrel/internal/state/receiptblock"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// The reasons why a question has no answer here.
var (
	ErrPruned = store.ErrNotHeld
	// ErrUnavailable is about history that is held in a bucket which does not answer.
	ErrUnavailable = store.ErrUnavailable
	ErrNotFound    = errors.New("not found")
	ErrNoBodies    = errors.New("this node does not hold the sub-blocks")
	ErrBusy        = errors.New("too many proofs are waiting")
	// ErrTooManyMembers is about homes whose members do not fit in one answer.
	ErrTooManyMembers = errors.New("too many accounts have these homes")
)

// Options say how much a replica keeps, and when it does its heavy work.
type Options struct {
	// SideBySide, if set, makes the calls for 0 to n-1 at once, and returns when all have.
	SideBySide func(n int, call func(i int))
	// InOrder is optional, as in [ledger.Ledger.Pipeline].
	InOrder ledger.InOrder
	// A checkpoint is due at each block whose number is CheckpointPhase modulo
	// CheckpointEvery (default 60). Nodes with different phases never all do that work at once.
	CheckpointEvery, CheckpointPhase uint64
	// IncrementEvery, if not 0, is after how many payments an [Increment] is due.
	IncrementEvery int
	// Retain is the least number of final blocks kept as history. 0 keeps all.
	Retain uint64
	// RetainBodies is the least number of final blocks whose sub-blocks are kept. 0 keeps them as long as the history.
	RetainBodies uint64
	// AwaitArchives has pruning spare all that SetArchived has not released.
	AwaitArchives bool
	// NoArchives says that it does so although none is named.
	NoArchives bool
	// KeepBodies says that the node means to hold the sub-blocks, as validators and archives do.
	KeepBodies bool
	// WantBodies lists each partial block that is locked before TakeBodies as one whose sub-blocks are yet to be fetched. It is for an archive, whose stream has only receipts.
	WantBodies bool
	// KeepLedgers keeps a checkpoint now and then as long as the history, so that a range of that can be executed again.
	KeepLedgers bool
	// Rebuild lets Open do without a checkpoint. It starts from the latest of those ledgers, or else from the genesis, and commits as it replays.
	Rebuild bool
	// RetainHashes is how many of the latest partial blocks' hashes outlast the history (default: 90 days' worth).
	// It is how long a peer can have been away for this node to prove a snapshot to it.
	RetainHashes uint64
	// LazyRoots computes a state root only when a proof or a checkpoint needs it.
	LazyRoots bool
	// Origin, if set, takes the place of the ledger of block 0. It lets the lab make a chain that begins with many later accounts.
	Origin *ledger.Ledger
	// Protocol, if set, takes the place of chain.LatestProtocol. It lets a test play an upgrade.
	Protocol chain.Protocol
}

const (
	// recentFrames is how many final partial blocks stay in memory, for readers that are a little late.
	recentFrames = 15
	// keptRevoked is how many revoked partial blocks are kept, to list their receipts.
	keptRevoked = 32
	// PartialsPerDay is how many partial blocks a healthy chain makes in a day.
	PartialsPerDay = uint64(24 * time.Hour / chain.PartialInterval)
)

// An Executed is a partial block with the ledger that it leads to. Once adopted, it must not change.
type Executed struct {
	chain.Frame
	// governance is all that a [Chain] asks of the ledger, to see where an epoch ends.
	governance *chain.Governance
	layer      *ledger.Layer
	homes      *slicing.Directory
	// parties saves finding the accounts again, to encode the frame.
	parties []ledger.Parties
	// runs is that encoding, which is whole once the frame is adopted. Frames that were loaded from the disk have none.
	runs []receiptblock.Run
	// cut is all that a [Sliced] chain has of the partial block.
	cut *slicing.Cut
	// ancestors covers the partial blocks before this one.
	ancestors chain.Accumulator
}

// lineage returns the ancestors of a child of this partial block.
func (e *Executed) lineage() chain.Accumulator { return e.ancestors.With(e.Header.Hash) }

// Governance returns the state that acts have left after this partial block.
// It is the parent's very pointer, unless an act has executed here.
func (e *Executed) Governance() *chain.Governance { return e.governance }

// A Reader answers questions about a node's copy of the chain. Any goroutine may use it.
// It only holds the parts together, and reads the ledger. Give a caller the part that it needs.
type Reader struct {
	*Blocks
	Feed      *Feed
	Payments  *Payments
	Bodies    *Bodies
	History   *History
	Snapshots *Snapshots
	Absences  *Absences
	Slices    *Slices
	Ahead     Ahead

	proofs proofQueue
}

func newReader(f *folder) *Reader {
	r := &Reader{Blocks: &Blocks{Chain: newChain(f)}}
	r.Ahead.offer(Beginning{})
	r.Feed = newFeed(r.Chain, r.frame)
	r.Payments = &Payments{folder: f, blocks: r.Blocks, feed: r.Feed, finalRecord: r.RecordsAt(chain.Final)}
	r.Bodies = &Bodies{folder: f, blocks: r.Blocks}
	r.History = &History{folder: f, blocks: r.Blocks, bodies: r.Bodies, forks: &r.forks}
	r.Snapshots = &Snapshots{folder: f, blocks: r.Blocks, forks: &r.forks, epochs: r.Epochs, saveMu: make(chan struct{}, 1)}
	r.Absences, r.Slices = &Absences{replica: r}, &Slices{blocks: r.Blocks}
	return r
}

// A Writer changes a node's copy of the chain. It belongs to one goroutine, which gives all others only the Reader.
type Writer struct {
	*Reader
	chainWriter
	Speculator Speculator

	// executing lets one execution run at a time, and keeps the ledger's base from changing under it. If that held
	// ledgerMu instead, every reader would queue behind the chore until the execution is over.
	executing sync.Mutex

	streamed   streamed
	backlog    backlog
	increments increments
	download   Download
	indexed    uint64 // see progress
	lists      transferLists
	early      []*chain.Whole // see TakeBodies
	encoded    []byte         // scratch space
}

// Execute runs the payments of an epoch and a slot on top of parent, which is Final or descends from it, adopted or
// not. It keeps the receipts and overwrites their outcomes, and changes nothing else.
// Of the header it sets only Ancestors, Count, Receipts and Extension: the caller stores the whole one
// in the result before adopting it.
func (r *Writer) Execute(parent *Executed, epoch chain.Epoch, slot chain.Slot, receipts []chain.Receipt) *Executed {
	r.executing.Lock()
	defer r.executing.Unlock()
	a := r.assemble(r.siteOf(parent, epoch, slot), len(receipts))
	a.addReceipts(receipts)
	return a.finish()
}

// ExecuteSubBlocks is Execute for the payments of sub-blocks. Each comes with what Prepare returned for it, or with the zero value.
// If the Speculator has executed the first of them, it goes on from there, and says how many payments that has saved.
func (r *Writer) ExecuteSubBlocks(parent *Executed, epoch chain.Epoch, slot chain.Slot, subs []*chain.SubBlock, prepared []Prepared) (_ *Executed, ahead int) {
	r.Speculator.Cancel()
	r.executing.Lock()
	defer r.executing.Unlock()
	a := r.Speculator.assemblyFor(r.siteOf(parent, epoch, slot), subs, chain.CountPayments(subs))
	r.Speculator.assembly, ahead = nil, len(a.receipts)
	a.addSubBlocks(subs[len(a.subs):], prepared[len(a.subs):])
	return a.finish(), ahead
}

// Protocol returns the version under which the partial block was executed.
func (e *Executed) Protocol() chain.Protocol { return e.layer.Protocol() }

// Verify is Execute for a frame whose receipts are known to be those of its header, and saves hashing the receipts again. It fails, leaving
// the frame as it was, if CheckLink does, or with ledger.ErrFalseReceipt unless every outcome is true.
func (r *Writer) Verify(parent *Executed, frame *chain.Frame) (*Executed, error) {
	return r.VerifyDecoded(parent, Decoded{Frame: frame})
}

// VerifyDecoded is Verify for what DecodeFrame returned. It also fails if Complete does.
func (r *Writer) VerifyDecoded(parent *Executed, frame Decoded) (*Executed, error) {
	if err := r.CheckLink(parent, &frame.Header); err != nil {
		return nil, err
	}
	frame, err := r.Complete(parent, frame)
	if err != nil {
		return nil, err
	}
	committee := r.Epochs.committeeOf(frame.Header.Term.Epoch())
	if frame.checkedBy == nil || frame.checkedBy != committee {
		if err := frame.Header.CheckCommitments(frame.Receipts, committee.Version()); err != nil {
			return nil, err
		}
	}
	r.executing.Lock()
	defer r.executing.Unlock()
	a := r.streamedFor(site{parent, committee, frame.Header.Slot}, frame)
	if err := a.addLast(frame); err != nil {
		return nil, fmt.Errorf("partial block %d: %w", frame.Header.Seq, err)
	}
	executed := a.close()
	if executed.Header.Extension != frame.Header.Extension {
		return nil, fmt.Errorf("%w: the slices of partial block %d differ from its header", ledger.ErrFalseReceipt, frame.Header.Seq)
	}
	executed.Header = frame.Header
	return executed, nil
}

func (r *Writer) after(ancestors chain.Accumulator) ledger.Executor {
	return r.ledger.After(chain.Past{Ancestors: ancestors, Parent: r.Network().Parent})
}

// Adopt makes a child of Head the head. Readers see it after Show.
func (r *Writer) Adopt(executed *Executed) {
	executed.runs = r.appendRuns(executed.runs, executed.Receipts, executed.parties, executed.Header.Slot)
	r.extend(executed)
	header := &executed.Header
	frameRows(&executed.Frame, executed.runs, r.store.PutShared)
	if header.Part == 1 {
		r.store.Put(store.Blocks, header.Block, be.AppendUint64(nil, header.Seq))
	}
}

func (r *Writer) extend(executed *Executed) {
	if !executed.layer.Follows(r.Head().layer) {
		panic(fmt.Sprintf("replica: partial block %d was not executed on the head", executed.Header.Seq))
	}
	r.link(executed)
}

// Lock locks and shows the chain up to a verified certificate's partial block, and finalizes
// every block that this closes. It ignores one that locks nothing new.
func (r *Writer) Lock(c *chain.Certificate) {
	if c.Seq <= r.draft.locked {
		return
	}
	if executed := r.At(c.Seq); executed == nil || executed.Header.Hash != c.Hash {
		panic(fmt.Sprintf("replica: the certificate for partial block %d is not for this chain", c.Seq))
	}
	r.store.Put(store.Certificates, c.Seq, c.Append(nil))
	for seq := r.draft.locked + 1; seq <= c.Seq && r.options.WantBodies; seq++ {
		r.lockBodies(&r.At(seq).Header)
	}
	r.lock(c)
	r.saveProgress()
}

func (r *Writer) lock(c *chain.Certificate) {
	for seq := r.draft.locked + 1; seq <= c.Seq; seq++ {
		executed := r.At(seq)
		if r.Snapshots.payments += int(executed.Header.Count); executed.Header.Closes {
			r.backlog.unmerged = append(r.backlog.unmerged, executed)
		}
	}
	r.download.discardThrough(c.Seq)
	r.lockThrough(c)
	for len(r.backlog.unmerged) > maxUnmerged {
		r.Work()
	}
}

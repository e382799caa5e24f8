package sim

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/protocol/branch"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

// slicedEvery is how many seeds there are for each that has a sliced node.
const slicedEvery = 4

// SlicedRollback is the moment at which a sliced node's shop hears of a revocation.
const SlicedRollback Moment = "rollback told at a sliced node"

// A slicedNode has a real replica of one slice, which two parents feed at once. It crashes and prunes, and a shop follows its feed.
// It only reads the other nodes and has dice of its own, so a seed tells the same story with it and without.
type slicedNode struct {
	w *world
	dice
	slice   slicing.ID
	disk    store.Memory
	store   *store.Store
	replica *replica.SlicedWriter
	parents [2]slicedFeed
	// shopHas is the latest partial block that the shop has been shown, and is nil until it follows.
	shop    replica.Cursor
	shopHas *partial
}

// A slicedFeed is one parent's connection. It is gone once that node has another replica.
type slicedFeed struct {
	parent  *node
	source  *replica.Writer
	cursor  replica.Cursor
	chooser *branch.Chooser
}

func (n *slicedNode) act() {
	defer func() { n.w.after(n.between(5*ms, 60*ms), n.act) }()
	if n.replica == nil || n.chance(0.003) {
		n.restart()
	}
	for range pick(n.dice, 2, 8, 30) {
		if f := &n.parents[n.IntN(len(n.parents))]; n.connect(f) {
			n.judge(f, n.pull(f))
		}
	}
	n.replica.Prune()
	if n.store.Commit(); n.chance(0.1) {
		n.survives(n.store.Sync())
	}
	if n.replica.HasBegun() {
		n.serveShop()
	}
}

func (n *slicedNode) survives(err error) {
	if err != nil {
		n.w.fail("the sliced node stopped: %v", err)
	}
}

func (n *slicedNode) restart() {
	n.disk.Crash(n.IntN(n.disk.Unsynced() + 1))
	n.store, n.parents = store.New(&n.disk), [2]slicedFeed{}
	var err error
	n.replica, err = replica.OpenSliced(n.w.genesis, n.store, slicing.Set{n.slice}, replica.Options{Retain: uint64(4 * time.Second / chain.SlotDuration)})
	n.survives(err)
}

// connect reports whether the feed has a parent.
func (n *slicedNode) connect(f *slicedFeed) bool {
	if f.source != nil && f.source == f.parent.replica && (f.cursor.Head() < f.source.Tip(chain.Provisional).Seq && !n.chance(0.01) || !n.chance(0.1)) {
		return true
	}
	servers := n.w.servers()
	if ahead := slices.DeleteFunc(slices.Clone(servers), n.hasHeadOf); len(ahead) > 0 { // Those are the likeliest to show what is revoked.
		servers = ahead
	}
	if *f = (slicedFeed{}); len(servers) > 0 {
		parent, chooser := pick(n.dice, servers...), branch.NewChooser(n.replica)
		*f = slicedFeed{parent, parent.replica, chooser.Cursor(), chooser}
	}
	return f.source != nil
}

func (n *slicedNode) hasHeadOf(other *node) bool {
	return other.replica.Tip(chain.Provisional).Seq <= n.replica.Head().Header.Seq
}

func (n *slicedNode) judge(f *slicedFeed, err error) {
	honest := []error{
		branch.ErrDetached, chain.ErrEpoch, chain.ErrEpochEnded, slicing.ErrNoSlices, errDiskFailed,
		replica.ErrOldSnapshot, replica.ErrUnprovenSnapshot, replica.ErrPruned, replica.ErrNotFound,
	}
	if err == nil {
		return
	} else if !slices.ContainsFunc(honest, func(kind error) bool { return errors.Is(err, kind) }) && !n.w.record.forked() && n.w.reached[SecondChain] == 0 {
		n.w.fail("the sliced node takes honest %s for a liar: %v", f.parent.name, err)
	}
	f.source = nil
}

// pull takes one step of a parent's feed.
func (n *slicedNode) pull(f *slicedFeed) error {
	if theirs, ours := f.source.Network(), n.replica.Network(); theirs.Epoch > ours.Epoch {
		if err := n.replica.Epochs.Learn(theirs.ProofsAfter(ours.Epoch)...); err != nil {
			return err
		}
	}
	if end := f.source.Ending().End(); end != nil {
		if err := n.replica.Ending().Take(end.Notice); err != nil {
			return err
		}
	}
	full := slicefeed.NewFull(f.source.Reader, nil)
	step, ok := f.source.Feed.Next(f.cursor)
	if !n.replica.HasBegun() || ok && step.Type == api.EventReset {
		return n.begin(f, full)
	} else if !ok {
		return nil
	}
	if f.cursor = step.Cursor; step.Certificate != nil {
		return f.chooser.Certificate(step.Certificate)
	} else if step.Type != api.EventPartial {
		return nil
	}
	data, err := full.AppendCut(context.Background(), nil, step.Frame, n.replica.Slices)
	if errors.Is(err, replica.ErrPruned) {
		return n.begin(f, full)
	} else if err != nil {
		return err
	}
	frame, err := n.replica.DecodeCut(data)
	if err != nil {
		return err
	}
	n.checkWhole(frame.Frame, step.Frame)
	return f.chooser.Frame(frame)
}

func (n *slicedNode) begin(f *slicedFeed, full *slicefeed.Full) error {
	start, err := full.Start(context.Background(), n.replica.Slices, n.Uint64N(20))
	if err != nil {
		return err
	}
	base := &start.Anchor.Headers[0]
	roster, err := slicing.VerifyRoster(start.Roster, base, n.replica.Slices)
	if err != nil {
		return err
	}
	path, _ := f.source.Ancestry().Prove(n.replica.Locked().Header.Seq, base.Seq)
	if err = n.replica.Begin(&replica.SlicedStart{Anchor: start.Anchor, Ancestors: start.Edge, Roster: roster}, path); err == nil {
		f.cursor = f.chooser.Cursor()
	}
	return err
}

// membersAfter returns the accounts that the model has in the slice.
func (n *slicedNode) membersAfter(p *partial) []chain.Address {
	return slices.DeleteFunc(slices.Clone(n.w.addresses), func(account chain.Address) bool {
		return slicing.ByAddress(account) != n.slice && (!n.slice.IsHome() || slicing.Home(p.ledger.HomeOf(account)) != n.slice)
	})
}

// covers reports whether the node claims just the model's members for a partial block that it shows.
func (n *slicedNode) covers(p *partial) bool {
	members := n.membersAfter(p.parent)
	n.w.reachIf(Crossing, !slices.Equal(members, n.membersAfter(p)))
	return !slices.ContainsFunc(n.w.addresses, func(account chain.Address) bool {
		_, lacking := n.replica.Coverage([]chain.Address{account})(p.Seq)
		return lacking == slices.Contains(members, account)
	})
}

// checkWhole requires every receipt that a full node would show the shop, in its place.
func (n *slicedNode) checkWhole(own, whole *chain.Frame) {
	members := n.membersAfter(n.w.record.find(whole.Header.Hash).parent)
	for place := range whole.Receipts {
		r := &whole.Receipts[place]
		if !r.HasLeg(func(leg chain.Posting) bool {
			return slices.Contains(members, leg.From) || slices.Contains(members, leg.To)
		}) {
			continue
		}
		if i := slices.Index(own.Places, uint32(place)); i < 0 || own.Receipts[i].Leaf() != r.Leaf() {
			n.w.fail("the sliced node lacks receipt %d of #%d", place, whole.Header.Seq)
		}
	}
}

// serveShop holds the node's feed to the promises: no gap, no silent rollback, and no lock that a majority has not made.
func (n *slicedNode) serveShop() {
	w := n.w
	if n.shopHas == nil {
		n.shop, n.shopHas = n.replica.Feed.Start(), w.record.find(n.replica.Final().Header.Hash)
	}
	for step, ok := n.replica.Feed.Next(n.shop); ok; step, ok = n.replica.Feed.Next(n.shop) {
		p := w.record.find(step.Position.Hash)
		var good bool
		switch step.Type {
		case api.EventPartial:
			good, n.shopHas = p.parent == n.shopHas && n.finds(step.Frame) && n.covers(p), p
		case api.EventRevoked:
			good, n.shopHas = p != n.shopHas && n.shopHas.extends(p) && p.Seq >= n.shop.Locked(), p
			w.reached[SlicedRollback]++
		case api.EventReset:
			good, n.shopHas = w.record.isLocked(p) && (step.Conflict || n.replica.Tips().Oldest > n.shop.Locked()-min(n.shop.Locked(), chain.PartialsPerBlock)), p
		default:
			good = w.record.isLocked(p) && n.shopHas.extends(p)
		}
		if n.shop = step.Cursor; !good {
			w.fail("the sliced node told its shop %q at %v, out of turn or without its receipts", step.Type, p)
		}
	}
}

// finds reports whether the node answers for each purchase that a shown frame settles.
func (n *slicedNode) finds(frame *chain.Frame) bool {
	return !slices.ContainsFunc(frame.Receipts, func(r chain.Receipt) bool {
		if !r.Outcome.Settles() {
			return false
		}
		answer, err := n.replica.PaymentSince(replica.Cursor{}, r.ID, 0, true)
		return err != nil || answer.Receipt == nil || answer.Receipt.Seq != frame.Header.Seq || answer.Proof.VerifyPath(n.replica.Network(), &r) != nil
	})
}

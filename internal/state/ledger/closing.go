package ledger

import (
	"maps"
	"slices"

	"kestrel/chain"
	"kestrel/internal/state/prints"
)

// closing keeps what proofs of absence rest on. Only Close changes its trees, so Merge keeps no reader out for their sake.
type closing struct {
	closedSeconds
	// lasting has the lasting requests with a record, once the changes that Merge has noted are made.
	lasting prints.Set
	changes []lastingChange
	// unsaved are the nodes of the tree of seconds that Close has yet to hand out.
	unsaved []prints.Node
}

// closedSeconds is zero until the chain proves absence.
type closedSeconds struct {
	from chain.Expiry
	edge prints.Edge
}

type lastingChange struct {
	print chain.Print
	added bool
}

// summary returns [chain.Closed], given the root of the lasting requests.
func (c *closedSeconds) summary(lasting chain.Hash) chain.Closed {
	if c.from == 0 {
		return chain.Closed{}
	}
	return chain.Closed{From: c.from, Through: c.edge.Through(), Seconds: c.edge.Root(), Lasting: lasting}
}

// requestPrint takes a record of [chain.RequestTable], or its tombstone.
func requestPrint(s stored) chain.Print { return chain.PrintOf(chain.Hash(s.parts())) }

// begin notes whether a layer, whose parent has a slot, is the first that proves absence.
func (c *closing) begin(layer *Layer, parent chain.Slot) {
	if c.from == 0 && layer.Protocol().Rules().ProvesAbsence {
		c.from = layer.committee.FirstProven(parent)
	}
}

// noteRequests is part of a layer's merge. A request's record is written once, and only a sweep removes it.
func (l *Ledger) noteRequests(layer *Layer) {
	c := &l.closing
	for i := range layer.records.list {
		switch s := layer.records.at(i); {
		case s.table() != chain.RequestTable:
		case s.orNone() != nil && s.isBrief():
			l.replay.paid[s.deadline()] = append(l.replay.paid[s.deadline()], requestPrint(s))
		default:
			c.changes = append(c.changes, lastingChange{requestPrint(s), s.orNone() != nil})
		}
	}
}

// inTable yields the base's records of one table.
func (r *recordLog) inTable(table chain.Table) func(yield func(stored) bool) {
	return func(yield func(stored) bool) {
		for _, g := range r.segments {
			for _, s := range g.all {
				if s.table() == table && !yield(s) {
					return
				}
			}
		}
	}
}

// deriveFromRequests restores what a loaded ledger keeps of them outside their records.
func (l *Ledger) deriveFromRequests() {
	var lasting []chain.Print
	type request struct {
		print    chain.Print
		deadline chain.Expiry
		brief    bool
	}
	for r := range fromTable(l, chain.RequestTable, func(s stored) request { return request{requestPrint(s), s.deadline(), s.isBrief()} }) {
		if !r.brief {
			lasting = append(lasting, r.print)
		} else if !l.Forgot(r.deadline) {
			l.replay.paid[r.deadline] = append(l.replay.paid[r.deadline], r.print)
		}
	}
	l.closing.lasting, l.closing.unsaved = *prints.Of(lasting), l.closing.edge.Nodes()
}

// Close hashes the seconds that no block after the base can add to. It returns the nodes of their tree that it has not returned
// before, which later proofs need. Call it between Merge and Forget: it may run beside readers, and Forget otherwise does its work.
func (l *Ledger) Close() (nodes []prints.Node) {
	l.close()
	nodes, l.closing.unsaved = l.closing.unsaved, nil
	return nodes
}

func (l *Ledger) close() {
	c := &l.closing
	for _, change := range c.changes {
		if change.added {
			c.lasting.Add(change.print)
		} else {
			c.lasting.Remove(change.print)
		}
	}
	c.changes = c.changes[:0]
	c.lasting.Root()
	if through := l.base.slot.ClosedThrough(); c.from != 0 && c.edge.Through() != through {
		c.unsaved = l.closeThrough(&c.edge, through, c.unsaved)
	}
}

// closeThrough adds the remembered seconds up to one to an edge.
func (l *Ledger) closeThrough(edge *prints.Edge, through chain.Expiry, nodes []prints.Node) []prints.Node {
	due := slices.DeleteFunc(l.Remembered(), func(b Bucket) bool { return b.Expiry < l.closing.from || b.Expiry > through })
	roots := make([]chain.Hash, len(due))
	l.sideBySide(len(due), func(i int) { roots[i] = prints.OfDistinct(due[i].Prints()).Root() })
	for i, bucket := range due {
		nodes = edge.Close(nodes, bucket.Expiry, roots[i])
	}
	return edge.Close(nodes, through, chain.Hash{})
}

// Closed returns what the base's root commits to of absence. It is zero if the chain does not prove that.
func (l *Ledger) Closed() chain.Closed { return l.closing.summary(l.closing.lasting.Root()) }

// ProveLasting is [prints.Set.Prove] for the base's lasting requests. It must not run beside Close or Forget.
func (l *Ledger) ProveLasting(p chain.Print) (page chain.Bytes, path []chain.Hash, absent bool) {
	return l.closing.lasting.Prove(p)
}

// Unclosed returns, by expiry, the fingerprints that the ledger has after a layer and has not forgotten. Some may be repeated.
func (l *Ledger) Unclosed(at *Layer) map[chain.Expiry][]chain.Print {
	open := map[chain.Expiry][]chain.Print{}
	for _, bucket := range l.Remembered() {
		open[bucket.Expiry] = bucket.Prints()
	}
	for layer := at; layer != l.base; layer = layer.below() {
		for _, s := range layer.settled.list {
			open[s.ID.Expiry()] = append(open[s.ID.Expiry()], chain.PrintOf(s.ID))
		}
		for i := range layer.records.list {
			if s := layer.records.at(i).orNone(); s != nil && s.table() == chain.RequestTable && s.isBrief() {
				open[s.deadline()] = append(open[s.deadline()], requestPrint(s))
			}
		}
	}
	delete(open, chain.Never)
	return open
}

// LastingBeyond returns the lasting requests whose records, after a layer, outlast a base by [chain.EndMargin]. It reads every record.
func (l *Ledger) LastingBeyond(at *Layer, base chain.Slot) []chain.Print {
	l.merging.RLock()
	defer l.merging.RUnlock()
	found := map[chain.Hash]chain.Print{}
	note := func(s stored) {
		if s != nil && s.table() == chain.RequestTable && !s.isBrief() && s.deadline() > base.Second()+chain.EndMargin {
			found[chain.Hash(s.parts())] = requestPrint(s)
		}
	}
	for s := range l.records.inTable(chain.RequestTable) {
		note(s)
	}
	for layer := at; layer != l.base; layer = layer.below() {
		for i := range layer.records.list {
			note(layer.records.at(i).orNone())
		}
	}
	return slices.Collect(maps.Values(found))
}

// closeForGood returns [chain.ParentChain.Closed] for a chain that ends with the base, and begins afresh.
func (l *Ledger) closeForGood() chain.Closed {
	ended := l.closing.closedSeconds
	if ended.from != 0 {
		l.closeThrough(&ended.edge, chain.Never-1, nil)
	}
	l.closing.closedSeconds = closedSeconds{}
	return ended.summary(prints.Of(l.LastingBeyond(l.base, l.base.slot)).Root())
}

// A closedImage is what a manifest has of absence, if the chain proves that. The rest follows from the records.
type closedImage struct {
	closedSeconds
	lasting chain.Hash
}

// append begins with a size that no segment has.
func (c *closedImage) append(b []byte) []byte {
	if c.from == 0 {
		return b
	}
	return append(c.edge.Append(be.AppendUint32(be.AppendUint32(b, 0), uint32(c.from))), c.lasting[:]...)
}

func (c *closedImage) read(d *chain.Decoder) {
	if ahead := *d; !ahead.More() || ahead.Uint32() != 0 {
		return
	}
	d.Uint32()
	c.from = chain.Expiry(d.Uint32())
	d.Require(c.from != 0, "no first second")
	c.edge.Read(d)
	d.Fill(c.lasting[:])
}

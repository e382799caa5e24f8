package consensus

import (
	"cmp"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/protocol/spread"
	"kestrel/internal/state/replica"
)

// A header commits to the outcomes, so a proposer must execute a partial block before it can send it, and the others would
// only then begin. When that takes long, it first sends a preview, which names the sub-blocks. All then execute side by side.
//
// A preview promises nothing, and nothing of it is shown or stored. If the signed partial block differs, only the work is lost.

// defaultPreviewFrom is how long an execution must take for a preview to be worth its messages.
const defaultPreviewFrom = 15 * time.Millisecond

// A preview is what a proposer is about to execute.
type preview struct {
	unchecked
	parent chain.Hash
	slot   chain.Slot
	refs   []chain.Ref // without their ids
}

func (m *preview) encode() []byte {
	return spread.AppendNames(appendVarints(append([]byte{kindPreview}, m.parent[:]...), uint64(m.slot)), m.refs)
}

func (m *preview) Read(d *chain.Decoder) {
	d.Fill(m.parent[:])
	m.slot, m.refs = chain.Slot(d.Uvarint()), spread.ReadNames(d)
}

// previews holds our own latest preview, those of the others, and the result of executing one.
type previews struct {
	// sent is what we have chosen for the partial block that is numbered as sentFor, in the term sentIn.
	sentFor chain.Header
	sentIn  chain.Term
	sent    []*chain.SubBlock

	heard [chain.MaxValidators]*preview
	// tried is the parent of the last preview that was executed. Each gets one try, so a liar can at most double our work.
	tried  chain.Hash
	result execution
}

// An execution is a result, with all that decides it.
type execution struct {
	parent   *replica.Executed
	epoch    chain.Epoch
	slot     chain.Slot
	subs     []*chain.SubBlock
	executed *replica.Executed
}

// take returns the result of executing a preview, if it had these very inputs. In any case the result is forgotten.
func (d *previews) take(parent *replica.Executed, header *chain.Header, subs []*chain.SubBlock) *replica.Executed {
	e := d.result
	if d.result = (execution{}); e.parent != parent || e.epoch != header.Term.Epoch() || e.slot != header.Slot || !slices.Equal(e.subs, subs) {
		return nil
	}
	return e.executed
}

// chooseSubBlocks returns the sub-blocks for our next partial block. If it has sent them as a preview instead,
// it reports false, and returns them from the next call. The step that ends in between lets the preview leave.
func (c *Core) chooseSubBlocks(header chain.Header) (subs []*chain.SubBlock, ok bool) {
	if c.previews.sentFor == header && c.previews.sentIn == c.log.Term() {
		return c.previews.sent, true
	}
	selection := c.selection(&header)
	selection.Good = c.checks.Require
	subs = c.pool.Select(c.head().Marks, selection, c.now.Steady)
	return subs, !c.sendPreview(header, subs)
}

// sendPreview reports whether a preview was worth sending.
func (c *Core) sendPreview(header chain.Header, subs []*chain.SubBlock) bool {
	d, message := &c.previews, &preview{parent: header.Parent, slot: header.Slot}
	if c.executionTime(subs) < cmp.Or(c.PreviewFrom, defaultPreviewFrom) || d.sentFor.Parent == header.Parent {
		return false
	}
	for _, sub := range subs {
		message.refs = append(message.refs, sub.Ref())
	}
	encoded := message.encode()
	for v := range c.roster.living() {
		c.Host.Send(v, Urgent, encoded)
	}
	d.sentFor, d.sentIn, d.sent = header, c.log.Term(), subs
	return true
}

func (c *Core) executionTime(subs []*chain.SubBlock) time.Duration {
	if c.loads.loopSpeed == 0 {
		return 0
	}
	payments := 0
	for _, sub := range subs {
		payments += len(sub.Payments)
	}
	return time.Duration(float64(payments) / c.loads.loopSpeed * float64(time.Second))
}

// executePreview executes the proposer's preview, once we have its parent and its sub-blocks.
func (c *Core) executePreview() {
	proposer, known := c.proposer()
	if !known {
		return
	}
	d, head, m := &c.previews, c.head(), c.previews.heard[proposer]
	if m == nil || m.parent != head.Hash || d.tried == head.Hash || head.Marks == nil || c.epochIsOver() || c.nextParked() != nil {
		return
	}
	if m.slot < head.Slot || m.slot > chain.SlotAt(c.chainTime())+maxSlotLead {
		return
	}
	subs := make([]*chain.SubBlock, len(m.refs))
	for i, ref := range m.refs {
		if subs[i] = c.pool.Get(ref); subs[i] == nil {
			return
		}
	}
	parent, header := c.tip(head.Seq), chain.Header{Term: c.log.Term(), Slot: m.slot}
	d.heard[proposer], d.tried = nil, head.Hash
	if b, err := c.build(parent, header, subs); err == nil {
		d.result = execution{parent.executed, header.Term.Epoch(), header.Slot, subs, b.executed}
	}
}

package check

import (
	"sort"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// model is the final chain, executed afresh from its signed sub-blocks.
type model struct {
	network    wire.Network
	headers    []wire.Header    // by seq, from the origin
	receipts   [][]wire.Receipt // by seq
	settled    map[wire.Bytes]wire.Receipt
	balances   map[wire.Bytes][]balance
	marks      []wire.Mark
	slots      map[wire.Acceptance]uint64       // where each sub-block landed
	inclusions map[wire.Bytes][]wire.Acceptance // the sub-blocks that hold each payment
}

type balance struct{ since, amount uint64 }

func (m *model) balanceAt(account wire.Bytes, seq uint64) uint64 {
	history := m.balances[account]
	if i := sort.Search(len(history), func(i int) bool { return history[i].since > seq }); i > 0 {
		return history[i-1].amount
	}
	return 0
}

// has says whether the position is on the final chain.
func (m *model) has(p wire.Position) bool {
	return p.Seq < uint64(len(m.headers)) && m.headers[p.Seq].Hash == p.Hash
}

// replay builds the model, and reports whether there is one to judge by.
func (c *checker) replay() bool {
	c.model = model{
		settled: map[wire.Bytes]wire.Receipt{}, balances: map[wire.Bytes][]balance{},
		slots: map[wire.Acceptance]uint64{}, inclusions: map[wire.Bytes][]wire.Acceptance{},
	}
	opening := record.Opening()
	for account, amount := range opening {
		c.balances[account] = []balance{{0, amount}}
	}
	for line, e := range c.entries {
		switch {
		case e.Result == nil:
		case e.Kind == "network" && c.headers == nil:
			c.network = e.Result.Network
			c.headers = []wire.Header{{Hash: c.network.ChainID, Part: 5, Closes: true, Term: 1, Index: 1}}
			c.receipts, c.marks = [][]wire.Receipt{nil}, make([]wire.Mark, len(c.network.Genesis.Validators))
			if c.network.Genesis.AccountsHash != wire.AccountsHash(opening) {
				c.wrong("0 the genesis has the audit's accounts", line, "it has others")
			}
		case e.Kind == "block" && e.Params.SubBlocks && e.Result.Level == "final" && c.headers != nil:
			for _, partial := range e.Result.Partials {
				c.extend(line, partial)
			}
		}
	}
	var total uint64
	for account := range c.balances {
		total += c.balanceAt(account, uint64(len(c.headers)))
	}
	if len(c.settled) == 0 {
		c.Wrong["0 the record holds a chain with payments"] = []string{"it does not"}
		return false
	}
	if total != c.network.Genesis.Supply {
		c.wrong("4 the total never changes", 0, "it is %d", total)
	}
	return true
}

func follows(h, parent wire.Header) bool {
	placed := h.Block == parent.Block && h.Slot == parent.Slot && h.Part == parent.Part+1
	if parent.Closes {
		placed = h.Block == parent.Block+1 && h.Slot > parent.Slot && h.Part == 1
	}
	return placed && h.Parent == parent.Hash && h.Seq == parent.Seq+1 && (h.Part < 5 || h.Closes) &&
		h.Term >= parent.Term && h.Index > parent.Index
}

func (c *checker) extend(line int, partial wire.Partial) {
	h := partial.Header
	if !c.network.Signed(h) || !follows(h, c.headers[len(c.headers)-1]) {
		c.wrong("1 final blocks form one signed chain", line, "seq %d", h.Seq)
	}
	var subBlocks []wire.SubBlock
	var receipts []wire.Receipt
	for _, encoded := range partial.SubBlocks {
		s, err := c.network.SubBlock(encoded)
		if err != nil {
			c.wrong("2 sub-blocks are as signed", line, "seq %d: %v", h.Seq, err)
			continue
		}
		if !s.Mark.Above(c.marks[s.Lane]) || h.Slot > s.LastSlot {
			c.wrong("2 sub-blocks come once, in order and in time", line, "%+v in slot %d", s.Acceptance, h.Slot)
		}
		subBlocks, c.marks[s.Lane], c.slots[s.Acceptance] = append(subBlocks, s), s.Mark, h.Slot
		for _, p := range s.Payments {
			r := wire.Receipt{Purchase: p.Purchase, ID: p.IDOn(c.network.ChainID), Lane: s.Lane, Seq: h.Seq, Index: len(receipts)}
			if !p.Authentic(c.network.ChainID) {
				c.wrong("4 payers signed what executes", line, "%s", r.ID)
			}
			c.inclusions[p.Encoded] = append(c.inclusions[p.Encoded], s.Acceptance)
			receipts = append(receipts, c.execute(r, h.Slot))
			c.Counts["executed: "+receipts[r.Index].Outcome]++
		}
	}
	if wire.Contents(subBlocks, c.marks) != h.Contents {
		c.wrong("2 headers commit to their sub-blocks", line, "seq %d", h.Seq)
	}
	if wire.ReceiptsRoot(receipts) != h.Receipts || uint64(len(receipts)) != h.Count {
		c.wrong("3 outcomes are the model's", line, "seq %d", h.Seq)
	}
	c.headers, c.receipts = append(c.headers, h), append(c.receipts, receipts)
	c.Counts["final partial blocks"]++
}

func (m *model) execute(r wire.Receipt, slot uint64) wire.Receipt {
	_, used := m.settled[r.ID]
	switch funds := m.balanceAt(r.Payer, r.Seq); {
	case r.Amount == 0 || slot >= 2*r.Expiry || 2*r.Expiry-1-slot > 120:
		r.Outcome = "void"
	case used:
		r.Outcome = "duplicate"
	case funds < r.Amount:
		r.Outcome = "declined"
		m.settled[r.ID] = r
	default:
		r.Outcome = "paid"
		m.settled[r.ID] = r
		m.balances[r.Payer] = append(m.balances[r.Payer], balance{r.Seq, funds - r.Amount})
		m.balances[r.Payee] = append(m.balances[r.Payee], balance{r.Seq, m.balanceAt(r.Payee, r.Seq) + r.Amount})
	}
	return r
}

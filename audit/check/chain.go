package check

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"kestrel/audit/wire"
)

// model is the final chain, executed afresh from its signed sub-blocks.
type model struct {
	network    wire.Network
	headers    []wire.Header         // by seq, from the origin
	receipts   [][]wire.Receipt      // by seq
	later      map[wire.Bytes]uint64 // for each account that is not of the genesis, how many such were opened before it
	settled    map[wire.Bytes]wire.Receipt
	balances   map[wire.Bytes][]balance
	accounts   []wire.Bytes // in the order of their opening
	used       wire.Replay
	roots      map[uint64]wire.Bytes // by block; with many accounts, only some
	marks      []wire.Mark
	blanked    []wire.Mark                      // the marks before the latest blank partial block
	resumesAt  uint64                           // the least slot of a block that begins with or after it
	slots      map[wire.Acceptance]uint64       // where each sub-block landed
	inclusions map[wire.Bytes][]wire.Acceptance // the sub-blocks that hold each payment
	voids      map[wire.Bytes]int               // how many inclusions of an act, or of a payment from an account with a keyring, had no effect
	decisions  []decision
	baseSlots  []uint64                  // the last slot of each epoch that has ended
	cases      map[wire.Bytes][]wire.Act // the latest freeze of each of an account's open cases
	keyrings   map[wire.Bytes][]keyring
	halted     []balance // the seconds without a block, after each halt
	caseActs   map[wire.Bytes]uint64
	holds      map[wire.Bytes]*openHold
	once       paidOnce
	held       map[wire.Bytes][]balance
	records    wire.RecordLog
	standings  map[wire.Bytes]standing
}

type balance struct{ since, amount uint64 }

func (m *model) balanceAt(account wire.Bytes, seq uint64) uint64 {
	return amountAt(m.balances[account], seq)
}

func amountAt(history []balance, seq uint64) uint64 {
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
func (c *checker) replay(opening map[wire.Bytes]uint64) bool {
	c.model = model{
		settled: map[wire.Bytes]wire.Receipt{}, later: map[wire.Bytes]uint64{}, balances: map[wire.Bytes][]balance{},
		slots: map[wire.Acceptance]uint64{}, inclusions: map[wire.Bytes][]wire.Acceptance{},
		accounts: slices.Sorted(maps.Keys(opening)), used: wire.Replay{}, roots: map[uint64]wire.Bytes{},
		cases: map[wire.Bytes][]wire.Act{}, caseActs: map[wire.Bytes]uint64{}, keyrings: map[wire.Bytes][]keyring{},
		voids: map[wire.Bytes]int{}, holds: map[wire.Bytes]*openHold{}, held: map[wire.Bytes][]balance{}, standings: map[wire.Bytes]standing{},
	}
	var blocks []int
	for account, amount := range opening {
		c.balances[account] = []balance{{0, amount}}
	}
	for line, e := range c.entries {
		switch {
		case e.Result == nil:
		case e.Kind == "network" && c.headers == nil:
			c.network = e.Result.Network
			c.headers = []wire.Header{{Hash: c.network.ChainID, Part: 5, Closes: true, Term: 1, Index: 1}}
			genesis := c.network.Genesis
			c.decisions = []decision{{0, wire.Governance{Operators: genesis.Operators, Supply: genesis.Supply, Reserve: genesis.Reserve, FreePerDay: genesis.FreePerDay}}}
			c.decisions[0].Versions = []wire.Version{{Subject: "standings", Last: wire.Bytes(make([]byte, 32))}}
			c.receipts, c.marks = [][]wire.Receipt{nil}, make([]wire.Mark, len(c.network.Genesis.Validators))
			if cmp.Or(c.network.Genesis.FileHash, c.network.Genesis.AccountsHash) != wire.AccountsHash(opening) {
				c.wrong("0 the genesis has the audit's accounts", line, "it has others")
			}
		case e.Kind == "block" && e.Params.SubBlocks && e.Result.Level == "final" && c.headers != nil:
			blocks = append(blocks, line)
		}
	}
	slices.SortFunc(blocks, func(a, b int) int { return cmp.Compare(c.entries[a].Params.Number, c.entries[b].Params.Number) })
	stride := 1 + len(opening)/100_000
	for i, line := range blocks {
		for _, partial := range c.entries[line].Result.Partials {
			c.extend(line, partial)
		}
		// A root is signed a block or two later, so the last that can be compared is a little before the end.
		if h := c.headers[len(c.headers)-1]; (len(blocks)-4-i)%stride == 0 {
			replay := c.records.Digest(c.used.Digest(h.Slot))
			hasStanding := func(account wire.Bytes) bool {
				return c.standings[account] != standing{} || amountAt(c.held[account], h.Seq) > 0
			}
			c.roots[h.Block] = wire.StateRoot(h, c.accounts, func(account wire.Bytes) uint64 { return c.balanceAt(account, h.Seq) }, hasStanding, replay, c.governance())
		}
	}
	var total uint64
	for account := range c.balances {
		total += c.balanceAt(account, uint64(len(c.headers)))
	}
	for _, hold := range c.holds {
		total += hold.held
	}
	if len(c.settled) == 0 {
		c.Wrong["0 the record holds a chain with payments"] = []string{"it does not"}
		return false
	}
	if total != c.governance().Supply {
		c.wrong("4 the total changes only by issue and redemption", 0, "it is %d", total)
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
	c.epochs(line, h)
	if !c.network.Signed(h) || !follows(h, c.headers[len(c.headers)-1]) {
		c.wrong("1 final blocks form one signed chain", line, "seq %d", h.Seq)
	}
	if root, ok := c.roots[h.StateBlock]; ok && h.StateBlock != c.headers[len(c.headers)-1].StateBlock {
		c.Counts["state roots compared"]++
		if root != h.StateRoot {
			c.wrong("4 state roots are the model's", line, "block %d", h.StateBlock)
		}
	}
	c.countHalt(c.headers[len(c.headers)-1].Slot/2, h)
	var subBlocks []wire.SubBlock
	var receipts []wire.Receipt
	for _, encoded := range partial.SubBlocks {
		s, err := c.network.SubBlock(encoded)
		if err != nil {
			c.wrong("2 sub-blocks are as signed", line, "seq %d: %v", h.Seq, err)
			continue
		}
		if !s.Mark.Above(c.marks[s.Lane]) || h.Slot > s.LastSlot || c.outlivesItsKey(s) {
			c.wrong("2 sub-blocks come once, in order and in time", line, "%+v in slot %d", s.Acceptance, h.Slot)
		}
		subBlocks, c.marks[s.Lane], c.slots[s.Acceptance] = append(subBlocks, s), s.Mark, h.Slot
		for _, p := range s.Payments {
			r := wire.Receipt{Purchase: p.Purchase, Signer: p.Signer, ID: p.IDOn(c.network.ChainID), Lane: s.Lane, Seq: h.Seq, Index: len(receipts), Time: h.Slot * slotMS}
			c.inclusions[p.Encoded] = append(c.inclusions[p.Encoded], s.Acceptance)
			if p.Decision != nil {
				receipts = append(receipts, c.executeAct(r, *p.Decision, h))
				c.Counts[strings.TrimSpace("executed: "+p.Act.Kind+" "+receipts[r.Index].Outcome+" "+receipts[r.Index].Reason)]++
				if receipts[r.Index].Outcome == "void" {
					c.voids[p.Encoded]++
				}
				continue
			}
			receipts = append(receipts, c.execute(r, h.Slot))
			c.countKeys(p, receipts[r.Index])
			c.Counts[strings.TrimSpace("executed: "+receipts[r.Index].Outcome+" "+receipts[r.Index].Reason)]++
		}
	}
	if !c.authentic(subBlocks) {
		c.wrong("4 payers signed what executes", line, "seq %d", h.Seq)
	}
	c.blanks(line, h)
	if wire.Contents(subBlocks, c.statedMarks()) != h.Contents {
		c.wrong("2 headers commit to their sub-blocks", line, "seq %d", h.Seq)
	}
	if wire.ReceiptsRoot(receipts) != h.Receipts || uint64(len(receipts)) != h.Count {
		c.wrong("3 outcomes are the model's", line, "seq %d", h.Seq)
	}
	c.headers, c.receipts = append(c.headers, h), append(c.receipts, receipts)
	c.sweep(uint64(len(c.receipts)-1), h.Slot, len(receipts))
	c.Counts["final partial blocks"]++
}

// blanks checks that marks are zeroed only after a halt. Validators vote for that more than eight slots after the
// parent's, and a block may be dated back by up to three. A blank partial block that closes its parent's block has that slot.
func (c *checker) blanks(line int, h wire.Header) {
	const halt, datedBack = 8, 3
	if zero := make([]wire.Mark, len(c.marks)); wire.Contents(nil, zero) == h.Contents && !slices.Equal(c.statedMarks(), zero) {
		c.blanked, c.resumesAt = slices.Clone(c.marks), c.headers[len(c.headers)-1].Slot+halt+1-datedBack
	}
	if h.Slot < c.resumesAt && (h.Part == 1 || !h.Closes) {
		c.wrong("2 marks are zeroed only after a halt", line, "seq %d", h.Seq)
	}
}

// statedMarks is what a header must commit to: zero for a lane that has had no sub-block since a blank partial block.
func (m *model) statedMarks() []wire.Mark {
	stated := slices.Clone(m.marks)
	for lane, mark := range m.blanked {
		if stated[lane] == mark {
			stated[lane] = wire.Mark{}
		}
	}
	return stated
}

// authentic verifies every payer's signature, on all processors.
func (m *model) authentic(subBlocks []wire.SubBlock) bool {
	var group sync.WaitGroup
	var forged atomic.Bool
	for _, s := range subBlocks {
		group.Go(func() {
			if slices.ContainsFunc(s.Payments, func(p wire.Payment) bool { return !p.Authentic(m.network.ChainID) }) {
				forged.Store(true)
			}
		})
	}
	group.Wait()
	return !forged.Load()
}

// free is how many accounts that are not of the genesis need no reserve in a partial block.
func (m *model) free(seq uint64) uint64 { return m.governance().FreePerDay * (864_000 + seq) / 864_000 }

// cannotPay gives the reason why an account cannot part with an amount, if there is one.
func (m *model) cannotPay(account wire.Bytes, amount, seq uint64) string {
	earlier, later := m.later[account]
	switch funds := m.balanceAt(account, seq); {
	case len(m.cases[account]) > 0:
		return "payer_frozen"
	case amount%m.unit() != 0 && amount%m.unit() != funds%m.unit():
		return "odd_amount"
	case funds < amount:
		return "insufficient_funds"
	case later && earlier >= m.free(seq) && funds-amount < m.governance().Reserve:
		return "payer_reserve"
	}
	return ""
}

// cannotReceive gives the reason why an account cannot be opened with an amount, if there is one.
func (m *model) cannotReceive(account wire.Bytes, amount, seq uint64) string {
	if m.barred(account) {
		return "payee_frozen"
	}
	if m.balances[account] == nil && uint64(len(m.later)) >= m.free(seq) && amount < m.governance().Reserve {
		return "payee_reserve"
	}
	return ""
}

func (m *model) credit(account wire.Bytes, amount, seq uint64) {
	if m.balances[account] == nil {
		m.later[account] = uint64(len(m.later))
		m.accounts = append(m.accounts, account)
	}
	m.balances[account] = append(m.balances[account], balance{seq, m.balanceAt(account, seq) + amount})
}

func allows(expiry, slot uint64) bool { return slot < 2*expiry && 2*expiry-1-slot <= 120 }

func (m *model) execute(r wire.Receipt, slot uint64) wire.Receipt {
	_, used := m.settled[r.ID]
	switch legs, allowed := r.Legs(); {
	case !allowed || !allows(r.Expiry, slot):
		r.Outcome = "void"
	case used:
		r.Outcome = "duplicate"
	default:
		if r.Outcome, r.Reason = m.decideSigned(r, legs, slot); r.Outcome != "void" {
			m.settled[r.ID] = r
			m.used.Add(r)
		}
	}
	return r
}

// move moves the legs in turn. If one cannot move, it takes the earlier ones back, and gives the reason.
func (m *model) move(legs []wire.Leg, seq uint64) (reason string) {
	if len(legs) == 0 {
		return ""
	}
	leg := legs[0]
	if reason = cmp.Or(m.frozen(leg.From, leg.To), m.cannotPay(leg.From, leg.Amount, seq), m.cannotReceive(leg.To, leg.Amount, seq)); reason != "" {
		return reason
	}
	from, to := m.balances[leg.From], m.balances[leg.To]
	m.balances[leg.From] = append(m.balances[leg.From], balance{seq, m.balanceAt(leg.From, seq) - leg.Amount})
	m.credit(leg.To, leg.Amount, seq)
	if reason = m.move(legs[1:], seq); reason != "" {
		if m.balances[leg.From], m.balances[leg.To] = from, to; to == nil {
			m.accounts = m.accounts[:len(m.accounts)-1]
			delete(m.balances, leg.To)
			delete(m.later, leg.To)
		}
	}
	return reason
}

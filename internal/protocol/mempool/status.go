package mempool

import (
	"encoding/binary"

	"kestrel/chain"
	"kestrel/internal/protocol/wire"
)

// A LaneEnd describes the latest sub-blocks of a lane, so that the others can tell what they lack and how soon they need it.
type LaneEnd struct {
	// Mark and lastSlot are those of the latest. The lastSlot of the count sub-blocks up to it is the same.
	Mark     chain.Mark
	lastSlot chain.Slot
	count    uint64
}

func (e *LaneEnd) add(sub *chain.SubBlock) {
	if sub.LastSlot != e.lastSlot {
		e.count = 0
	}
	*e = LaneEnd{sub.Mark, sub.LastSlot, e.count + 1}
}

// dueBy returns the mark up to which a block of this slot is the lane's last chance.
func (e LaneEnd) dueBy(slot chain.Slot) chain.Mark {
	switch e.lastSlot {
	case slot:
		return e.Mark
	case slot + 1:
		return chain.Mark{Epoch: e.Mark.Epoch, Number: e.Mark.Number - min(e.count, e.Mark.Number)}
	}
	return chain.Mark{}
}

// Append appends the end.
func (e *LaneEnd) Append(b []byte) []byte {
	return wire.AppendVarints(wire.AppendMark(b, e.Mark), uint64(e.lastSlot), e.count)
}

// Read reads what Append wrote.
func (e *LaneEnd) Read(d *chain.Decoder) {
	*e = LaneEnd{wire.ReadMark(d), chain.Slot(d.Uvarint()), d.Uvarint()}
}

// LaneEnd returns the end of our lane, unless it is too late for anyone to fetch that.
func (m *Mempool) LaneEnd() LaneEnd {
	if m.sent.lastSlot+RescueSlots < m.Slot() {
		return LaneEnd{}
	}
	return m.sent
}

// Holdings say which of each lane's sub-blocks a validator has.
type Holdings []holding

type holding struct {
	// number is the low bits of the mark up to which it has them all, and beyond is as in lane.Pool.Beyond.
	number uint16
	beyond uint64
}

// Received returns how far each lane has arrived here, and our holdings. What is too old to be included counts as having arrived.
func (m *Mempool) Received() ([]chain.Mark, Holdings) {
	marks, holdings, slot := make([]chain.Mark, m.Network.Size()), make(Holdings, m.Network.Size()), m.Slot()
	for v, included := range m.log.Head().Marks {
		marks[v] = m.pool.Received(chain.Validator(v), m.pool.Lapsed(chain.Validator(v), included, slot))
	}
	for v, mark := range marks {
		holdings[v] = holding{uint16(mark.Number), m.pool.Beyond(chain.Validator(v), mark)}
	}
	return marks, holdings
}

// NeedsHoldings reports whether to tell a peer our holdings. A proposer is always told. On congested
// links everyone is, so that a lost sub-block can be fetched from the nearest validator that has it.
func (m *Mempool) NeedsHoldings(v chain.Validator) bool { return m.proposes(v) || m.health.Congested() }

// has reports whether they include a sub-block.
func (h Holdings) has(ref chain.Ref) bool {
	ahead, told := h.ahead(ref.Lane, ref.Mark)
	return told && (ahead >= 0 || h[ref.Lane].beyond>>(-ahead-1)&1 == 1)
}

// ahead returns by how many sub-blocks the sender's copy of a lane reaches beyond a mark, if it has told us.
func (h Holdings) ahead(lane chain.Validator, mark chain.Mark) (subBlocks int, told bool) {
	if int(lane) >= len(h) {
		return 0, false
	}
	return int(int16(h[lane].number - uint16(mark.Number))), true
}

// Append appends the holdings.
func (h Holdings) Append(b []byte) []byte {
	b = append(b, byte(len(h)))
	for _, lane := range h {
		b = binary.AppendUvarint(binary.BigEndian.AppendUint16(b, lane.number), lane.beyond)
	}
	return b
}

// Read reads what Append wrote.
func (h *Holdings) Read(d *chain.Decoder) {
	for range d.Uint8() {
		*h = append(*h, holding{uint16(d.Uint8())<<8 | uint16(d.Uint8()), d.Uvarint()})
	}
}

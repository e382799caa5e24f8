package wire

const tagRecords = 32

// A RecordPath leads from a record to the digest that a state root calls replay.
type RecordPath struct {
	Page        Bytes   `json:"page"`
	Row         uint64  `json:"row"`
	PagePath    []Bytes `json:"page_path"`
	Size        uint64  `json:"size"`
	Count       uint64  `json:"count"`
	Live        Bytes   `json:"live"`
	Segment     uint64  `json:"segment"`
	Segments    uint64  `json:"segments"`
	SegmentPath []Bytes `json:"segment_path"`
	Memory      Bytes   `json:"memory"`
}

// Held returns the held money that a balance's proof shows for an account, and whether that part of the proof holds.
func (p Proof) Held(account Bytes) (held uint64, ok bool) {
	if p.Standing == nil {
		for _, row := range p.Page {
			if row.Address == account && row.HasStanding {
				return 0, false
			}
		}
		return 0, true
	}
	key, value := p.Standing.record()
	return (&decoder{rest: value}).number(8), key == u8(0)+account && p.Standing.replay() == p.State.Replay
}

// record returns nothing for one that is dead.
func (p RecordPath) record() (key, value Bytes) {
	if p.Row/8 >= uint64(len(p.Live)) || p.Live[p.Row/8]>>(p.Row%8)&1 == 0 {
		return "", ""
	}
	d := decoder{rest: p.Page}
	for range p.Row%16 + 1 {
		d.take(4)
		key = d.take(int(d.number(1)) + 1)
		d.take(20)
		value = d.take(int(d.number(2)))
	}
	return key, value
}

func (p RecordPath) replay() Bytes {
	pages := climb(hash(tagRecords, u8(0)+p.Page), p.Row/16, (p.Count+15)/16, p.PagePath)
	segment := segmentLeaf(p.Size, p.Count, pages, p.Live)
	return withRecords(p.Memory, p.Segments, climb(segment, p.Segment, p.Segments, p.SegmentPath))
}

package chain

// HaltsTable has at most one record, which counts the seconds without a block: see [Rules.HaltsPauseDelays].
const HaltsTable Table = 11

// HaltsKey returns the key of that record.
func HaltsKey() RecordKey { return HaltsTable.Key() }

// HaltedSeconds reads the record of [HaltsTable]. It returns 0 for the zero record.
func HaltedSeconds(r Record) uint32 { return NewDecoder(r.Value).Uint32() }

// CountHalt begins a partial block, given the slot of the one before it on its own chain, or zero.
func CountHalt(l Ledger, previous Slot) {
	at := l.Place()
	if !at.Committee.Version().Rules().HaltsPauseDelays {
		return
	}
	if last := max(previous, at.Committee.inherited).Second(); last != 0 && at.Slot.Second() > last+1 {
		before, _ := l.Record(HaltsKey())
		l.Put(Record{Key: HaltsKey(), Value: be.AppendUint32(nil, HaltedSeconds(before)+uint32(at.Slot.Second()-last-1))})
	}
}

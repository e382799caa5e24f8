package chain

import "testing"

func (s *sample) withRecordLimit(version Protocol, limit RecordLimit) Genesis {
	terms := s.network.Genesis
	terms.RecordLimit, terms.Unit = limit, 10
	return terms.InVersion(version)
}

func (s *sample) recordLimitVector() object {
	n := must(NewNetwork(s.withRecordLimit(5, 12<<30)))
	return object{"genesis": n.Genesis, "chain_id": n.ID, "governance": Bytes(n.OpeningGovernance().Append(nil))}
}

func TestAGenesisOfVersion5CanNameTheLimitOnRecords(t *testing.T) {
	s := newSample()
	terms := s.withRecordLimit(5, 12<<30)
	if read := must(Decode[Governance](must(NewNetwork(terms)).OpeningGovernance().Append(nil))); read.RecordLimit != 12<<30 || read.Unit != 10 {
		t.Errorf("the state has %v, and the unit %v", read.RecordLimit, read.Unit)
	}
	terms.RecordLimit = 13 << 30
	for name, wrong := range map[string]Genesis{
		"changed": terms, "of version 4": s.withRecordLimit(4, 1<<30), "too high": s.withRecordLimit(5, 17<<30), "odd": s.withRecordLimit(5, 1e9),
	} {
		if _, err := NewNetwork(wrong); err == nil {
			t.Errorf("a limit that is %s is taken", name)
		}
	}
}

func TestTheFreeAllowanceHalvesWithEach64thOfTheLimit(t *testing.T) {
	for limit, want := range map[RecordLimit]uint64{0: 4 << 20, 8 << 30: 4 << 20, 16 << 30: 8 << 20, 1 << 20: 0} {
		if got := FreeBytes(256<<20, limit); got != want {
			t.Errorf("%v leaves %d", limit, got)
		}
	}
}

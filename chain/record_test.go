package chain

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
)

// A recordSample is the sample's state with a log of two segments. The first has two pages, and its record 1 is dead.
type recordSample struct {
	records []Record
	live    Bytes
	pages   []Bytes
	proofs  []*RecordProof
	balance *BalanceProof
}

func (s *sample) withRecords() *recordSample {
	payer, r := s.payer.Public().Address(), &recordSample{live: Bytes{0xfd, 0xff, 0x03}}
	for i := range byte(PageSize + 1) {
		r.records = append(r.records, Record{Key: Table(200).Key([]byte{i}), Owner: payer, Deadline: 1_800_086_400, Value: Bytes{i, 7}})
	}
	standing := Standing{Held: 3 * Unit, Stored: PageSize * uint64(r.records[0].Size()), Reserves: 1, Flags: KeepsReserves}
	r.records = append(r.records, Record{Key: StandingTable.Key(payer[:]), Value: standing.Append(nil)})
	r.pages = make([]Bytes, 2)
	for row, record := range r.records {
		r.pages[row/PageSize] = record.Append(r.pages[row/PageSize])
	}
	pages := NewTree([]Hash{RecordPageLeaf(r.pages[0]), RecordPageLeaf(r.pages[1])})
	segment := Segment{Size: uint32(len(r.pages[0]) + len(r.pages[1])), Count: uint32(len(r.records)), Pages: pages.Root(), Live: LiveDigest(r.live)}
	log, state, header := NewTree([]Hash{segment.Leaf(), seed(9)}), s.state, s.headers[2]
	state.Replay = WithRecords(s.state.Replay, 2, log.Root())
	header.StateRoot = state.Root(s.pages().Root())
	header.Sign(s.network.ID, s.validators[2])
	anchor := Anchor{Headers: []Header{header}, Certificate: s.certificate(header)}
	for row := range r.records {
		r.proofs = append(r.proofs, &RecordProof{State: state, AccountsRoot: s.pages().Root(), Anchor: anchor, Path: RecordPath{
			Page: slices.Clone(r.pages[row/PageSize]), Row: uint32(row), PagePath: pages.Path(row / PageSize), Size: segment.Size, Count: segment.Count,
			Live: slices.Clone(r.live), Segments: 2, SegmentPath: log.Path(0), Memory: s.state.Replay,
		}})
	}
	r.balance = s.balanceProof()
	r.balance.State, r.balance.Anchor, r.balance.Standing = state, anchor, &r.proofs[PageSize+1].Path
	return r
}

func (s *sample) recordVectors() object {
	r := s.withRecords()
	return object{"record": r.records[PageSize], "encoded": Bytes(r.records[PageSize].Append(nil)), "proof": r.proofs[PageSize], "balance_proof": r.balance}
}

func TestOnlyALiveRecordHasAProof(t *testing.T) {
	s := newSample()
	r := s.withRecords()
	for row, want := range r.records {
		got, block, err := r.proofs[row].Verify(s.network, want.Key)
		if dead := row == 1; errors.Is(err, ErrProof) != dead || !dead && (block != 1 || !reflect.DeepEqual(got, want)) {
			t.Errorf("record %d: got %v in block %d, %v", row, got, block, err)
		}
	}
}

func TestNoPartOfARecordsProofCanBeChanged(t *testing.T) {
	for name, spoil := range map[string]func(*RecordProof){
		"value":       func(p *RecordProof) { p.Path.Page[RecordOverhead+2]++ },
		"row":         func(p *RecordProof) { p.Path.Row++ },
		"page":        func(p *RecordProof) { p.Path.Row -= PageSize },
		"size":        func(p *RecordProof) { p.Path.Size++ },
		"count":       func(p *RecordProof) { p.Path.Count++ },
		"live":        func(p *RecordProof) { p.Path.Live[0] = 0xff },
		"no bits":     func(p *RecordProof) { p.Path.Live = nil },
		"segment":     func(p *RecordProof) { p.Path.Segment++ },
		"segments":    func(p *RecordProof) { p.Path.Segments++ },
		"no segments": func(p *RecordProof) { p.Path.Segments, p.Path.Memory = 0, p.State.Replay },
		"memory":      func(p *RecordProof) { p.Path.Memory[0]++ },
		"accounts":    func(p *RecordProof) { p.AccountsRoot[0]++ },
		"certificate": func(p *RecordProof) { p.Certificate = nil },
	} {
		s := newSample()
		r := s.withRecords()
		spoil(r.proofs[PageSize])
		if _, _, err := r.proofs[PageSize].Verify(s.network, r.records[PageSize].Key); !errors.Is(err, ErrProof) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestABalancesProofShowsItsOwnStandingOnly(t *testing.T) {
	s := newSample()
	proof := s.withRecords().balance
	if standing, err := proof.VerifyStanding(s.payer.Public().Address()); err != nil || standing.Held != 3*Unit {
		t.Errorf("got %+v, %v", standing, err)
	}
	if _, err := proof.VerifyStanding(proof.Page[0].Address); !errors.Is(err, ErrProof) {
		t.Errorf("a neighbour in the page has the standing too: %v", err)
	}
}

func FuzzRecord(f *testing.F) {
	f.Add(newSample().withRecords().records[0].Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := Decode[Record](data)
		if err != nil {
			return
		}
		var key RecordKey
		if err := key.UnmarshalText([]byte(r.Key.String())); err != nil || key != r.Key || !bytes.Equal(r.Append(nil), data) || r.Size() != len(data) {
			t.Fatalf("%x is read as %v: %v", data, r, err)
		}
	})
}

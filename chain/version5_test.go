package chain

import (
	"bytes"
	"testing"
)

// version5Vectors has the sample's first header as version 5 would write it, one of a later version, and a decline that only a later version knows.
func (s *sample) version5Vectors() object {
	var headers []object
	for _, later := range []bool{false, true} {
		h := s.headers[0]
		if h.Commit(s.whole.ListsHash(), s.receipts, 5); later {
			h.Version, h.Extension, h.Count = 6, seed(0xe1), 1<<20
		}
		h.Sign(s.network.ID, s.validators[1])
		headers = append(headers, object{"header": h, "encoded": Bytes(h.Append(nil))})
	}
	later := s.network.Genesis
	later.ServesFrom = 5
	later = later.InVersion(6)
	declined := s.receipts[1]
	declined.Reason = 200
	var byAccount []int // A library logs in to read these.
	for table, info := range tables {
		if info.ByAccount {
			byAccount = append(byAccount, table)
		}
	}
	return object{
		"tables_by_account": byAccount,

		"headers": headers, "later_reason": object{"receipt": declined, "leaf": declined.Leaf()},
		"refunds":       refundVectors(),
		"record_limit":  s.recordLimitVector(),
		"payouts":       s.payoutVectors(),
		"fences":        s.fenceVectors(),
		"keep_only":     s.keepOnlyVector(),
		"cards":         s.cardVectors(),
		"homes":         s.homeVectors(),
		"absence":       s.absenceVectors(),
		"place":         object{"seq": 7, "index": 262_143, "encoded": Bytes(AppendPlace(nil, 7, 262_143))},
		"later_genesis": object{"genesis": later, "chain_id": must(NewNetwork(later)).ID},
	}
}

func TestAHeaderOfEachVersionIsReadBackAndOnlyFitsItsOwn(t *testing.T) {
	s := newSample()
	for version := FirstProtocol; version <= LatestProtocol; version++ {
		h := s.headers[0]
		h.Commit(s.whole.ListsHash(), s.receipts, version)
		h.Sign(s.network.ID, s.validators[1])
		read, rest, err := LeadingHeader(append(h.Append(nil), 1, 2))
		if err != nil || *read != h || !bytes.Equal(rest, []byte{1, 2}) || h.CheckCommitments(s.receipts, version) != nil {
			t.Fatalf("version %d: read %+v (%v)", version, read, err)
		}
		if fits := h.CheckCommitments(s.receipts, LatestProtocol) == nil; fits != (version == LatestProtocol) {
			t.Errorf("a header of version %d fits the latest: %v", version, fits)
		}
		limit := version.Rules().PartialPayments
		if many := make([]Receipt, limit+1); limit < 1<<16 || h.CheckCommitments(many[:limit], version) != nil || h.CheckCommitments(many, version) == nil {
			t.Errorf("version %d does not stop at %d payments", version, limit)
		}
		if h.Extension[0] = 1; (h.CheckCommitments(s.receipts, version) == nil) != version.Rules().Slices || s.network.VerifyHeader(&h) == nil {
			t.Errorf("in version %d an extension goes unnoticed", version)
		}
	}
}

func TestAPlaceKeepsItsOldBytesAndHasRoomForEveryIndex(t *testing.T) {
	if got := AppendPlace(nil, 0x0102, 0xfffe); !bytes.Equal(got, []byte{0, 0, 0, 0, 0, 0, 1, 2, 0xff, 0xfe}) {
		t.Errorf("got % x", got)
	}
	for _, index := range []uint32{0, 1<<16 - 1, 1 << 16, countLimit - 1} {
		if seq, got := ReadPlace(NewDecoder(AppendPlace(nil, 1<<56-1, index))); seq != 1<<56-1 || got != index {
			t.Errorf("index %d became %d of %d", index, got, seq)
		}
	}
}

func TestOnlyVersion5HasAChangeThatEndsSealing(t *testing.T) {
	act := &Act{Change: &SetValidators{EndSealing: true}}
	read, err := Decode[Act](act.Append(nil))
	if err != nil || read.AllowedBy(Protocol(4).Rules()) || !read.AllowedBy(Protocol(5).Rules()) {
		t.Errorf("got %+v, %v", read, err)
	}
}

package chain

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
)

func samplePackedKeys() packedKeys {
	return packedKeys{account: Address{1}, version: 2, count: 2, keys: [maxPackedKeys]AccountKey{
		{Key: Address{2}, Grant: Grant{Rights: MayPay, Expires: 1_900_000_000, MaxPayment: 50 * Unit, Budget: 150 * Unit, Period: 86_400}, Spent: 7 * Unit, Since: 1_800_000_000},
		{Key: Address{3}, Grant: Grant{Rights: MayCapture}, Since: 1_800_000_001},
	}}
}

// pathToPacked leads to a record that follows a packed one in its page, or to that itself.
func pathToPacked(row uint32) (RecordPath, State) {
	packed := samplePackedKeys()
	first, second := packed.record(nil), Record{Key: HaltsKey(), Value: Bytes{0, 0, 0, 9}}
	path := RecordPath{Page: second.Append(first.Append(nil)), Row: row, PagePath: []Hash{}, Count: 2, Live: Bytes{3}, Segments: 1, SegmentPath: []Hash{}}
	path.Size = uint32(len(path.Page))
	segment := Segment{Size: path.Size, Count: 2, Pages: RecordPageLeaf(path.Page), Live: LiveDigest(path.Live)}
	return path, State{Replay: WithRecords(Hash{}, 1, segment.Leaf())}
}

func packedKeysVector() object {
	packed := samplePackedKeys()
	path, state := pathToPacked(0)
	return object{"record": packed.record(nil), "stands_for": packed.unpack(), "path": path, "replay": state.Replay}
}

func TestAPackedRecordProvesJustThoseThatItStandsFor(t *testing.T) {
	packed := samplePackedKeys()
	path, state := pathToPacked(0)
	for _, want := range append(packed.unpack(), packed.record(nil)) {
		if got, err := path.Verify(&state, want.Key); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %v (%v), want %v", got, err, want)
		}
	}
	for _, key := range []RecordKey{GrantKey(Address{1}, Address{4}), GrantKey(Address{9}, Address{2}), KeyringKey(Address{9}), HaltsKey()} {
		if _, err := path.Verify(&state, key); !errors.Is(err, ErrProof) {
			t.Errorf("it proves %v", key)
		}
	}
	path.Row = 1
	if got, err := path.Verify(&state, HaltsKey()); err != nil || HaltedSeconds(got) != 9 {
		t.Errorf("the next record is %v (%v)", got, err)
	}
}

func FuzzPackedKeys(f *testing.F) {
	f.Add(new(new(samplePackedKeys()).record(nil)).Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		var record Record
		d := NewDecoder(data)
		record.Read(d)
		if packed, err := readPackedKeys(record); err == nil && d.Finish() == nil {
			again := packed.record(nil)
			if again.Deadline = record.Deadline; !bytes.Equal(again.Append(nil), data) || again.Size() != len(data) {
				t.Errorf("%+v has two encodings", packed)
			}
		}
	})
}

package indexrow

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/chain"
)

const expiry = 77

func idWith(fingerprint uint64) *chain.ID {
	id := new(chain.ID)
	be.PutUint32(id[:], expiry)
	be.PutUint64(id[4:], fingerprint)
	return id
}

// randomList gives the id with index i the place i+1. The mask stands for someone who grinds ids.
func randomList(count int, mask uint64) (ids []*chain.ID, list []byte) {
	random := rand.New(rand.NewPCG(1, uint64(count)))
	for i := range count {
		ids = append(ids, idWith(random.Uint64()&mask))
		list = AppendEntry(list, ids[i], uint64(i+1))
	}
	return ids, list
}

type countingReader struct {
	row   []byte
	bytes int
}

func (c *countingReader) ReadAt(p []byte, offset int64) (int, error) {
	c.bytes += len(p)
	return bytes.NewReader(c.row).ReadAt(p, offset)
}

func searchBytes(row []byte, id *chain.ID) (places []uint64, ok bool, read int) {
	counter := &countingReader{row: row}
	places, ok = Search(io.NewSectionReader(counter, 0, int64(len(row))), id)
	slices.Sort(places)
	return places, ok, counter.bytes
}

func TestEveryEntryIsFoundInAFewPages(t *testing.T) {
	for _, c := range []struct {
		count     int
		mask      uint64
		mostPages int
	}{{1, 1<<64 - 1, 1}, {perPage, 1<<64 - 1, 1}, {perPage + 1, 1<<64 - 1, 2}, {250_000, 1<<64 - 1, 16}, {50_000, 1<<61 - 1, 24}} {
		ids, list := randomList(c.count, c.mask)
		row := Build(expiry, list)
		for i := 0; i < len(ids); i += 1 + c.count/10_000 {
			if places, ok, read := searchBytes(row, ids[i]); !ok || !slices.Equal(places, []uint64{uint64(i + 1)}) || read > c.mostPages*pageSize {
				t.Fatalf("entry %d of %d: places %v, %t, after reading %d bytes", i, c.count, places, ok, read)
			}
		}
		if places, ok, _ := searchBytes(row, idWith(1<<63+5)); !ok || places != nil {
			t.Errorf("among %d, an absent id gave %v, %t", c.count, places, ok)
		}
	}
}

func TestARowThatIsNotAsBuiltGivesNoFalseAnswer(t *testing.T) {
	ids, list := randomList(3*perPage, 1<<64-1)
	row, late := Build(expiry, list), idWith(5)
	rows := [][]byte{list, AppendEntry(slices.Clone(row), late, 1), Build(expiry+1, list), slices.Concat(row[pageSize:], row[:pageSize])}
	for i, other := range rows {
		if _, ok, _ := searchBytes(other, late); ok {
			t.Errorf("row %d passed for one that was built so", i)
		}
	}
	for i, id := range ids {
		flipped := slices.Clone(row)
		flipped[bytes.Index(row, id[4:12])+i%EntrySize] ^= 1
		if places, ok, _ := searchBytes(flipped, id); ok {
			t.Fatalf("a damaged entry gave %v", places)
		}
	}
}

func FuzzSearchAgreesWithScan(f *testing.F) {
	_, list := randomList(600, 3<<62)
	f.Add(list, uint64(1<<62))
	f.Add(Build(expiry, list), uint64(0))
	f.Fuzz(func(t *testing.T, list []byte, fingerprint uint64) {
		id := idWith(fingerprint)
		searchBytes(list, id)
		row, want := Build(expiry, list), slices.Sorted(slices.Values(Scan(nil, list, id)))
		if got, ok, _ := searchBytes(row, id); !ok || !slices.Equal(got, want) || len(Scan(nil, row, id)) != len(want) {
			t.Errorf("got %v, %t, want %v", got, ok, want)
		}
	})
}

func BenchmarkRow(b *testing.B) {
	ids, list := randomList(250_000, 1<<64-1)
	row := Build(expiry, list)
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			Build(expiry, list)
		}
	})
	b.Run("search", func(b *testing.B) {
		total := 0
		for i := 0; b.Loop(); i++ {
			_, _, read := searchBytes(row, ids[i%len(ids)])
			total += read
		}
		b.ReportMetric(float64(total)/float64(b.N), "read-B/op")
	})
}

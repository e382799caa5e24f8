// Package indexrow is the encoding of the row that says where one second's purchases were settled.
//
// A row is a list of entries: eight bytes of an id, and then a place that is not zero. It may have megabytes, so Build orders
// the entries by the first bits of those bytes, and cuts them into pages that can be read and checked alone.
// A page ends with its checksums, in the shape of an entry whose place is zero. So any row can also be scanned as a plain list.
package indexrow

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"kestrel/chain"
)

const (
	// EntrySize is in bytes.
	EntrySize = 16
	pageSize  = 4096
	perPage   = pageSize/EntrySize - 1
)

var (
	be         = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

func fingerprint(id *chain.ID) uint64 { return uint64(chain.PrintOf(*id)) }

func placeIn(entry []byte) uint64 { return be.Uint64(entry[8:]) }

// AppendEntry appends one entry to a plain list.
func AppendEntry(list []byte, id *chain.ID, place uint64) []byte {
	return be.AppendUint64(be.AppendUint64(list, fingerprint(id)), place)
}

// ofRequest is the place of a paid request, which is listed only for proofs of absence. No chain gets so far.
const ofRequest = 1<<64 - 1

// AppendRequest appends the entry of a paid request, which no search finds.
func AppendRequest(list []byte, request chain.Print) []byte {
	return be.AppendUint64(be.AppendUint64(list, uint64(request)), ofRequest)
}

// Prints returns the fingerprints of a list's purchases and requests.
func Prints(list []byte) []chain.Print {
	found := make([]chain.Print, 0, len(list)/EntrySize)
	for ; len(list) >= EntrySize; list = list[EntrySize:] {
		if placeIn(list) != 0 {
			found = append(found, chain.Print(be.Uint64(list)))
		}
	}
	return found
}

// orderShift returns how many low bits of a fingerprint have no say in the order of a row with so many pages.
func orderShift(pages int) int { return 64 - 4 - bits.Len(uint(pages)) }

// Build returns the row for the entries of a list, which may include other rows.
func Build(expiry chain.Expiry, list []byte) []byte {
	entries := func(yield func([]byte) bool) {
		for rest := list; len(rest) >= EntrySize && (placeIn(rest) == 0 || yield(rest[:EntrySize])); {
			rest = rest[EntrySize:]
		}
	}
	count := 0
	for range entries {
		count++
	}
	pages := (count + perPage - 1) / perPage
	shift := orderShift(pages)

	// This is a counting sort.
	starts := make([]uint32, 1<<(64-shift)+1)
	for entry := range entries {
		starts[be.Uint64(entry)>>shift+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	row := make([]byte, (count+pages)*EntrySize)
	for entry := range entries {
		at := &starts[be.Uint64(entry)>>shift]
		copy(row[int(*at+*at/perPage)*EntrySize:], entry)
		*at++
	}

	rowSum, number := crc32.Checksum(row, castagnoli), 0
	for page := range slices.Chunk(row, pageSize) {
		end := page[len(page)-EntrySize:]
		be.PutUint32(end, rowSum)
		be.PutUint32(end[4:], pageSum(expiry, len(row), number, page))
		number++
	}
	return row
}

// pageSum covers a page up to that sum, and says where the page belongs.
func pageSum(expiry chain.Expiry, rowSize, number int, page []byte) uint32 {
	name := be.AppendUint32(be.AppendUint32(be.AppendUint32(make([]byte, 0, 12), uint32(expiry)), uint32(rowSize)), uint32(number))
	return crc32.Update(crc32.Checksum(name, castagnoli), castagnoli, page[:len(page)-EntrySize+4])
}

// Scan appends the places of a list's entries that may be those of the id.
func Scan(places []uint64, list []byte, id *chain.ID) []uint64 {
	for want := fingerprint(id); len(list) >= EntrySize; list = list[EntrySize:] {
		if be.Uint64(list) == want && placeIn(list) != 0 && placeIn(list) != ofRequest {
			places = append(places, placeIn(list))
		}
	}
	return places
}

// Search is Scan for a row, of which it reads one or two pages as a rule. It reports false unless they are as Build wrote them.
func Search(row *io.SectionReader, id *chain.ID) (places []uint64, ok bool) {
	size := int(row.Size())
	s := search{row: row, id: id, pages: (size + pageSize - 1) / pageSize, buffer: make([]byte, min(size, pageSize))}
	ok = size%EntrySize == 0 && s.among(0, s.pages, int(fingerprint(id)>>32*uint64(s.pages)>>32))
	return s.places, ok
}

type search struct {
	row    *io.SectionReader
	id     *chain.ID
	pages  int
	buffer []byte

	reads  int
	rowSum uint32
	places []uint64
}

// nearReads is how many pages are tried one after another. Then the search halves, since someone has ground ids.
const nearReads = 4

// among searches the pages from first up to end, beginning at a guess.
func (s *search) among(first, end, guess int) (ok bool) {
	if first >= end {
		return true
	}
	if s.reads >= nearReads {
		guess = (first + end) / 2
	}
	entries := s.read(guess)
	if len(entries) == 0 {
		return false
	}
	s.places = Scan(s.places, entries, s.id)
	shift := orderShift(s.pages)
	want, lowest, highest := fingerprint(s.id)>>shift, be.Uint64(entries)>>shift, be.Uint64(entries[len(entries)-EntrySize:])>>shift
	return (want > lowest || s.among(first, guess, guess-1)) && (want < highest || s.among(guess+1, end, guess+1))
}

// read returns a page's entries, or none if it is not sound. They are good until the next call.
func (s *search) read(number int) []byte {
	size := int(s.row.Size())
	page := s.buffer[:min(size-number*pageSize, pageSize)]
	if n, _ := s.row.ReadAt(page, int64(number)*pageSize); n < len(page) {
		return nil
	}
	entries, end := page[:len(page)-EntrySize], page[len(page)-EntrySize:]
	if s.reads++; s.reads == 1 {
		s.rowSum = be.Uint32(end)
	}
	if be.Uint32(end) != s.rowSum || be.Uint32(end[4:]) != pageSum(s.id.Expiry(), size, number, page) {
		return nil
	}
	return entries
}

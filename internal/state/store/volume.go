package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrel/chain"
)

// A series is a sequence of volumes for the rows of some tables, which are deleted at about the same age.
type series string

// seriesOf names the tables whose rows move to volumes.
var seriesOf = map[Table]series{
	Wholes:  "bodies",
	Headers: "receipts", Certificates: "receipts", Receipts: "receipts", Purchases: "receipts", Ledgers: "receipts",
	Addresses: "addresses",
}

// A volume is a file of rows' values, one after another. It only grows, until it is removed whole.
type volume struct {
	series series
	number uint32 // No two have the same, in any series.
	size   int64
	// last has the highest row of each table that was moved into it.
	last map[Table]uint64
}

func volumeName(s series, number uint32) string { return fmt.Sprintf("%s-%08d", s, number) }

func (v *volume) name() string { return volumeName(v.series, v.number) }

func parseVolumeName(name string) (v *volume, ok bool) {
	prefix, digits, _ := strings.Cut(name, "-")
	number, err := strconv.ParseUint(digits, 10, 32)
	v = &volume{series: series(prefix), number: uint32(number), last: map[Table]uint64{}}
	return v, err == nil && v.name() == name
}

func (v *volume) key() Key { return Key{Table: volumeContents, N: uint64(v.number)} }

// noTable stands before the size in a volume's contents. Format 5 has none.
const noTable Table = 0

// contents returns the row that says how long the volume is, and which rows may lie in it.
func (v *volume) contents() Change {
	row := binary.BigEndian.AppendUint64([]byte{byte(noTable)}, uint64(v.size))
	for _, table := range slices.Sorted(maps.Keys(v.last)) {
		row = binary.BigEndian.AppendUint64(append(row, byte(table)), v.last[table])
	}
	return Change{Key: v.key(), Value: row}
}

func (v *volume) readContents(row []byte) error {
	d := chain.NewDecoder(row)
	for d.More() {
		if table := Table(d.Uint8()); table == noTable {
			v.size = int64(d.Uint64())
		} else {
			v.last[table] = d.Uint64()
		}
	}
	if err := d.Finish(); err != nil {
		return fmt.Errorf("%w: the contents of %s: %w", ErrCorrupt, v.name(), err)
	}
	return nil
}

// In the database, a row of a table that has a series begins with one of these bytes.
const (
	valueFollows byte = iota
	pointerFollows
)

// A pointer says where a row's value lies.
type pointer struct {
	volume uint32
	offset int64
	size   uint32
	// sum covers the key too, so that a pointer into the wrong file cannot give another row's value.
	sum uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(key Key, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(key.encode(), castagnoli), castagnoli, value)
}

func (p *pointer) encode() []byte {
	be := binary.BigEndian
	return be.AppendUint32(be.AppendUint32(be.AppendUint64(be.AppendUint32([]byte{pointerFollows}, p.volume), uint64(p.offset)), p.size), p.sum)
}

// Read reads what encode wrote.
func (p *pointer) Read(d *chain.Decoder) {
	d.Require(d.Uint8() == pointerFollows, "neither a value nor a pointer")
	p.volume, p.offset, p.size, p.sum = d.Uint32(), int64(d.Uint64()), d.Uint32(), d.Uint32()
}

// volumeOf returns the volume that a row of a table with a series points to, or 0.
func volumeOf(row []byte) uint32 {
	if len(row) < 5 || row[0] != pointerFollows {
		return 0
	}
	return binary.BigEndian.Uint32(row[1:])
}

// follow reads a row's value from the file that the pointer names.
func (p *pointer) follow(files vfs.FS, dir string, key Key) ([]byte, error) {
	name := volumeName(seriesOf[key.Table], p.volume)
	file, err := files.Open(files.PathJoin(dir, name))
	if err != nil {
		return nil, nameDamage(err)
	}
	defer file.Close()
	value := make([]byte, p.size)
	if n, err := file.ReadAt(value, p.offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, nameDamage(err)
	} else if n < len(value) || checksum(key, value) != p.sum {
		return nil, fmt.Errorf("%w: %s does not hold what was written at byte %d", ErrCorrupt, name, p.offset)
	}
	return value, nil
}

// browse gives read the value without checking it, unless the file cannot be opened.
func (p *pointer) browse(files vfs.FS, dir string, key Key, read func(*io.SectionReader)) (opened bool) {
	file, err := files.Open(files.PathJoin(dir, volumeName(seriesOf[key.Table], p.volume)))
	if err == nil {
		defer file.Close()
		read(io.NewSectionReader(file, p.offset, int64(p.size)))
	}
	return err == nil
}

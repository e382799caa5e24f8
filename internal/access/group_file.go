package access

import (
	"bytes"
	"fmt"
	"os"
	"time"

	"kestrel/chain"
	"kestrel/internal/table"
)

// coarsestFileTime is the longest for which a file system gives the same time to two changes.
const coarsestFileTime = 2 * time.Second

// A groupFile is what one group's file held when it was last read.
type groupFile struct {
	path string
	info os.FileInfo
	text []byte
	// The file was first and last seen with that text at these times.
	firstSeen, lastSeen time.Time
	// group is from the latest text that had no mistake.
	group *Group
	err   error
}

// touched reports whether the file may have changed since it was read.
func (f groupFile) touched(path string) bool {
	info, err := os.Stat(path)
	if err != nil || !os.SameFile(info, f.info) || info.Size() != f.info.Size() || !info.ModTime().Equal(f.info.ModTime()) {
		return true
	}
	if f.lastSeen.Sub(f.firstSeen) > coarsestFileTime {
		return false
	}
	text, err := os.ReadFile(path)
	return err != nil || !bytes.Equal(text, f.text)
}

func (f groupFile) rereadIfTouched(name, path string) groupFile {
	if !f.touched(path) {
		return f
	}
	return f.reread(name, path)
}

// reread keeps the earlier group, unless the file is sound and has other members.
func (f groupFile) reread(name, path string) groupFile {
	now := time.Now()
	info, _ := os.Stat(path) // The reading gives any error.
	text, err := os.ReadFile(path)
	if err != nil {
		return groupFile{group: f.group, err: err}
	} else if f.text != nil && bytes.Equal(text, f.text) {
		f.info, f.lastSeen = info, now
		return f
	}
	group, err := parseGroup(name, text)
	if err != nil || f.group != nil && f.group.Digest == group.Digest {
		group = f.group
	}
	return groupFile{info: info, text: text, firstSeen: now, lastSeen: now, group: group, err: err}
}

func parseGroup(name string, text []byte) (*Group, error) {
	if err := CheckGroupName(name); err != nil {
		return nil, err
	}
	rows, err := table.Read(bytes.NewReader(text), table.Layout{})
	if err != nil {
		return nil, err
	}
	accounts := make([]chain.Address, len(rows))
	for i, row := range rows {
		if accounts[i] = row.Address; row.Address == (chain.Address{}) {
			return nil, fmt.Errorf("line %d: the zero address is no account", row.Line)
		}
	}
	return NewGroup(name, accounts), nil
}

package access

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"kestrel/chain"
	"kestrel/internal/table"
)

// coarsestFileTime is the longest for which a file system gives the same time to two changes.
const coarsestFileTime = 2 * time.Second

// clockSlack is how far the clock of whoever dates an edit may be ahead.
const clockSlack = time.Minute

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

// An earlyEdit is a mistake only until its time has come.
type earlyEdit struct {
	line int
	from time.Time
}

func (e *earlyEdit) Error() string {
	return fmt.Sprintf("line %d: a time lies in the future, so the file counts only from then", e.line)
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
	} else if early, _ := errors.AsType[*earlyEdit](f.err); f.text != nil && bytes.Equal(text, f.text) && (early == nil || now.Before(early.from)) {
		f.info, f.lastSeen = info, now
		return f
	}
	group, err := parseGroup(name, text)
	if err != nil || f.group != nil && f.group.Digest == group.Digest && slices.Equal(f.group.Stays, group.Stays) {
		group = f.group
	}
	return groupFile{info: info, text: text, firstSeen: now, lastSeen: now, group: group, err: err}
}

func parseGroup(name string, text []byte) (*Group, error) {
	if err := CheckGroupName(name); err != nil {
		return nil, err
	}
	rows, err := table.Read(bytes.NewReader(text), table.Layout{From: "member_since", Until: "member_until"})
	if err != nil {
		return nil, err
	}
	var members []chain.Address
	var stays []Stay
	latest := time.Now().Add(clockSlack)
	for _, row := range rows {
		switch {
		case row.Address == chain.Address{}:
			return nil, fmt.Errorf("line %d: the zero address is no account", row.Line)
		case row.From.After(latest) || row.Until.After(latest):
			return nil, &earlyEdit{row.Line, slices.MaxFunc([]time.Time{row.From, row.Until}, time.Time.Compare).Add(-clockSlack)}
		case row.Until.IsZero():
			members = append(members, row.Address)
		case row.Until.Before(row.From):
			return nil, fmt.Errorf("line %d: member_until lies before member_since", row.Line)
		}
		if !row.From.IsZero() || !row.Until.IsZero() {
			stays = append(stays, Stay{row.Address, row.From.UTC(), row.Until.UTC()})
		}
	}
	// An account's present stay comes after its earlier ones.
	slices.SortStableFunc(stays, func(a, b Stay) int { return a.Since.Compare(b.Since) })
	group := NewGroup(name, members)
	group.Stays = stays
	return group, nil
}

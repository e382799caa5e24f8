package access

import (
	"bytes"
	"fmt"
	"os"
	"slices"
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
	// due, unless it is zero, is the first of its dates that were still ahead.
	due time.Time
}

// isDue reports whether one of the file's dates has come since it was read.
func (f groupFile) isDue() bool { return !f.due.IsZero() && !time.Now().Before(f.due) }

// touched reports whether the file may have changed since it was read.
func (f groupFile) touched(path string) bool {
	info, err := os.Stat(path)
	if err != nil || f.isDue() || !os.SameFile(info, f.info) || info.Size() != f.info.Size() || !info.ModTime().Equal(f.info.ModTime()) {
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
		return groupFile{err: err}.with(f.group, now)
	} else if f.text != nil && bytes.Equal(text, f.text) && !f.isDue() {
		f.info, f.lastSeen = info, now
		return f
	}
	group, err := parseGroup(name, text, now)
	if err != nil || f.group != nil && f.group.Digest == group.Digest && slices.Equal(f.group.Stays, group.Stays) {
		group = f.group
	}
	return groupFile{info: info, text: text, firstSeen: now, lastSeen: now, err: err}.with(group, now)
}

// with gives the file a group, which may be nil, as it is at a time. So the dates of the last sound text count even while the file has a mistake.
func (f groupFile) with(group *Group, now time.Time) groupFile {
	if f.group = group; group == nil || len(group.Stays) == 0 {
		return f
	}
	if present := newDatedGroup(group.Name, group.Members, group.Stays, now); present.Digest != group.Digest {
		f.group = present
	}
	for _, s := range group.Stays {
		for _, date := range [...]time.Time{s.Since, s.Until} {
			if date.After(now) && (f.due.IsZero() || date.Before(f.due)) {
				f.due = date
			}
		}
	}
	return f
}

// newDatedGroup returns the group of the accounts that have no stays, and of those whose stays include a time.
func newDatedGroup(name string, accounts []chain.Address, stays []Stay, now time.Time) *Group {
	var members []chain.Address
	dated := map[chain.Address]bool{}
	for _, s := range stays {
		if dated[s.Account] = true; !now.Before(s.Since) && (s.Until.IsZero() || now.Before(s.Until)) {
			members = append(members, s.Account)
		}
	}
	group := NewGroup(name, append(members, slices.DeleteFunc(slices.Clone(accounts), func(account chain.Address) bool { return dated[account] })...))
	group.Stays = stays
	return group
}

func parseGroup(name string, text []byte, now time.Time) (*Group, error) {
	if err := CheckGroupName(name); err != nil {
		return nil, err
	}
	rows, err := table.Read(bytes.NewReader(text), table.Layout{From: "member_since", Until: "member_until"})
	if err != nil {
		return nil, err
	}
	var accounts []chain.Address
	dated := map[chain.Address]bool{}
	for _, row := range rows {
		switch {
		case row.Address == chain.Address{}:
			return nil, fmt.Errorf("line %d: the zero address is no account", row.Line)
		case !row.Until.IsZero() && row.Until.Before(row.From):
			return nil, fmt.Errorf("line %d: member_until lies before member_since", row.Line)
		case !row.From.IsZero() || !row.Until.IsZero():
			dated[row.Address] = true
		}
		accounts = append(accounts, row.Address)
	}
	var stays []Stay
	for _, row := range rows {
		if dated[row.Address] {
			stays = append(stays, Stay{row.Address, row.From.UTC(), row.Until.UTC()})
		}
	}
	return newDatedGroup(name, accounts, stays, now), nil
}

package access

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/chain"
)

// A Group is a named set of accounts, such as one processor's merchants. It never changes: an edit of its file makes a new one, and so does a date in that when it comes.
type Group struct {
	Name string
	// Members are sorted, and each is there once.
	Members []chain.Address
	// Digest is the same for groups with the same members.
	Digest chain.Hash
	// Stays are all the lines of the accounts that have a dated one, also those that have ended or are yet to begin.
	Stays []Stay
}

// A Stay says when an account became a member, or ceased to be one, or both. A time is zero if it is not given.
type Stay struct {
	Account      chain.Address
	Since, Until time.Time
}

// NewGroup returns the group of some accounts.
func NewGroup(name string, accounts []chain.Address) *Group {
	g := &Group{Name: name, Members: slices.Compact(slices.SortedFunc(slices.Values(accounts), compareAddresses))}
	hash := sha256.New()
	for _, member := range g.Members {
		hash.Write(member[:])
	}
	g.Digest = chain.Hash(hash.Sum(nil))
	return g
}

func compareAddresses(a, b chain.Address) int { return bytes.Compare(a[:], b[:]) }

// Has reports whether an account is a member. A nil group has none.
func (g *Group) Has(account chain.Address) bool {
	if g == nil {
		return false
	}
	_, found := slices.BinarySearchFunc(g.Members, account, compareAddresses)
	return found
}

// Groups are those of a folder, in which NAME.csv lists the members of the group NAME in its column "address".
// They are safe for concurrent use. A nil *Groups has no group, and never changes.
type Groups struct {
	folder  string
	reading sync.Mutex
	// files has what each group's file held when it was last read. It is never ahead of current.
	files   atomic.Pointer[map[string]groupFile]
	current atomic.Pointer[GroupSet]
	refused atomic.Bool
	// listed says that the folder has ever been read.
	listed atomic.Bool
}

// A GroupSet is the result of reading the folder. It never changes, and a nil one has no group.
type GroupSet struct {
	byName map[string]*Group
	// faulty names the groups whose files cannot be read, or have a mistake.
	faulty   map[string]bool
	absences map[string]Absences
	replaced chan struct{}
}

// Find returns a group, or nil, and whether its file is sound. One that is not may be meant to have any other members.
func (s *GroupSet) Find(name string) (_ *Group, sound bool) {
	if s == nil || s.byName[name] == nil {
		return nil, false
	}
	return s.byName[name], !s.faulty[name]
}

// OpenGroups reads a folder. For the path "" it returns nil. Beside an error it returns the groups that are sound.
func OpenGroups(folder string) (*Groups, error) {
	if folder == "" {
		return nil, nil
	}
	g := &Groups{folder: folder}
	g.files.Store(&map[string]groupFile{})
	g.current.Store(&GroupSet{replaced: make(chan struct{})})
	_, err := g.Reload()
	return g, err
}

// Find returns a group, or nil.
func (g *Groups) Find(name string) *Group {
	if g == nil {
		return nil
	}
	return g.current.Load().byName[name]
}

// All returns the groups in the order of their names.
func (g *Groups) All() []*Group {
	if g == nil {
		return nil
	}
	return g.current.Load().All()
}

// All returns the groups in the order of their names.
func (s *GroupSet) All() []*Group {
	return slices.SortedFunc(maps.Values(s.byName), func(a, b *Group) int { return strings.Compare(a.Name, b.Name) })
}

// Refused reports whether the latest reading failed for the folder, or for any file.
func (g *Groups) Refused() bool { return g != nil && g.refused.Load() }

// IsUnknown reports whether a group may exist, although its file, or the folder, has had a fault ever since the start.
func (g *Groups) IsUnknown(name string) bool {
	if g == nil {
		return false
	}
	file, found := (*g.files.Load())[name]
	return !g.listed.Load() || found && file.group == nil && CheckGroupName(name) == nil
}

// HasUnknown reports whether that holds for any name.
func (g *Groups) HasUnknown() bool {
	return g != nil && (!g.listed.Load() || slices.ContainsFunc(slices.Collect(maps.Keys(*g.files.Load())), g.IsUnknown))
}

// Changed returns a channel that is closed at the next change to any group. Call it before reading them.
func (g *Groups) Changed() <-chan struct{} {
	if g == nil {
		return nil
	}
	return g.current.Load().replaced
}

// Reload reads the folder again, and reports whether any group has changed.
// A group whose file has a mistake stays as it was, and does not hold up the others.
func (g *Groups) Reload() (changed bool, _ error) { return g.reload(groupFile.reread) }

// Latest returns the groups as their files are now. It reads only the files that look changed, and returns the same set while none has.
func (g *Groups) Latest() *GroupSet {
	if g == nil {
		return nil
	}
	_, _ = g.reload(groupFile.rereadIfTouched) // The set shows each mistake, and Watch reports it.
	return g.current.Load()
}

// latestOf is Latest for a caller that needs only one group. It looks at no other file while that one's is unchanged.
func (g *Groups) latestOf(name string) *GroupSet {
	if file := (*g.files.Load())[name]; file.info != nil && file.touched(file.path) {
		return g.Latest()
	}
	return g.current.Load()
}

func (g *Groups) reload(reread func(f groupFile, name, path string) groupFile) (changed bool, err error) {
	g.reading.Lock()
	defer g.reading.Unlock()
	defer func() { g.refused.Store(err != nil) }()
	entries, unlisted := os.ReadDir(g.folder)
	if unlisted != nil {
		return g.publish(*g.files.Load(), true), unlisted
	}
	files := map[string]groupFile{}
	var mistakes []error
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		name := strings.TrimSuffix(entry.Name(), extension)
		// Editors and spreadsheets keep hidden files beside one that is open.
		if !strings.EqualFold(extension, ".csv") || strings.IndexAny(entry.Name(), ".~") == 0 {
			continue
		}
		path := filepath.Join(g.folder, entry.Name())
		file := reread((*g.files.Load())[name], name, path)
		file.path = path
		if files[name] = file; file.err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", path, file.err))
		}
	}
	defer g.listed.Store(true)
	return g.publish(files, false), errors.Join(mistakes...)
}

// publish makes the files' groups current, and reports whether any has other members than before.
func (g *Groups) publish(files map[string]groupFile, folderFailed bool) (changed bool) {
	last := g.current.Load()
	next := &GroupSet{map[string]*Group{}, map[string]bool{}, last.absences, last.replaced}
	for name, file := range files {
		if file.group != nil {
			next.byName[name], next.faulty[name] = file.group, folderFailed || file.err != nil
		}
	}
	changed = !maps.Equal(next.byName, last.byName)
	if changed {
		next.absences, next.replaced = last.absencesIn(next), make(chan struct{})
		defer close(last.replaced)
	}
	if changed || !maps.Equal(next.faulty, last.faulty) {
		g.current.Store(next)
	}
	g.files.Store(&files)
	return changed
}

// absencesIn returns each group's absences in the next set.
func (s *GroupSet) absencesIn(next *GroupSet) map[string]Absences {
	all, now := map[string]Absences{}, time.Now()
	for name, absences := range s.absences {
		all[name] = absences.After(nil, nil, now).After(nil, next.byName[name], now)
	}
	for name, group := range s.byName {
		if group != next.byName[name] {
			all[name] = all[name].After(group.Members, next.byName[name], now)
		}
	}
	maps.DeleteFunc(all, func(_ string, absences Absences) bool { return len(absences) == 0 })
	return all
}

var groupName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// CheckGroupName refuses a name that would need escaping in a path or a URL.
func CheckGroupName(name string) error {
	if !groupName.MatchString(name) {
		return fmt.Errorf("%.70q is not a group's name: use up to 64 of a-z, A-Z, 0-9, '.', '_' and '-', and begin with a letter or a digit", name)
	}
	return nil
}

// Watch reloads the folder until the context ends.
func (g *Groups) Watch(ctx context.Context, log *slog.Logger) {
	if g == nil {
		return
	}
	logged := g.Changed()
	reload := func() (changed bool, err error) {
		_, err = g.Reload()
		now := g.Changed() // Latest may have seen the change first.
		changed, logged = now != logged, now
		return changed, err
	}
	watch(ctx, reload,
		func() { log.Info("read the groups again", "groups", len(g.current.Load().byName)) },
		func(err error) { log.Error("cannot read a group, so its earlier members stay", "error", err) })
}

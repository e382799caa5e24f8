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
	"sync/atomic"

	"kestrel/chain"
	"kestrel/internal/table"
)

// A Group is a named set of accounts, such as one processor's merchants. It never changes: an edit of its file makes a new one.
type Group struct {
	Name string
	// Members are sorted, and each is there once.
	Members []chain.Address
	// Digest is the same for groups with the same members.
	Digest chain.Hash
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
// One goroutine may Reload, and any may read. A nil *Groups has no group, and never changes.
type Groups struct {
	folder string
	// files has what each group's file held when it was last read.
	files   map[string]groupFile
	current atomic.Pointer[groupSet]
}

type groupFile struct {
	text  []byte
	group *Group
	err   error
}

type groupSet struct {
	byName   map[string]*Group
	replaced chan struct{}
}

// OpenGroups reads a folder. For the path "" it returns nil.
func OpenGroups(folder string) (*Groups, error) {
	if folder == "" {
		return nil, nil
	}
	g := &Groups{folder: folder}
	g.current.Store(&groupSet{replaced: make(chan struct{})})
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
	return slices.SortedFunc(maps.Values(g.current.Load().byName), func(a, b *Group) int { return strings.Compare(a.Name, b.Name) })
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
func (g *Groups) Reload() (changed bool, _ error) {
	entries, err := os.ReadDir(g.folder)
	if err != nil {
		return false, err
	}
	files, byName := map[string]groupFile{}, map[string]*Group{}
	var mistakes []error
	for _, entry := range entries {
		extension := filepath.Ext(entry.Name())
		name := strings.TrimSuffix(entry.Name(), extension)
		// Editors and spreadsheets keep hidden files beside one that is open.
		if !strings.EqualFold(extension, ".csv") || strings.IndexAny(entry.Name(), ".~") == 0 {
			continue
		}
		path := filepath.Join(g.folder, entry.Name())
		file := g.files[name].reread(name, path)
		if files[name] = file; file.group != nil {
			byName[name] = file.group
		}
		if file.err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", path, file.err))
		}
	}
	g.files = files
	if changed = !maps.Equal(byName, g.current.Load().byName); changed {
		close(g.current.Swap(&groupSet{byName, make(chan struct{})}).replaced)
	}
	return changed, errors.Join(mistakes...)
}

// reread keeps the earlier group, unless the file is sound and has other members.
func (f groupFile) reread(name, path string) groupFile {
	text, err := os.ReadFile(path)
	if err != nil {
		return groupFile{group: f.group, err: err}
	} else if f.text != nil && bytes.Equal(text, f.text) {
		return f
	}
	group, err := parseGroup(name, text)
	if err != nil || f.group != nil && f.group.Digest == group.Digest {
		group = f.group
	}
	return groupFile{text, group, err}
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
	if g != nil {
		watch(ctx, g.Reload,
			func() { log.Info("read the groups again", "groups", len(g.current.Load().byName)) },
			func(err error) { log.Error("cannot read a group, so its earlier members stay", "error", err) })
	}
}

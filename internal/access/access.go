// Package access owns the list of those who may use a node or an index: their tokens, their limits, and the accounts and groups of accounts that they may read.
//
// The list is a TOML file that holds only hashes, so reading it lets nobody in. It is read again
// whenever it changes, so a token can be given or withdrawn without a restart.
package access

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/pelletier/go-toml/v2"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/textfile"
	"kestrel/internal/wait"
)

// pollInterval is how often Watch reads the file.
const pollInterval = time.Second

// An Entry describes the holder of one token. A limit of zero is that of one address.
type Entry struct {
	Name string `toml:"name"`
	// Follower lets the holder follow the node as a read node, as well as call it.
	Follower bool `toml:"follower,omitempty"`
	// Rate bounds its calls a second, and apart from those its sends, with the payments that it passes on as a follower.
	Rate int `toml:"rate,omitempty"`
	// Connections bounds its WebSockets, its links as a follower, and its HTTP requests in progress.
	Connections int `toml:"connections,omitempty"`
	// Accounts are those that the holder may read, and whose webhooks it may manage at an index.
	Accounts []chain.Address `toml:"accounts,omitempty"`
	// Groups adds the members that these groups have at the time. A group that does not exist has none.
	Groups []string `toml:"groups,omitempty"`
	// AllAccounts gives it the whole of an index. With none of the three, an index shows it no account, and a node all.
	AllAccounts bool `toml:"all-accounts,omitempty"`
	// Hash is the token's SHA-256. Tokens are long and random, so a fast hash is enough.
	// It is written last, so that a file which is cut short cannot have a token without its limits.
	Hash chain.Hash `toml:"sha256"`
}

type file struct {
	Holders []Entry `toml:"holder"`
}

// NewToken returns a random token, and the hash that stands for it in an Entry.
func NewToken() (token string, hash chain.Hash) {
	token = "kestrel_" + rand.Text()
	return token, HashOf(token)
}

// HashOf returns the hash that stands for a token.
func HashOf(token string) chain.Hash { return sha256.Sum256([]byte(token)) }

// ID names the token in what is made with it. It lets nobody in.
func (e Entry) ID() string { return hex.EncodeToString(e.Hash[:10]) }

// Limited reports whether the token is for some accounts or groups only. A list that has been emptied still limits it.
func (e Entry) Limited() bool { return !e.AllAccounts && (e.Accounts != nil || e.Groups != nil) }

// Text returns the entry as it is appended to the file.
func (e Entry) Text() ([]byte, error) {
	if err := e.check(); err != nil {
		return nil, err
	}
	return toml.Marshal(file{[]Entry{e}})
}

func (e Entry) check() error {
	if e.Name == "" || e.Hash == (chain.Hash{}) || e.Rate < 0 || e.Connections < 0 {
		return fmt.Errorf("holder %q needs a name, a sha256, and limits that are not negative", e.Name)
	}
	if e.AllAccounts && len(e.Accounts)+len(e.Groups) > 0 {
		return fmt.Errorf("holder %q may have accounts and groups, or all-accounts, but not both", e.Name)
	}
	for _, name := range e.Groups {
		if err := CheckGroupName(name); err != nil {
			return fmt.Errorf("holder %q: %w", e.Name, err)
		}
	}
	if slices.Contains(e.Accounts, chain.Address{}) {
		return fmt.Errorf("holder %q has the zero address among its accounts", e.Name)
	}
	return nil
}

// A Holder is an entry that is in force.
type Holder struct {
	Entry
	// Valid ends when the entry is removed or changed. All that the holder has open must then be closed.
	Valid  context.Context
	revoke context.CancelFunc
	// listed has the entry's Accounts.
	listed *Group
	groups *Groups
}

// Covers reports whether the token is for an account: for all, for that one, or for a group that has it now.
func (h *Holder) Covers(account chain.Address) bool {
	return h.AllAccounts || h.listed.Has(account) ||
		slices.ContainsFunc(h.Groups, func(name string) bool { return h.groups.Find(name).Has(account) })
}

// Coverage returns Covers as the files are now, and a test for the accounts that are [Absences] instead. Both are nil if one of the token's groups is missing or faulty.
func (h *Holder) Coverage() (covers, absent func(chain.Address) bool) {
	groups, now := []*Group{h.listed}, time.Now()
	var absences []Absences
	for _, name := range h.Groups {
		set := h.groups.latestOf(name)
		group, sound := set.Find(name)
		if !sound {
			return nil, nil
		}
		groups, absences = append(groups, group), append(absences, set.absences[name])
	}
	covers = func(account chain.Address) bool {
		return h.AllAccounts || slices.ContainsFunc(groups, func(g *Group) bool { return g.Has(account) })
	}
	return covers, func(account chain.Address) bool {
		return slices.ContainsFunc(absences, func(a Absences) bool { return now.Before(a[account]) })
	}
}

// CoversGroup reports whether the token is for a group as a whole.
func (h *Holder) CoversGroup(name string) bool {
	return h.AllAccounts || slices.Contains(h.Groups, name)
}

// A List is the file's entries. One goroutine may Reload, and any may Find.
type List struct {
	path    string
	groups  *Groups
	text    []byte
	holders atomic.Pointer[map[chain.Hash]*Holder]
	byID    atomic.Pointer[map[string]*Holder]
	// read says that some reading has succeeded, and refused that the latest has not.
	read, refused atomic.Bool
}

// Open reads the file. Its entries may name the groups, which may be nil, and which the caller reloads.
// Beside an error it returns a list without entries, which a later Reload can fill.
func Open(path string, groups *Groups) (*List, error) {
	l := &List{path: path, groups: groups}
	l.holders.Store(&map[chain.Hash]*Holder{})
	l.byID.Store(&map[string]*Holder{})
	_, err := l.Reload()
	return l, err
}

// Reload reads the file again, and reports whether it has changed. After an error the entries stay as they were.
func (l *List) Reload() (changed bool, err error) {
	defer func() {
		l.refused.Store(err != nil)
		l.read.CompareAndSwap(false, err == nil)
	}()
	text, err := textfile.Read(l.path)
	if err != nil || bytes.Equal(text, l.text) {
		return false, err
	}
	entries, err := parse(text)
	if err != nil {
		return false, fmt.Errorf("%s: %w", l.path, err)
	}
	if i := slices.IndexFunc(entries, func(e Entry) bool { return len(e.Groups) > 0 }); i >= 0 && l.groups == nil {
		return false, fmt.Errorf("%s: holder %q has groups, which needs the setting groups", l.path, entries[i].Name)
	}
	before, after, byID := *l.holders.Load(), map[chain.Hash]*Holder{}, map[string]*Holder{}
	for _, entry := range entries {
		holder := before[entry.Hash]
		if holder == nil || !reflect.DeepEqual(holder.Entry, entry) {
			holder = &Holder{Entry: entry, listed: NewGroup("", entry.Accounts), groups: l.groups}
			holder.Valid, holder.revoke = context.WithCancel(context.Background())
		}
		after[entry.Hash], byID[entry.ID()] = holder, holder
	}
	l.text = text
	l.holders.Store(&after)
	l.byID.Store(&byID)
	for hash, holder := range before {
		if after[hash] != holder {
			holder.revoke()
		}
	}
	return true, nil
}

// Refused reports whether the latest reading failed.
func (l *List) Refused() bool { return l.refused.Load() }

// Unknown reports whether every reading since the start has failed.
func (l *List) Unknown() bool { return l != nil && !l.read.Load() }

func parse(text []byte) ([]Entry, error) {
	var f file
	err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f)
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		// The parser's own message may quote a token that was pasted in by mistake.
		line, _ := syntax.Position()
		return nil, fmt.Errorf("line %d is not a holder's name, sha256, follower, rate, connections, accounts, groups or all-accounts", line)
	} else if err != nil {
		return nil, err
	}
	names := map[chain.Hash]string{}
	for _, entry := range f.Holders {
		if err := entry.check(); err != nil {
			return nil, err
		}
		if other, taken := names[entry.Hash]; taken {
			return nil, fmt.Errorf("holders %q and %q have the same token", other, entry.Name)
		}
		names[entry.Hash] = entry.Name
	}
	return f.Holders, nil
}

// Watch reloads the file until the context ends.
func (l *List) Watch(ctx context.Context, log *slog.Logger) {
	watch(ctx, l.Reload,
		func() { log.Info("read the access file again", "holders", len(*l.holders.Load())) },
		func(err error) {
			log.Error("cannot read the access file, so the earlier tokens stay in force", "error", err)
		})
}

// watch reloads until the context ends, and tells of each change and each new error.
func watch(ctx context.Context, reload func() (bool, error), onChange func(), onError func(error)) {
	var complaint string
	for wait.For(ctx, pollInterval) {
		changed, err := reload()
		if changed {
			onChange()
		}
		if err == nil {
			complaint = ""
		} else if err.Error() != complaint {
			complaint = err.Error()
			onError(err)
		}
	}
}

// Find returns the holder of a token, or nil.
func (l *List) Find(token string) *Holder { return (*l.holders.Load())[HashOf(token)] }

// Has reports whether the token with a hash is listed.
func (l *List) Has(hash chain.Hash) bool { return (*l.holders.Load())[hash] != nil }

// Covers reports whether the token with an ID is in force, and is for an account.
func (l *List) Covers(id string, account chain.Address) bool {
	holder := (*l.byID.Load())[id]
	return holder != nil && holder.Covers(account)
}

// CoversGroup reports whether the token with an ID is in force, and is for a group as a whole.
func (l *List) CoversGroup(id, name string) bool {
	holder := (*l.byID.Load())[id]
	return holder != nil && holder.CoversGroup(name)
}

// Token returns the token that a request presents, or "". It may be a bearer token; the password of basic
// authentication, which a URL can carry; or a WebSocket subprotocol, the only header that a browser can set.
func Token(r *http.Request) string {
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	if _, password, ok := r.BasicAuth(); ok {
		return password
	}
	for offered := range strings.SplitSeq(strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ","), ",") {
		if token, ok := strings.CutPrefix(strings.TrimSpace(offered), api.TokenSubprotocol); ok {
			return token
		}
	}
	return ""
}

package database

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
)

// An announcement says that an endpoint was sent a message about a payment that was not locked yet.
type announcement struct {
	Endpoint string        `json:"endpoint"`
	Sequence uint64        `json:"sequence"`
	Account  chain.Address `json:"account,omitzero"`
	Member   chain.Address `json:"member,omitzero"`
	Payment  chain.ID      `json:"payment"`
	// These are its partial block's.
	Seq  uint64        `json:"seq"`
	Hash chain.Hash    `json:"hash"`
	Time api.Timestamp `json:"time"`
}

// An announcementLog has the announcements that may yet need a revocation. It is a file outside the database,
// because a restored database has forgotten what was sent, and the chain has forgotten what it revoked. It is safe for concurrent use.
type announcementLog struct {
	// path is empty if there is to be no file.
	path string

	mu sync.Mutex
	// open has the time, on the chain, after which to look at each again.
	open map[announcement]api.Timestamp
	// settled counts the file's lines that are no longer open. To read one of those again does no harm.
	settled int
	// borrowed are from other databases' files, which stay as they are, since their indexes may be running.
	borrowed map[announcement]bool
}

// borrowedLife is how far the final time may pass a borrowed announcement. An index that is beyond that has reviewed it in an earlier run.
const borrowedLife api.Timestamp = 24 * 60 * 60 * 1000

// load also reads the files whose names differ only after the last hyphen. The database may be a restored copy of one of theirs.
// If it is not, it lacks their endpoints, and the review passes over them.
func (l *announcementLog) load() error {
	l.open, l.borrowed = map[announcement]api.Timestamp{}, map[announcement]bool{}
	folder, name := filepath.Split(l.path)
	if prefix := name[:strings.LastIndex(name, "-")+1]; prefix != "" {
		entries, _ := os.ReadDir(filepath.Clean(folder))
		for _, entry := range entries {
			if entry.Name() != name && strings.HasPrefix(entry.Name(), prefix) {
				others, _ := readAnnouncements(folder + entry.Name()) // It may be another user's.
				for _, a := range others {
					l.open[a], l.borrowed[a] = a.Time, true
				}
			}
		}
	}
	own, err := readAnnouncements(l.path)
	for _, a := range own {
		l.open[a], l.borrowed[a] = a.Time, false
	}
	return err
}

func readAnnouncements(path string) (all []announcement, _ error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(text) {
		if a := new(announcement); json.Unmarshal(line, a) == nil { // A crash may have cut one short.
			all = append(all, *a)
		}
	}
	return all, err
}

// skipReviewed takes the final time at which a Writer begins. Without it, each start would repeat the revocations whose messages have been deleted.
func (l *announcementLog) skipReviewed(final api.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.open, func(a announcement, _ api.Timestamp) bool { return l.borrowed[a] && a.Time+borrowedLife < final })
}

func linesOf(announcements []announcement) (text []byte) {
	for i := range announcements {
		line, _ := json.Marshal(&announcements[i]) // It has only names, numbers and hashes.
		text = append(append(text, '\n'), line...)
	}
	return text
}

func (l *announcementLog) add(announcements []announcement) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range announcements {
		l.open[a] = a.Time
	}
	if l.path == "" {
		return nil
	}
	file, err := os.OpenFile(l.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(linesOf(announcements))
	return errors.Join(err, file.Close())
}

// due returns the announcements to look at once a time is final.
func (l *announcementLog) due(final api.Timestamp) (due []announcement) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for a, after := range l.open {
		if after < final {
			due = append(due, a)
		}
	}
	return due
}

func (l *announcementLog) postpone(a announcement, until api.Timestamp) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[a] = until
}

func (l *announcementLog) settle(announcements []announcement) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, a := range announcements {
		delete(l.open, a)
	}
	if l.settled += len(announcements); l.path == "" || l.settled <= len(l.open) {
		return
	}
	if draft := l.path + ".new"; os.WriteFile(draft, linesOf(slices.Collect(maps.Keys(l.open))), 0o600) == nil && os.Rename(draft, l.path) == nil {
		l.settled = 0
	}
}

// NoteSending must come before messages are sent. After an error, it is only this process that remembers them.
func (db *DB) NoteSending(e *Endpoint, messages []Message) error {
	var unlocked []announcement
	for i := range messages {
		if m := &messages[i]; m.under.Hash != (chain.Hash{}) && m.Type != api.WebhookRevoked {
			unlocked = append(unlocked, announcement{e.ID, m.Sequence, e.Account, m.Member, m.Payment, m.under.Seq, m.under.Hash, m.time})
		}
	}
	if len(unlocked) == 0 {
		return nil
	}
	return db.announced.add(unlocked)
}

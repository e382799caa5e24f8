package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"kestrel/chain"
	"kestrel/internal/index/database"
)

// A conflictNote is a file that exists while the index is in conflict, since the database may be down just when that has to be saved.
// It holds the conflict's restart. An index that cannot write it goes on without. It is safe for concurrent use.
type conflictNote struct {
	// path is empty if there is to be no file.
	path string
	log  *slog.Logger

	mu sync.Mutex
	// saved is what the file says, and warned that the latest change has failed.
	saved  database.Conflict
	warned bool
}

// load returns what an earlier run has left.
func (n *conflictNote) load() (database.Conflict, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	text, err := os.ReadFile(n.path)
	if errors.Is(err, fs.ErrNotExist) {
		return database.Conflict{}, nil
	} else if err != nil {
		return database.Conflict{}, err
	}
	n.saved = database.Conflict{Found: true}
	_, _ = fmt.Sscan(string(text), &n.saved.Restart) // A damaged file still shows that there was a conflict.
	return n.saved, nil
}

// begin is set for a caller that does not know whether there is a conflict already.
func (n *conflictNote) begin(restart chain.Epoch) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.change(withConflict(n.saved, restart))
}

func (n *conflictNote) set(conflict database.Conflict) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.change(conflict)
}

func (n *conflictNote) change(conflict database.Conflict) {
	if n.path == "" || conflict == n.saved {
		return
	}
	err := n.write(conflict)
	if err == nil {
		n.saved = conflict
	} else if !n.warned {
		n.log.Warn("cannot change the file that remembers a conflict", "error", err)
	}
	n.warned = err != nil
}

func (n *conflictNote) write(conflict database.Conflict) error {
	if !conflict.Found {
		if err := os.Remove(n.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return syncPath(filepath.Dir(n.path))
	}
	draft := n.path + ".new"
	if err := os.WriteFile(draft, fmt.Appendln(nil, uint32(conflict.Restart)), 0o600); err != nil {
		return err
	}
	return errors.Join(syncPath(draft), os.Rename(draft, n.path), syncPath(filepath.Dir(n.path)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

package index

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"kestrel/internal/index/database"
)

// A conflictNote is a file that exists while the index is in conflict, since the database may be down just when that has to be saved.
// It holds the conflict's restart and end. An index that cannot write it goes on without. It is safe for concurrent use.
// Changes are written in the background, so that a disk which hangs does not keep a conflict from the database.
type conflictNote struct {
	// path is empty if there is to be no file.
	path string
	log  *slog.Logger

	writer sync.WaitGroup

	mu sync.Mutex
	// saved is what the file says, and wanted what it is to say.
	saved, wanted database.Conflict
	// writing says that the writer runs, and warned that the latest change has failed.
	writing, warned bool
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
	_, _ = fmt.Sscan(string(text), &n.saved.Restart, &n.saved.End) // A damaged file still shows that there was a conflict.
	n.wanted = n.saved
	return n.saved, nil
}

// begin is set for a caller that does not know whether there is a conflict already.
func (n *conflictNote) begin(found database.Conflict) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.change(withConflict(n.wanted, found))
}

func (n *conflictNote) set(conflict database.Conflict) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.change(conflict)
}

// flush waits for the changes that have been made. No more may be made meanwhile.
func (n *conflictNote) flush() { n.writer.Wait() }

func (n *conflictNote) change(conflict database.Conflict) {
	n.wanted = conflict
	if n.path != "" && conflict != n.saved && !n.writing {
		n.writing = true
		n.writer.Go(n.catchUp)
	}
}

// catchUp writes until it has tried what is wanted. The next change repeats a write that has failed.
func (n *conflictNote) catchUp() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for tried := n.saved; tried != n.wanted; {
		tried = n.wanted
		warned := n.warned
		n.mu.Unlock()
		err := n.write(tried)
		if err != nil && !warned {
			n.log.Warn("cannot change the file that remembers a conflict", "error", err)
		}
		n.mu.Lock()
		if n.warned = err != nil; err == nil {
			n.saved = tried
		}
	}
	n.writing = false
}

func (n *conflictNote) write(conflict database.Conflict) error {
	if !conflict.Found {
		if err := os.Remove(n.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return syncPath(filepath.Dir(n.path))
	}
	draft := n.path + ".new"
	if err := os.WriteFile(draft, fmt.Appendln(nil, uint32(conflict.Restart), conflict.End), 0o600); err != nil {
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

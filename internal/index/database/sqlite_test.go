package database

import (
	"cmp"
	"os"
	"path/filepath"
	"testing"
)

// The tables are in the log until a checkpoint, which must work while a transaction is being written.
func TestACheckpointCopiesTheLogBesideAWriter(t *testing.T) {
	path := filepath.Join(t.TempDir(), "index.db")
	db, err := Open(Config{Source: path})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.Migrate(t.Context()); err != nil {
		t.Fatal(err)
	}
	before, errBefore := os.Stat(path)
	err = db.update(t.Context(), func(transaction) error { return db.Checkpoint(t.Context()) })
	after, errAfter := os.Stat(path)
	if err := cmp.Or(errBefore, err, errAfter); err != nil {
		t.Fatal(err)
	}
	if after.Size() <= before.Size() {
		t.Errorf("the file had %d bytes, and now has %d", before.Size(), after.Size())
	}
}

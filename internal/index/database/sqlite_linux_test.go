package database

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A hardened service may write to no folder but its own.
func TestALargeQueryNeedsNoTemporaryFile(t *testing.T) {
	db, err := Open(Config{Source: sources["sqlite"](t)})
	check(t, err)
	defer db.Close()
	before, err := filepath.Glob("/proc/self/fd/*")
	check(t, err)
	rows, err := db.reads.Query("WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT randomblob(100) AS b FROM n ORDER BY b")
	check(t, err)
	defer rows.Close()
	if !rows.Next() {
		t.Fatal("no rows:", rows.Err())
	}
	open, err := filepath.Glob("/proc/self/fd/*")
	check(t, err)
	for _, descriptor := range open {
		if path, _ := os.Readlink(descriptor); strings.HasSuffix(path, "(deleted)") && !slices.Contains(before, descriptor) {
			t.Errorf("the query has opened %s", path)
		}
	}
}

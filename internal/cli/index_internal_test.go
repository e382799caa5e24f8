package cli

import "testing"

func TestAConflictFileGoesByTheDatabaseAndNotByItsSpelling(t *testing.T) {
	file := func(source string) string {
		return (&indexCommand{TokenFile: "token", Database: source}).conflictFile()
	}
	t.Chdir(t.TempDir())
	t.Setenv("PGHOST", "one")
	sqlite, postgres := file("index.db"), file("dbname=shop password=old")
	if file("./index.db") != sqlite || file("dbname=shop password=new") != postgres {
		t.Error("one database has two files")
	}
	t.Chdir(t.TempDir())
	t.Setenv("PGHOST", "another")
	if file("index.db") == sqlite || file("dbname=shop password=old") == postgres {
		t.Error("two databases share a file")
	}
}

package cli

import (
	"path/filepath"
	"testing"
)

// Not even root can make a file in /sys.
func TestAConflictIsNotedElsewhereIfTheTokensFolderIsReadOnly(t *testing.T) {
	data := t.TempDir()
	t.Chdir(t.TempDir())
	for source, want := range map[string]string{filepath.Join(data, "index.db"): data, "postgres://db/kestrel": "."} {
		if got := (&indexCommand{TokenFile: "/sys/token", Database: source}).conflictFile(); filepath.Dir(got) != want {
			t.Errorf("with %s the note is %s", source, got)
		}
	}
}

package validator

import (
	"path/filepath"
	"testing"

	"kestrel/internal/lab/chaintest"
)

// A process gets into the record at its first vote, and may end before it has saved any progress.
func TestProgressOutlastsAProcessThatVotedOnTheSameDisk(t *testing.T) {
	const earlier = 0x1111_1111_2222_2222
	for name, c := range map[string]struct{ recorded, want uint64 }{
		"the same process": {earlier, 7},
		"the next":         {0x2222_2222_3333_3333, 7},
		"one on a copy":    {0xdddd_dddd_3333_3333, 0},
		"one on a new one": {0x4444_4444_3333_3333, 0},
	} {
		n := &node{record: &record{Boot: c.recorded}}
		n.Genesis, n.RecordPrefix = chaintest.NewNetwork(3, 2, 1000).Genesis, filepath.Join(t.TempDir(), "key")
		if err := writeProgress(n.progressPath(), progress{Boot: earlier, Locked: 7}, true); err != nil {
			t.Fatal(err)
		}
		if n.loadProgress(); n.progress.Locked != c.want {
			t.Errorf("%s: the lock is %d, want %d", name, n.progress.Locked, c.want)
		}
	}
}

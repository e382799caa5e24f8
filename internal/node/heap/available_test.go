package heap

import (
	"os"
	"testing"
	"testing/fstest"
)

func TestTheLimitOfAUnitOrItsSliceCounts(t *testing.T) {
	root := t.TempDir()
	if err := os.CopyFS(root, fstest.MapFS{
		"memory.max":                      {Data: []byte("9000\n")},
		"a.slice/memory.max":              {Data: []byte("5000\n")},
		"a.slice/free.service/memory.max": {Data: []byte("max\n")},
		"a.slice/held.service/memory.max": {Data: []byte("3000\n")},
	}); err != nil {
		t.Fatal(err)
	}
	for groups, want := range map[string]uint64{"": 9000, "0::/\n": 9000, "0::/a.slice/free.service\n": 5000, "1:cpu:/\n0::/a.slice/held.service\n": 3000} {
		if got := groupLimit(root, groups); got != want {
			t.Errorf("in %q the limit is %d, want %d", groups, got, want)
		}
	}
}

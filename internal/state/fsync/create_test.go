package fsync

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestACreatedFileIsNeverSeenHalfMadeNorReplaced(t *testing.T) {
	dir, contents := t.TempDir(), make([]byte, 8<<20)
	path, created := filepath.Join(dir, "file"), make(chan error, 1)
	go func() { created <- Create(path, contents) }()
	for len(created) == 0 {
		if info, err := os.Stat(path); err == nil && info.Size() != int64(len(contents)) {
			t.Fatalf("it was seen with %d bytes", info.Size())
		}
	}
	if err := <-created; err != nil {
		t.Fatal(err)
	}
	if err := Create(path, nil); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second one gave %v", err)
	}
	if files, _ := os.ReadDir(dir); len(files) != 1 {
		t.Errorf("the folder holds %v", files)
	}
}

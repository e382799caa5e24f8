package cli

import (
	"errors"
	"os"
	"testing"
)

func TestAValidatorKeepsNoRecordAndNoMarkerInItsDataFolder(t *testing.T) {
	o := newOperator(t)
	if err := errors.Join(os.Mkdir("disk", 0o700), os.Symlink("disk", "link")); err != nil {
		t.Fatal(err)
	}
	for _, flag := range []string{"--record-dir", "--runtime-dir"} {
		for _, folder := range []string{"disk", "disk/a/b", "link/a"} {
			o.expect("validator --config node.toml --data disk "+flag+" "+folder, "set "+flag+" to a folder outside")
		}
	}
	if err := checkOutside("--record-dir", "disk-record", "disk"); err != nil {
		t.Error(err)
	}
}

func TestNoAnchorIsMadeOnTheKeysFileSystem(t *testing.T) {
	o := newOperator(t)
	o.expect("key new new.key --anchor volume", "would share a file system")
	if _, err := os.Stat("new.key"); err == nil {
		t.Error("the key was made without its anchor")
	}
}

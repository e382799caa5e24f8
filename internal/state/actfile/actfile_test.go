package actfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
)

func TestSavingKeepsOtherFilesAndSignaturesWithOrWithoutLinks(t *testing.T) {
	defer func() { link = os.Link }()
	network := chaintest.NewNetwork(1, 1, 1).Genesis.Network
	signed := func(version uint64, signer byte) *File {
		key := chain.NewKey([32]byte{signer})
		act := &chain.Act{Chain: network.ID, Version: version, Deadline: 1, Change: &chain.SetOperators{Operators: []chain.PublicKey{chain.NewKey([32]byte{9}).Public()}}}
		act.Approve(key)
		return &File{network, act}
	}
	for name, links := range map[string]func(string, string) error{"ext4": os.Link, "FAT": func(string, string) error { return os.ErrPermission }} {
		link = links
		path := filepath.Join(t.TempDir(), "signed.act")
		if err := errors.Join(signed(1, 1).Save(path), signed(1, 2).Save(path)); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if signed(2, 1).Save(path) == nil || signed(1, 1).Create(path) == nil {
			t.Errorf("%s: the file was replaced", name)
		}
		if saved, err := Load(path); err != nil || len(saved.Act.Approvals) != 2 {
			t.Errorf("%s: got %+v and %v", name, saved, err)
		}
		if signed(2, 1).Replace(path) == nil || signed(1, 3).Replace(path) != nil {
			t.Errorf("%s: only a copy of the same act should replace it", name)
		}
		if saved, err := Load(path); err != nil || len(saved.Act.Approvals) != 1 {
			t.Errorf("%s: after a replacement, got %+v and %v", name, saved, err)
		}
	}
}

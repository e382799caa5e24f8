package actfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
)

func TestSavingKeepsOtherFilesAndSignaturesWithOrWithoutLinks(t *testing.T) {
	defer func() { link = os.Link }()
	network, err := chain.NewNetwork(chain.Genesis{Validators: []chain.PublicKey{chain.NewKey([32]byte{9}).Public()}})
	if err != nil {
		t.Fatal(err)
	}
	signed := func(version uint64, signer byte) *File {
		key := chain.NewKey([32]byte{signer})
		act := &chain.Act{Chain: network.ID, Version: version, Deadline: 1, Change: &chain.SetOperators{Operators: []chain.PublicKey{chain.NewKey([32]byte{9}).Public()}}}
		act.Approve(key)
		return &File{Network: network, Act: act}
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

func TestAChangeOfValidatorsInAnEarlierFormIsRefusedWithAdvice(t *testing.T) {
	change := &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: 1, Protocol: 1, Edits: []chain.Edit{{Kind: chain.RemoveValidator}}}}
	act := &chain.Act{Deadline: 1, Change: change}
	// Commit 4e16650 wrote neither Follows nor Overrules.
	raw := strings.Replace(fmt.Sprintf("%#x", act.Append(nil)), fmt.Sprintf("%x", change.Append(nil)), fmt.Sprintf("%x00", change.NewEpoch.Append(nil)), 1)
	_, err := parse(fmt.Appendf(nil, `{"act": {"kind": "validators", "version": 0, "raw": %q}}`, raw))
	if !errors.Is(err, chain.ErrMalformed) || !strings.Contains(err.Error(), "another build") {
		t.Errorf("got %v", err)
	}
}

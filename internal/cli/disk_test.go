package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/internal/node/validator"
	"kestrel/internal/state/store"
)

func TestADiskIsRetiredWithoutVouchersOnlyOnRequest(t *testing.T) {
	data := t.TempDir()
	disk, err := store.Open(data, chain.Hash{1}, func(*store.Store) error { return nil })
	succeed(t, err)
	succeed(t, errors.Join(disk.Close(), os.WriteFile(filepath.Join(data, "vouchers"), []byte(`{"Needed":1}`), 0o600)))
	retire, mark := []string{"disk", "retire", "--data", data}, filepath.Join(data, "retired")
	if err := run(t.Context(), retire, io.Discard); !errors.Is(err, validator.ErrEndsSealing) {
		t.Errorf("the command gives %v", err)
	}
	if _, err := os.Stat(mark); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("it has changed the folder: %v", err)
	}
	succeed(t, run(t.Context(), append(retire, "--end-sealing"), io.Discard))
	_, err = os.Stat(mark)
	succeed(t, err)
}

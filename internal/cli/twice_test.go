package cli

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
)

func TestASecondValueDoesNotReplaceTheFirst(t *testing.T) {
	key, payee := filepath.Join(t.TempDir(), "owner.key"), chain.Address{1}.String()
	if err := run(t.Context(), []string{"key", "new", key}, io.Discard); err != nil {
		t.Fatal(err)
	}
	for line, flag := range map[string]string{
		"pay --key KEY --to PAYEE --amount 1 --amount=100":                "--amount",
		"pay --key KEY --to PAYEE --to PAYEE --amount 1":                  "--to",
		"key authorize PAYEE --may pay --key KEY --limit 1 --limit 10000": "--limit",
	} {
		args := strings.Fields(strings.NewReplacer("KEY", key, "PAYEE", payee).Replace(line + " --node no-url"))
		err := run(t.Context(), args, io.Discard)
		if exit, _ := errors.AsType[exitError](err); exit.code != exitUsage || !strings.Contains(err.Error(), flag+" is given twice") {
			t.Errorf("%s: got %v, want a refusal of %s", line, err, flag)
		}
	}
}

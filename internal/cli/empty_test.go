package cli

import (
	"errors"
	"io"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
)

func TestAnEmptyValueNeverPassesForAFlagThatWasLeftOut(t *testing.T) {
	key, payee := filepath.Join(t.TempDir(), "owner.key"), chain.Address{1}.String()
	if err := run(t.Context(), []string{"key", "new", key}, io.Discard); err != nil {
		t.Fatal(err)
	}
	for line, flag := range map[string]string{
		"key|authorize|PAYEE|--may|pay|--key|KEY|--to|":            "--to",
		"key|authorize|PAYEE|--may|pay|--key|KEY|--to=":            "--to",
		"key|authorize|PAYEE|--may|pay|--key|KEY|--to|PAYEE|--to|": "--to",
		"pay|--key|KEY|--to|PAYEE|--amount|1|--purchase|":          "--purchase",
		"pay|--key|KEY|--to|PAYEE|--amount|1|--reference| ":        "--reference",
		"watch|--cursor|": "--cursor",
	} {
		args := strings.Split(strings.NewReplacer("KEY", key, "PAYEE", payee).Replace(line), "|")
		err := run(t.Context(), args, io.Discard)
		if exit, _ := errors.AsType[exitError](err); exit.code != exitUsage || !strings.Contains(err.Error(), flag+" is empty") {
			t.Errorf("%s: got %v, want a refusal of %s", line, err, flag)
		}
	}
}

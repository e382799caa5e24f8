package cli

import (
	"errors"
	"io"
	"testing"
)

func TestAnIndexWithWrongSettingsIsNotStartedAgain(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, setting := range []string{"--database=mysql://db/kestrel", "--database=postgres://db:port/kestrel", "--database=missing/index.db", "--share=2/2"} {
		err := run(t.Context(), []string{"index", "--listen=127.0.0.1:0", "--log-level=error", setting}, io.Discard)
		if exit, _ := errors.AsType[exitError](err); exit.code != exitSettings {
			t.Errorf("%s: status %d for %v", setting, exit.code, err)
		}
	}
}

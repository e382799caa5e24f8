package cli

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
)

func TestAServerShowsTheLastGoodTokenOfItsFile(t *testing.T) {
	flags := trustFlags{NodeToken: filepath.Join(t.TempDir(), "node.token")}
	log := slog.New(slog.DiscardHandler)
	if _, err := flags.renewableToken(&reloadedFiles{log: log, settingUp: true}); err == nil {
		t.Error("a new server starts without its token's file")
	}
	files := &reloadedFiles{log: log}
	token, err := flags.renewableToken(files)
	if err != nil {
		t.Fatal("a server that has run before does not start:", err)
	}
	for _, step := range []struct {
		written, shown string
		refused        float64
	}{{"typo", "", 1}, {"kestrel_old\n", "kestrel_old", 0}, {"", "kestrel_old", 1}, {"kestrel_new", "kestrel_new", 0}} {
		if err := os.WriteFile(flags.NodeToken, []byte(step.written), 0o600); err != nil {
			t.Fatal(err)
		} else if token() != step.shown || files.count() != step.refused {
			t.Errorf("with %q in the file, it shows %q, and counts %v as refused", step.written, token(), files.count())
		}
	}
}

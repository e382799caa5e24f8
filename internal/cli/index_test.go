package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"kestrel/internal/lab/realclock"
)

func TestAnIndexWithWrongSettingsIsNotStartedAgain(t *testing.T) {
	realclock.Need()
	t.Chdir(t.TempDir())
	for name, text := range map[string]string{"notes.txt": "This is no database.", "no-nodes.toml": "node = []", "no-units.toml": "webhooks-backoff = [60, 600]"} {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for _, setting := range []string{"--database=mysql://db/kestrel", "--database=postgres://db:port/kestrel", "--database=missing/index.db", "--share=2/2",
		"--archive=archive.example:7400", "--database=notes.txt", "--config=no-nodes.toml", "--config=no-units.toml"} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		t.Cleanup(cancel)
		err := run(ctx, []string{"index", "--listen=127.0.0.1:0", "--log-level=error", setting}, io.Discard)
		if exit, _ := errors.AsType[exitError](err); exit.code != exitSettings {
			t.Errorf("%s: status %d for %v", setting, exit.code, err)
		}
	}
}

func TestAListInTheFileOfSettingsIsReadAsItsFlagIs(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := os.WriteFile("index.toml", []byte("webhooks-backoff = ['1m', '1h']\narchive = ['http://a/x,y', 'http://b']"), 0o600); err != nil {
		t.Fatal(err)
	}
	var program struct {
		Index indexCommand `cmd:""`
	}
	_, err := kong.Must(&program).Parse([]string{"index", "--config=index.toml"})
	if c := program.Index; err != nil || !slices.Equal(c.WebhooksBackoff, []time.Duration{time.Minute, time.Hour}) || !slices.Equal(c.Archive, []string{"http://a/x,y", "http://b"}) {
		t.Errorf("got %v, %q and %v", c.WebhooksBackoff, c.Archive, err)
	}
}

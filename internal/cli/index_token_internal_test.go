package cli

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheOperatorsTokenEndsWithItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		token, err := followToken(t.Context(), path)
		if err != nil || token() == "" {
			t.Fatal("no token was made:", err)
		}
		for _, step := range []struct {
			change func() error
			want   string
		}{
			{func() error { return os.WriteFile(path, []byte("another\n"), 0o600) }, "another"},
			{func() error { return os.Remove(path) }, ""},
		} {
			if err := step.change(); err != nil {
				t.Fatal(err)
			} else if time.Sleep(2 * time.Second); token() != step.want {
				t.Errorf("the token is %q, and not %q", token(), step.want)
			}
		}
	})
}

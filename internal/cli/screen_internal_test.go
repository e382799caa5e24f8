package cli

import (
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestWrongSettingsForScreeningAreNamed(t *testing.T) {
	missing := filepath.Join(t.TempDir(), "list.csv")
	for want, flags := range map[string]screenFlags{
		"--deny-payers":      {DenyPayers: missing},
		"--deny-payees":      {DenyPayees: missing},
		"needs --screen-url": {ScreenUnanswered: "pass"},
		"is not a URL":       {ScreenURL: "lane:secret@127.0.0.1:8080", ScreenDeadline: time.Millisecond},
		"at most 200ms":      {ScreenURL: "http://lane:secret@127.0.0.1:8080", ScreenDeadline: time.Second},
	} {
		if _, err := flags.screen(new(caFlags)); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

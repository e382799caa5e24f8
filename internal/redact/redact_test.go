package redact

import "testing"

func TestNoSpellingOfAURLShowsItsToken(t *testing.T) {
	for text, want := range map[string]string{
		"http://x:TOKEN@host:1": "http://host:1", "ws://TOKEN@host": "ws://host", `dial "x:TOKEN@host": no`: `dial "host": no`, "unit kestrel@validator": "unit kestrel@validator",
		"http:/x:TOKEN@host": "http:/host", "http://x:TO/KEN@host": "http://host", "no flag -tkestrel_ABCDEFGHIJKLMNOPQRSTUVWXYZ": "no flag -t…", "kestrel_status failed": "kestrel_status failed",
	} {
		if got := Text(text); got != want {
			t.Errorf("%q became %q", text, got)
		}
	}
}

func TestAURLWithoutATokenIsShownWhole(t *testing.T) {
	for _, url := range []string{"http://127.0.0.1:7400", "wss://[::1]:7400/a?b=c", "https://kestrel_2", "127.0.0.1:7400"} {
		if got := URL(url); got != url {
			t.Errorf("%q became %q", url, got)
		}
	}
}

package scenario

import "fmt"

// A Mix says which kinds of payment the built-in load has. Unless it is Retail, it has only plain purchases.
type Mix string

// Retail has a fee on most payments, and holds, refunds and added keys.
const Retail Mix = "retail"

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Mix) UnmarshalText(text []byte) error {
	if *m = Mix(text); *m != Retail && *m != "plain" {
		return fmt.Errorf("a mix is plain or retail, not %q", text)
	}
	return nil
}

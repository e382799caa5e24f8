package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANewCurrencyHasAUnitUnlessThatWouldChangeAnOldChainsID(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		dir := t.TempDir()
		accounts, key := filepath.Join(dir, "accounts.csv"), w.AccountKeys[0].Public()
		succeed(t, os.WriteFile(accounts, fmt.Appendf(nil, "address,balance\n%v,1\n", w.Address(1)), 0o600))
		for flags, unit := range map[string]string{"VES": "0.01", "XCG": "0.01", "UYW": "0.0001", "VES --protocol 3": "0.000001"} {
			line := fmt.Sprintf("genesis %s/new --name n --validators %#x --accounts %s --currency %s", t.TempDir(), key[:], accounts, flags)
			w.expectOf(strings.Fields(line), 0, "unit +"+unit+"\n")
		}
	})
}

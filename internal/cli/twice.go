package cli

import (
	"fmt"

	"github.com/alecthomas/kong"
)

// checkOnce refuses a second value for a flag that takes one, since it would silently replace the first.
// A service may be given two, as a unit file overrides a default.
func checkOnce(parsed *kong.Context) error {
	if command := parsed.Selected(); command != nil && isService(command) {
		return nil
	}
	seen := map[*kong.Flag]bool{}
	for _, given := range parsed.Path {
		f := given.Flag
		if f == nil || given.Resolved || f.IsCumulative() || f.IsBool() {
			continue
		}
		if seen[f] {
			return exitError{fmt.Errorf("--%s is given twice, but takes one value", f.Name), exitUsage}
		}
		seen[f] = true
	}
	return nil
}

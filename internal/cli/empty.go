package cli

import (
	"fmt"
	"strings"

	"github.com/alecthomas/kong"
)

// checkFilled refuses an empty value on the command line, as when a script's variable is unset. It would pass
// for a flag that was left out, and so lift a limit or a safeguard.
func checkFilled(parsed *kong.Context, args []string) error {
	for i, arg := range args {
		name, value := fmt.Sprint("argument ", i+1), arg
		if flag, given, joined := strings.Cut(arg, "="); joined && strings.HasPrefix(flag, "--") {
			name, value = flag, given
		} else if i > 0 && strings.HasPrefix(args[i-1], "-") && !strings.Contains(args[i-1], "=") {
			name = args[i-1]
		}
		if strings.TrimSpace(value) == "" {
			return emptyValue(name)
		}
	}
	for _, given := range parsed.Path { // A list may have nothing but its separators.
		if f := given.Flag; f != nil && !given.Resolved && f.IsSlice() && f.Target.Len() == 0 {
			return emptyValue("--" + f.Name)
		}
	}
	return nil
}

func emptyValue(name string) error {
	return fmt.Errorf("%s is empty: give it a value, or leave it out", name)
}

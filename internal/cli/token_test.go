package cli

import "testing"

func TestAnEmptyListMakesNoTokenForEverything(t *testing.T) {
	onVirtualClock(t, func(t *testing.T, w *wallet) {
		command := []string{"token", "new", w.key + ".token", "--name", "shop"}
		w.expectOf(append(command, "--accounts", ""), exitUsage, "^$")
		w.expectOf(append(command, "--groups", ""), exitUsage, "^$")
		w.expectOf(append(command, "--groups", "acme"), 0, "acme.*sha256")
	})
}

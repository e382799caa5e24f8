package endtoend

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARunAndItsSavedReportBothMakeAPage(t *testing.T) {
	takeTurn(t)
	dir := t.TempDir()
	direct, later := filepath.Join(dir, "direct.html"), filepath.Join(dir, "later.html")
	saved := write(t, dir, "bench.json", run(t, append(strings.Fields("bench --validators 1 --rate 100 --duration 2s --json --html"), direct)...))
	run(t, "report", "--html", later, "--svg", dir, saved)

	for path, want := range map[string]string{
		direct: "kestrel bench --validators 1", later: "kestrel bench --validators 1", filepath.Join(dir, "bench.svg"): "at 100 payments a second",
	} {
		if text, err := os.ReadFile(path); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%s lacks %q: %v", path, want, err)
		}
	}
}

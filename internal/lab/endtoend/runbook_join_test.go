package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestRebuildingAValidatorThatWasAddedLaterSetsJoinOnce(t *testing.T) {
	folder, book := t.TempDir(), readRunbook()
	write(t, folder, "validator.toml", "join = true\n")
	step := strings.ReplaceAll(book.steps["Start the rebuilt validators"], "/etc/kestrel", folder)
	if output, err := exec.Command("sh", "-ec", "systemctl() { echo started; }\n"+step).CombinedOutput(); err != nil || string(output) != "started\n" {
		t.Fatalf("the step printed %q: %v", output, err)
	}
	if settings := string(must(os.ReadFile(filepath.Join(folder, "validator.toml")))); settings != "join = true\n" {
		t.Errorf("the settings are now %q", settings)
	}
}

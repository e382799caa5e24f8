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
	step := strings.ReplaceAll(book.steps["Rebuild its host"], "/etc/kestrel", folder)
	const stubs = "systemctl() { echo $1; }; mv() { :; }; rm() { :; }; kestrel() { :; }; jq() { :; }\n"
	shell := exec.Command("sh", "-ec", stubs+step)
	shell.Dir = folder
	if output, err := shell.CombinedOutput(); err != nil || string(output) != "stop\nstart\n" {
		t.Fatalf("the step printed %q: %v", output, err)
	}
	if settings := string(must(os.ReadFile(filepath.Join(folder, "validator.toml")))); settings != "join = true\n" {
		t.Errorf("the settings are now %q", settings)
	}
}

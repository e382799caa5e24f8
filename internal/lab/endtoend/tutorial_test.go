package endtoend

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
)

// tutorialStep matches what the tutorial tells its reader: to turn to a terminal, to save the next code under a name, or a block of code.
var tutorialStep = regexp.MustCompile("(?ms)\\*\\*(\\w+) terminal\\*\\*|^Save this as `([^`]+)`|^```(\\w+)\n(.*?)^```$")

// TestTutorial follows docs/tutorial.md in a copy of the repository. It changes nothing in the text but the shop's port.
func TestTutorial(t *testing.T) {
	if os.Getenv("KESTREL_TEST_NPM") == "" {
		t.Skip("it installs packages with npm, so it is left to 'scripts/test tutorial'")
	}
	takeTurn(t)
	claims := ports.From(0)
	defer claims.Release()
	shop, err := claims.Addresses(1)
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := strings.Cut(shop[0], ":")
	clone, text := copyRepository(t), strings.ReplaceAll(repositoryFile("docs/tutorial.md"), "8080", port)

	terminals := map[string]*terminal{}
	var current *terminal
	var file string
	for _, step := range tutorialStep.FindAllStringSubmatch(text, -1) {
		switch name, language, code := step[1], step[3], step[4]; {
		case name != "":
			if terminals[name] == nil {
				avoidMidnight()
				terminals[name] = openTerminal(t, clone)
			}
			current = terminals[name]
		case step[2] != "":
			file = step[2]
		case language == "js":
			write(t, clone, file, code)
		case language == "sh":
			current.enter(code)
		case language == "text":
			current.await(code)
		default:
			t.Fatalf("the tutorial has a block of %q", language)
		}
	}
	if len(terminals) != 3 {
		t.Fatalf("the tutorial asks for three terminals, and uses %d", len(terminals))
	}
}

// avoidMidnight waits for the next day if the tutorial's "today" could change under it.
func avoidMidnight() {
	const day = 24 * time.Hour
	if left := time.Until(time.Now().Truncate(day).Add(day)); left < 3*time.Minute {
		time.Sleep(left + 2*time.Second)
	}
}

// copyRepository leaves out what a fresh clone would not have.
func copyRepository(t *testing.T) string {
	clone, source := t.TempDir(), os.DirFS("../../..")
	err := fs.WalkDir(source, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(clone, name), 0o700)
		case name == ".git" || !entry.Type().IsRegular():
			return nil
		}
		content, err := fs.ReadFile(source, name)
		return cmp.Or(err, os.WriteFile(filepath.Join(clone, name), content, 0o600))
	})
	if err != nil {
		t.Fatal(err)
	}
	return clone
}

// A terminal is a shell that a test types into, and whose output it reads.
type terminal struct {
	t     *testing.T
	input io.Writer

	mu sync.Mutex
	// unread is the output after what await last matched.
	unread []byte
}

func openTerminal(t *testing.T, dir string) *terminal {
	shell, term := exec.CommandContext(t.Context(), "bash"), &terminal{t: t}
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = dir, term, term, &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }
	input, err := shell.StdinPipe()
	if err = cmp.Or(err, shell.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = shell.Wait() }) // It also waits for the shell's children, which hold its output open.
	term.input = input
	return term
}

func (term *terminal) Write(output []byte) (int, error) {
	term.mu.Lock()
	defer term.mu.Unlock()
	term.unread = append(term.unread, output...)
	return len(output), nil
}

// enter keeps the commands from reading those that are typed after them.
func (term *terminal) enter(commands string) {
	if _, err := fmt.Fprintf(term.input, "{\n%s} </dev/null\n", commands); err != nil {
		term.t.Fatal(err)
	}
}

// await waits until the terminal has shown these lines in this order. In them, … stands for any text.
func (term *terminal) await(lines string) {
	term.t.Helper()
	wildcards := strings.NewReplacer("…", ".*?", "\n", "(?s:.*?)")
	pattern := regexp.MustCompile(wildcards.Replace(regexp.QuoteMeta(lines)))
	for deadline := time.Now().Add(8 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		term.mu.Lock()
		output := term.unread
		found := pattern.FindIndex(output)
		if found != nil {
			term.unread = output[found[1]:]
		}
		term.mu.Unlock()
		if found != nil {
			return
		}
		if time.Now().After(deadline) {
			term.t.Fatalf("the tutorial promises\n%s\nbut the terminal shows\n%s", lines, output)
		}
	}
}

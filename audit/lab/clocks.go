package lab

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// clockVariable names the file from which a program made by Build takes its wall clock's error.
const clockVariable = "AUDIT_CLOCK"

const (
	readsTheClock = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	mapsTheError  = `
var auditError = new(int64)

func init() {
	if path, ok := syscall.Getenv("` + clockVariable + `"); ok {
		file, _ := syscall.Open(path, syscall.O_RDONLY, 0)
		page, _ := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
		auditError = (*int64)(unsafe.Pointer(&page[0]))
	}
}
`
)

// Build compiles a program with one change to Go's library: time.Now adds the seconds in a file that the lab writes.
// Processes on one machine share a wall clock, and this sets it wrong for one of them without that program's help.
func Build(source, binary string) error {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return err
	}
	original := filepath.Join(string(bytes.TrimSpace(root)), "src", "time", "time.go")
	code, err := os.ReadFile(original)
	if err != nil {
		return err
	}
	if !bytes.Contains(code, []byte(readsTheClock)) {
		return errors.New("this version of Go reads the clock in another way")
	}
	code = bytes.Replace(code, []byte(readsTheClock), []byte(readsTheClock+"\tsec += *auditError\n"), 1)
	code = bytes.Replace(code, []byte(`_ "unsafe"`), []byte("\"syscall\"\n\"unsafe\""), 1)
	dir, err := os.MkdirTemp("", "audit")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	changed, list := filepath.Join(dir, "time.go"), filepath.Join(dir, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
	if err = errors.Join(err, os.WriteFile(changed, append(code, mapsTheError...), 0o600), os.WriteFile(list, overlay, 0o600)); err != nil {
		return err
	}
	if output, err := exec.Command("go", "build", "-overlay", list, "-o", binary, source).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

func (l *Lab) setClocks(ahead time.Duration, nodes ...int) {
	for _, i := range nodes {
		file, err := os.OpenFile(l.path(i, "clock"), os.O_WRONLY|os.O_CREATE, 0o600)
		if err == nil {
			err = errors.Join(binary.Write(file, binary.NativeEndian, int64(ahead.Seconds())), file.Close())
		}
		l.note(err)
	}
}

// confirmClock makes sure that a validator's clock is wrong, so that the fault cannot pass by doing nothing.
func (l *Lab) confirmClock(validator int) {
	var seconds float64
	_, rest, _ := bytes.Cut(fetch("GET", l.URLs[validator]+"/metrics", ""), []byte("\nkestrel_clock_error_seconds "))
	if _, err := fmt.Sscan(string(rest), &seconds); err != nil || seconds*seconds < 1 {
		l.note(fmt.Errorf("node %d's clock is not wrong: make the program with 'audit build'", validator))
	}
}

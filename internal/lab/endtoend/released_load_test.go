package endtoend

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"time"

	"kestrel/internal/lab/history"
	"kestrel/internal/wait"
)

const (
	// The previous release's load cannot be told to finish, so it runs in shifts of this length.
	loadShift = 12 * time.Second
	// loadAfterSteps is the least time for which the load outlasts the steps.
	loadAfterSteps = 5 * time.Second
)

// A releasedLoad is one process of either build's load.
type releasedLoad struct {
	*exec.Cmd
	report  strings.Builder
	history string
}

// underLoad takes some steps while the previous release's clients pay, and then others while this build's do. It checks all that they sent and got back.
func (n *releasedNetwork) underLoad(withPrevious, withPresent func()) {
	n.t.Helper()
	n.faults = []history.Fault{}
	check := []string{"check"}
	for _, load := range n.loadDuring(n.previous, withPrevious) {
		check = append(check, n.finishLoad(load))
	}
	for _, load := range n.loadDuring(program, withPresent) {
		check = append(check, n.finishLoad(load))
	}
	// The recorded chain must reach past every shift, and none of them knew that it would be the last.
	check = append(check, n.finishLoad(n.startLoad(program, time.Second, "--genesis", "genesis")))
	n.mustRun(program, append(check, "--faults", write(n.t, n.dir, "faults.json", string(must(json.Marshal(n.faults)))))...)
}

// loadDuring has each shift begin as the one before it ends, for as long as the steps take. The last is still running when it returns.
func (n *releasedNetwork) loadDuring(build string, steps func()) (shifts []*releasedLoad) {
	earlier, _ := os.ReadFile(filepath.Join(n.dir, "load.log")) // There is none before the first load.
	shifts = append(shifts, n.startLoad(build, loadShift))
	began := n.awaitProgress(len(earlier))
	stepping, done := context.WithCancel(n.t.Context())
	var scheduler sync.WaitGroup
	defer scheduler.Wait()
	defer done()
	scheduler.Go(func() {
		for start := began.Truncate(time.Second).Add(loadShift); ; start = start.Add(loadShift) {
			next := n.startLoad(build, loadShift, "--start", fmt.Sprint(start.Unix()))
			if !wait.Until(stepping, start.Add(-loadAfterSteps)) {
				_ = next.Process.Kill() // It has sent nothing yet.
				_ = next.Wait()
				return
			}
			shifts = append(shifts, next)
		}
	})
	steps()
	n.t.Logf("the steps took %v", time.Since(began))
	done()
	scheduler.Wait()
	return shifts
}

func (n *releasedNetwork) startLoad(build string, duration time.Duration, flags ...string) *releasedLoad {
	load := &releasedLoad{history: filepath.Join(n.t.TempDir(), "history")}
	load.Cmd = n.command(build, append([]string{
		"load", "--validators", n.urls(founders...), "--readers", n.urls("r0"), "--clients", "shipped", "--go-client-percent", "20",
		"--rate", "300", "--duration", duration.String(), "--history", load.history, "--json",
	}, append(flags, n.firstLoad...)...)...)
	n.firstLoad = nil
	progress := n.openLog("load")
	defer progress.Close()
	load.Stdout, load.Stderr = &load.report, progress
	return must(load, load.Start())
}

// finishLoad waits for a load's end, and returns the path of its history.
func (n *releasedNetwork) finishLoad(load *releasedLoad) string {
	n.t.Helper()
	if err := load.Wait(); err != nil {
		n.t.Fatalf("the load: %v\n%s", err, &load.report)
	}
	soundReport(n.t, load.report.String())
	return load.history
}

// awaitProgress waits for a load to report after an offset in the log, and returns when it began.
func (n *releasedNetwork) awaitProgress(offset int) time.Time {
	log, report := filepath.Join(n.dir, "load.log"), regexp.MustCompile(`(\d+s)  offered`)
	for launched := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		if first := report.FindSubmatch(must(os.ReadFile(log))[offset:]); first != nil {
			return time.Now().Add(-must(time.ParseDuration(string(first[1]))))
		}
		if time.Since(launched) > 90*time.Second {
			n.t.Fatal("the load did not begin")
		}
	}
}

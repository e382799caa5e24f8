package lab

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/audit/check"
	"kestrel/audit/record"
)

const reachesTheEnd = "6 a stream reaches the end"

// A doorway puts proxies between the recorder and the nodes, and numbers the connections through them from 1.
type doorway struct {
	wires
	urls  []string
	count atomic.Int64
	calls sync.Map // has the numbers of the connections for calls
}

func (d *doorway) open(ctx context.Context, t *testing.T, targets []string) {
	d.heal()
	for _, target := range targets {
		address, err := d.proxy(ctx, 0, strings.TrimPrefix(target, "http://"), d.number)
		if err != nil {
			t.Fatal(err)
		}
		d.urls = append(d.urls, "http://"+address)
	}
}

func (d *doorway) number(request []byte) int {
	n := int(d.count.Add(1))
	if strings.Contains(string(request), "User-Agent: "+record.ForCalls) {
		d.calls.Store(n, true)
	}
	return n
}

// silence makes the present connections carry nothing ever again, not even their end.
func (d *doorway) silence(spareCalls bool) {
	last := int(d.count.Load())
	d.set(func(from, to int) bool {
		_, forCalls := d.calls.Load(from + to)
		return from+to <= last && (!spareCalls || !forCalls)
	})
}

// recordAround records three validators and a read node for long enough after a fault that a ping has gone unanswered.
func recordAround(t *testing.T, binary string, fault func(*Lab, *doorway)) check.Report {
	t.Parallel()
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "record")
	l, err := Start(ctx, binary, t.TempDir(), 3, 1, Options{})
	defer showLogsIfFailed(t, l)
	defer func() { must(t, l.Stop()) }()
	must(t, err)
	var door doorway
	door.open(ctx, t, l.URLs)
	log, err := record.Create(path)
	must(t, err)
	must(t, record.Run(ctx, record.Config{Validators: door.urls[:3], Readers: door.urls[3:], Rate: 10, Seed: 1}, log, func() error {
		Sleep(ctx, 2*time.Second)
		fault(l, &door)
		Sleep(ctx, 25*time.Second)
		return l.settle(ctx)
	}))
	must(t, log.Close())
	entries, err := record.Read(path)
	must(t, err)
	return check.Check(entries, record.Opening(), 0, check.Crowd{})
}

func showLogsIfFailed(t *testing.T, l *Lab) {
	if !t.Failed() {
		return
	}
	for _, node := range l.all() {
		if log, err := os.ReadFile(l.path(node, "log")); err == nil {
			t.Logf("the log of node %d ends:\n%s", node, log[max(0, len(log)-4000):])
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestASilentStreamIsAFindingOnlyIfItsNodeStayedInReach(t *testing.T) {
	if testing.Short() {
		t.Skip("runs real processes")
	}
	binary := filepath.Join(t.TempDir(), "kestrel")
	if output, err := exec.Command("go", "build", "-o", binary, "../../cmd/kestrel").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	t.Run("power loss on all", func(t *testing.T) {
		report := recordAround(t, binary, func(l *Lab, door *doorway) {
			door.silence(false)
			l.kill(l.all()...)
			l.start(l.all()...)
		})
		if len(report.Wrong) > 0 || report.Late[reachesTheEnd] != nil {
			t.Error(report)
		}
	})
	t.Run("nodes that answer all but their subscribers", func(t *testing.T) {
		report := recordAround(t, binary, func(l *Lab, door *doorway) { door.silence(true) })
		if len(report.Late[reachesTheEnd]) != 4 {
			t.Error(report)
		}
	})
}

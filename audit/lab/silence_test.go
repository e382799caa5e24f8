package lab

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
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
}

func (d *doorway) open(ctx context.Context, t *testing.T, targets []string) {
	d.heal()
	for _, target := range targets {
		address, err := d.proxy(ctx, 0, strings.TrimPrefix(target, "http://"), func([]byte) int { return int(d.count.Add(1)) })
		if err != nil {
			t.Fatal(err)
		}
		d.urls = append(d.urls, "http://"+address)
	}
}

// silence makes the present connections, but for the first few, carry nothing ever again, not even their end.
func (d *doorway) silence(spared int) {
	last := int(d.count.Load())
	d.set(func(from, to int) bool { return spared < from+to && from+to <= last })
}

// recordAround records three validators and a read node for long enough after a fault that a ping has gone unanswered.
func recordAround(t *testing.T, binary string, fault func(*Lab, *doorway)) check.Report {
	t.Parallel()
	ctx, path := t.Context(), filepath.Join(t.TempDir(), "record")
	l, err := Start(ctx, binary, t.TempDir(), 3, 1, Options{})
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
			door.silence(0)
			l.kill(l.all()...)
			l.start(l.all()...)
		})
		if len(report.Wrong) > 0 || report.Late[reachesTheEnd] != nil {
			t.Error(report)
		}
	})
	t.Run("nodes that answer all but their subscribers", func(t *testing.T) {
		// The recorder's first connection to each node is the one for calls.
		report := recordAround(t, binary, func(l *Lab, door *doorway) { door.silence(len(l.URLs)) })
		if len(report.Late[reachesTheEnd]) != 4 {
			t.Error(report)
		}
	})
}

package validator

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/recovery"
	"kestrel/internal/state/store"
)

func TestAMarkerCountsOnlyIfItIsWholeAndFromThisBoot(t *testing.T) {
	uptime := osClock{}.Uptime
	marker := must(openMarkerFile(t.TempDir(), chain.Hash{1}, 2))
	defer marker.file.Close()
	if marker.read(uptime(), uptime()) != nil {
		t.Error("an empty file counts")
	}
	record := markerRecord{SyncMarker: chainlog.SyncMarker{Boot: 3, Ticket: 4}, Uptime: uptime() - time.Second, ChainTime: time.Hour}
	if err := marker.write(record); err != nil {
		t.Fatal(err)
	}
	got := marker.read(record.Uptime+time.Minute, uptime())
	if got == nil || got.Age != time.Minute || got.SyncMarker != record.SyncMarker || got.ChainTime.Before(time.Unix(3601, 0)) {
		t.Errorf("a good marker reads as %+v", got)
	}
	if rebooted := (markerFile{file: marker.file, bootID: []byte("another boot")}); rebooted.read(record.Uptime, uptime()) != nil {
		t.Error("a marker from another boot counts")
	}
	must(marker.file.WriteAt([]byte{0xff}, 15))
	if marker.read(record.Uptime, uptime()) != nil {
		t.Error("a damaged marker counts")
	}
}

func TestARuntimeFolderThatOthersCanWriteIsNotUsed(t *testing.T) {
	dir := t.TempDir()
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	if _, err := openMarkerFile(dir, chain.Hash{}, 0); err == nil {
		t.Error("it was used")
	}
}

// expectWait waits until a validator says that it waits for these others, and what to do.
func (n *network) expectWait(v int, absent ...int) {
	n.t.Helper()
	n.eventually(func() error {
		var status api.Status
		err := n.members[v].Call(n.t.Context(), api.MethodStatus, nil, &status)
		if err == nil && (status.Voting || !slices.Equal(status.WaitingFor, absent) || !strings.Contains(status.Reason, "Bring them back")) {
			err = fmt.Errorf("validator %d says %+v", v, status)
		}
		return err
	})
}

func TestRestartsOfABareMajority(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(2, 2)
		n.pay(0, 0)
		n.pay(1, 1)
		n.stop(2)
		restartBoth := func(meanwhile func(m *member) error) {
			t.Helper()
			for v := range 2 {
				n.stop(v)
			}
			for v := range 2 {
				if err := meanwhile(n.members[v]); err != nil {
					t.Fatal(err)
				}
				n.start(v)
			}
		}
		payThroughBoth := func() { n.pay(0, 0); n.pay(1, 1) }

		t.Log("the processes restart, and their markers prove their disks")
		restartBoth(func(*member) error { return nil })
		payThroughBoth()
		if err := RetireDisk(n.members[0].dir); !errors.Is(err, store.ErrInUse) {
			t.Errorf("retiring the disk of a running validator gave %v", err)
		}
		if must(n.order(t.Context(), recovery.Order{})) {
			t.Error("a chain that runs needed an order")
		}

		for name, loseProof := range map[string]func(*member) error{
			"the hosts reboot":      func(m *member) error { return os.RemoveAll(m.runtimeDir) },
			"the markers expire":    func(*member) error { time.Sleep(16 * time.Minute); return nil },
			"the disks are retired": func(m *member) error { return RetireDisk(m.dir) },
		} {
			t.Log(name)
			restartBoth(loseProof)
			time.Sleep(3 * time.Second) // long enough to have rejoined, if they were going to
			for v := range 2 {
				n.expectWait(v, 2)
			}
			n.start(2)
			n.resume(recovery.Order{})
			payThroughBoth()
			n.stop(2)
		}
		n.start(2)
		n.expectPaid(2, 11)
	})
}

func TestAValidatorSaysWhoHasStoppedForARestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2)
		n.pay(0, 0)
		n.stop(1)
		n.consentToRestart(0)
		n.expectPage(n.members[0].url+"/readyz", http.StatusServiceUnavailable, "run release 0.3.0 on this folder")
		if err := os.RemoveAll(n.members[1].runtimeDir); err != nil {
			t.Fatal(err)
		}
		n.start(1)
		n.expectPage(n.members[1].url+"/readyz", http.StatusServiceUnavailable, "Validators [0] have stopped for a restart")
	})
}

func TestAnOrderIsNeitherAdvisedNorAcceptedWithoutAMajority(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		for v := range 3 {
			n.stop(v)
		}
		for _, proven := range []bool{true, false} {
			if !proven {
				if err := os.RemoveAll(n.members[0].runtimeDir); err != nil {
					t.Fatal(err)
				}
			}
			n.start(0)
			n.expectOrderFails(recovery.Order{}, "a majority is missing")
			n.eventually(func() error {
				var status api.Status
				err := n.members[0].Call(t.Context(), api.MethodStatus, nil, &status)
				if err == nil && (!strings.Contains(status.Reason, "a majority is missing") || strings.Contains(status.Reason, "kestrel resume")) {
					err = fmt.Errorf("proven %v: the reason is %q", proven, status.Reason)
				}
				return err
			})
			n.stop(0)
		}
	})
}

package validator

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/store"
)

func TestAMarkerCountsOnlyIfItIsWholeRecentAndFromThisBoot(t *testing.T) {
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
	got := marker.read(record.Uptime+consensus.MarkerLifetime, uptime())
	if got == nil || got.SyncMarker != record.SyncMarker || got.ChainTime.Before(time.Unix(3601, 0)) {
		t.Errorf("a good marker reads as %+v", got)
	}
	if marker.read(record.Uptime+consensus.MarkerLifetime+1, uptime()) != nil {
		t.Error("an old marker counts")
	}
	if rebooted := (markerFile{marker.file, []byte("another boot")}); rebooted.read(record.Uptime, uptime()) != nil {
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

// expectWait waits until a validator says that it waits for these others, and how to override that.
func (n *network) expectWait(v int, absent ...int) {
	n.t.Helper()
	n.eventually(func() error {
		var status api.Status
		err := n.members[v].Call(n.t.Context(), api.MethodStatus, nil, &status)
		if err == nil && (status.Voting || !slices.Equal(status.WaitingFor, absent) || !strings.Contains(status.Reason, "kestrel disk trust")) {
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
		if _, err := TrustDisk(t.Context(), n.members[0].dir); err == nil {
			t.Error("a validator that does not wait took the order to trust its disk")
		}

		for name, loseProof := range map[string]func(*member) error{
			"the hosts reboot":      func(m *member) error { return os.RemoveAll(m.runtimeDir) },
			"the disks are retired": func(m *member) error { return RetireDisk(m.dir) },
		} {
			t.Log(name)
			restartBoth(loseProof)
			time.Sleep(3 * time.Second) // long enough to have rejoined, if they were going to
			for v := range 2 {
				n.expectWait(v, 2)
			}
			for v := range 2 {
				if _, err := TrustDisk(t.Context(), n.members[v].dir); err != nil {
					t.Fatal(err)
				}
			}
			payThroughBoth()
		}
		n.start(2)
		n.expectPaid(2, 9)
	})
}

func TestAValidatorSaysWhoHasStoppedForARestartAndTakesItsOperatorsWord(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 2)
		n.pay(0, 0)
		n.stop(1)
		n.consentToRestart(0)
		if err := os.RemoveAll(n.members[1].runtimeDir); err != nil {
			t.Fatal(err)
		}
		n.start(1)
		n.expectPage(n.members[1].url+"/readyz", http.StatusServiceUnavailable, "validators [0] have stopped for a restart")
		if _, err := TrustDisk(t.Context(), n.members[1].dir); err != nil {
			t.Error(err)
		}
	})
}

func TestTrustingADiskIsNeitherAdvisedNorAcceptedWithoutAMajority(t *testing.T) {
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
			if _, err := TrustDisk(t.Context(), n.members[0].dir); err == nil {
				t.Errorf("proven %v: the order was accepted", proven)
			}
			n.eventually(func() error {
				var status api.Status
				err := n.members[0].Call(t.Context(), api.MethodStatus, nil, &status)
				if err == nil && (!strings.Contains(status.Reason, "a majority is missing") || strings.Contains(status.Reason, "disk trust")) {
					err = fmt.Errorf("proven %v: the reason is %q", proven, status.Reason)
				}
				return err
			})
			n.stop(0)
		}
	})
}

func TestListsOfValidatorsAreShortened(t *testing.T) {
	if got := listValidators([]chain.Validator{0, 1, 2, 5, 7, 8}); got != "0-2, 5, 7-8" {
		t.Error(got)
	}
}

func TestAnOrderWhoseCommandWasKilledIsNotObeyedLater(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		n.stop(2)
		n.stop(0)
		n.stop(1)
		if err := os.RemoveAll(n.members[0].runtimeDir); err != nil {
			t.Fatal(err)
		}
		n.start(0)
		time.Sleep(time.Second)
		if err := writeJSON(filepath.Join(n.members[0].dir, trustFile), trustOrder{Until: time.Now().Add(orderLifetime)}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(orderLifetime + time.Second)
		n.start(1)
		time.Sleep(5 * time.Second)
		n.expectWait(0, 2)
	})
}

// Validator 0 moves to another host, where it needs its operator's word. Validator 2 never hears of that.
func TestAStandInThatIsTrustedOutwaitsTheMarkerOfTheFirstHost(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 3)
		n.pay(0, 0)
		n.stop(0)
		n.stop(2)
		m, copied := n.members[0], filepath.Join(t.TempDir(), "copy")
		n.check(os.CopyFS(copied, os.DirFS(m.dir)))
		dir, runtimeDir := m.dir, m.runtimeDir
		m.dir, m.runtimeDir = copied, t.TempDir()
		n.start(0)
		n.expectWait(0, 2)
		must(TrustDisk(t.Context(), m.dir))
		n.pay(0, 0)
		n.stop(0)
		n.stop(1)
		m.dir, m.runtimeDir = dir, runtimeDir
		n.start(0)
		n.start(2)
		time.Sleep(5 * time.Second)
		n.expectWait(0, 1)
		n.start(1)
		n.expectPaid(0, 2)
	})
}

// The stored folders of format 5 are from a build that kept no records, and those of format 8 from one that did.
// Either may be a backup on a host that the validator has left, and that has not rebooted since.
func TestAnExpiredMarkerDoesNotStandInForARecord(t *testing.T) {
	for name, format := range map[string]int{"an upgrade": 5, "a record that was removed": 8} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				dir, runtimeDir, records := unpack(t, fmt.Sprintf("testdata/folders/%d.zip", format)), t.TempDir(), t.TempDir()
				data, chainID := filepath.Join(dir, "0"), chaintest.NewNetwork(1, 2, 0).Network.ID
				s := must(store.OpenReadOnly(data, chainID))
				row, marker := chain.NewDecoder(must(s.Get(store.Raft, 0))), must(openMarkerFile(runtimeDir, chainID, 0))
				last := markerRecord{SyncMarker: chainlog.SyncMarker{Boot: row.Uint64(), Ticket: chainlog.Ticket(row.Uint64())}}
				if err := errors.Join(marker.write(last), marker.file.Close(), s.Close()); err != nil {
					t.Fatal("cannot prepare the host:", err)
				}
				time.Sleep(2 * storedFolderAge)
				n := startPrepared(t, dir, func(_ int, config *Config) {
					config.RuntimeDir, config.RecordPrefix = runtimeDir, filepath.Join(records, "key")
				})
				time.Sleep(10 * time.Second)
				n.expectReason(0, "counts as empty without the record")
			})
		})
	}
}

// startPrepared starts a sole validator without 'disk init', which would raise the format of its folder.
func startPrepared(t *testing.T, dir string, adjust func(int, *Config)) *network {
	memory := memnet.New()
	n := &network{Network: chaintest.NewNetwork(1, 2, 0), t: t, net: memory, peers: memory.Addresses(1), members: []*member{{dir: filepath.Join(dir, "0")}}}
	n.adjust = append(n.adjust, adjust)
	n.start(0)
	t.Cleanup(func() { n.stop(0) })
	return n
}

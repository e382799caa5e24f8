package validator

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
)

func TestAPreparedFolderCanBeRenamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n, prepared := newNetwork(t, 1), t.TempDir()
		n.stop(0)
		n.loseDisk(0)
		n.check(InitDisk(prepared, n.Genesis.Network.ID))
		n.check(os.Rename(prepared, n.members[0].dir))
		n.start(0)
		n.pay(0, 0)
	})
}

func TestAPermissionForTheFirstStartDoesNotComeBackWithABackup(t *testing.T) {
	restamp := func(edit func(*permissionStamp)) func(*network, string) {
		return func(n *network, path string) {
			var stamp permissionStamp
			n.check(readJSON(path, &stamp))
			edit(&stamp)
			n.check(os.WriteFile(path, must(json.Marshal(stamp)), 0o644))
		}
	}
	for name, lapse := range map[string]func(n *network, stampPath string){
		"in another boot": restamp(func(s *permissionStamp) { s.HostBoot += "earlier" }),
		"in other files":  restamp(func(s *permissionStamp) { s.FileBorn-- }),
		"from another path": func(n *network, path string) {
			original := n.t.TempDir()
			n.check(InitDisk(original, n.Genesis.Network.ID))
			n.check(os.Rename(filepath.Join(original, stampFile), path))
			restamp(func(s *permissionStamp) { s.FileBorn-- })(n, path)
		},
		"a day later":     func(*network, string) { time.Sleep(permissionLifetime + time.Second) },
		"without a stamp": func(n *network, path string) { n.check(os.Remove(path)) },
	} {
		memnet.Run(t, name, func(t *testing.T) {
			n := newNetwork(t, 1)
			n.stop(0)
			n.loseDisk(0)
			dir := n.members[0].dir
			n.check(InitDisk(dir, n.Genesis.Network.ID))
			lapse(n, filepath.Join(dir, stampFile))
			n.start(0)
			time.Sleep(10 * time.Second)
			n.expectReason(0, "no permission to begin a chain")
			n.stop(0)
			n.check(InitDisk(dir, n.Genesis.Network.ID))
			time.Sleep(permissionLifetime - time.Second)
			n.start(0)
			n.pay(0, 0)
		})
	}
}

func TestAValidatorSaysWhyItsPermissionHasLapsed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		n := newNetwork(t, 1)
		n.stop(0)
		n.loseDisk(0)
		n.check(InitDisk(n.members[0].dir, n.Genesis.Network.ID))
		time.Sleep(permissionLifetime + time.Second)
		for range 2 { // the first start takes the permission from the store
			n.start(0)
			n.expectReason(0, "permission has lapsed, because it was given over a day ago")
			n.stop(0)
		}
	})
}

package validator

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/state/fsync"
)

// permissionLifetime is how long after 'disk init' a validator may be started with the permission. One that is running keeps it.
const permissionLifetime = 24 * time.Hour

// A permissionStamp is the contents of stampFile. It says where and when the first start was permitted.
//
// The permission itself is in the store, and so in every backup from before its use, from which the founders would begin a second chain.
// An image of the host comes back in another boot, and a copy that is put back has other files. A move to another volume makes such a copy too, and a rename does not.
type permissionStamp struct {
	At time.Time
	// HostBoot and FileBorn are left out where the system does not tell them. The second is of stampFile itself.
	HostBoot string `json:",omitempty"`
	FileBorn int64  `json:",omitempty"`
}

func newStamp(path string) permissionStamp {
	boot, _ := hostBootID()
	return permissionStamp{At: time.Now(), HostBoot: string(boot), FileBorn: birthTime(path)}
}

func stampPermission(data string) error {
	path := filepath.Join(data, stampFile)
	if err := removeIfPresent(path); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(newStamp(path)), file.Sync(), file.Close(), fsync.Folder(data))
}

// checkStamp says why a permission in the folder would not count, or returns nil.
func checkStamp(data string) error {
	var stamp permissionStamp
	path := filepath.Join(data, stampFile)
	switch err, now := readJSON(path, &stamp), newStamp(path); {
	case err != nil:
		return err
	case stamp.HostBoot != now.HostBoot:
		return errors.New("it was given on another host, or before this one booted")
	case stamp.FileBorn != now.FileBorn:
		return errors.New("this folder is a copy of the one that was prepared")
	case now.At.Sub(stamp.At).Abs() > permissionLifetime:
		return errors.New("it was given over a day ago")
	}
	return nil
}

// mayBeginChain reports whether a permission for the first start still counts, if the store has one. Only until the core exists may it be called.
func (n *node) mayBeginChain() bool {
	if n.record.saysBegun() {
		return false
	}
	err := checkStamp(n.Data)
	if err != nil && !errors.Is(err, os.ErrNotExist) && n.record == nil && n.replica.Tips().Locked.Seq == 0 {
		n.Log.Warn("the permission for a first start has lapsed, since the chain may have begun meanwhile", "because", err)
		n.permissionLapse.Store(&err)
	}
	return err == nil
}

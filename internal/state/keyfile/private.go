package keyfile

import (
	"io/fs"
	"os"
	"slices"
)

// An account is a user of the operating system.
type account struct {
	uid    int
	groups []int
}

func thisProcess() account {
	groups, _ := os.Getgroups() // Without them, fewer files are accepted.
	return account{os.Geteuid(), append(groups, os.Getegid())}
}

// isPrivate reports whether a file is closed to other users. Kubernetes gives a container its files through a group,
// so two such forms count: root's file that one of our groups may read, and our own in the group that has our number.
func (a account) isPrivate(mode fs.FileMode, uid, gid int) bool {
	forbidden := fs.FileMode(0o077)
	switch {
	case a.uid == 0 && gid == 0 || !slices.Contains(a.groups, gid):
	case uid == 0:
		forbidden = 0o037
	case uid == a.uid && gid == a.uid:
		forbidden = 0o007
	}
	return mode&forbidden == 0
}

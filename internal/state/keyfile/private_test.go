package keyfile

import (
	"io/fs"
	"testing"
)

func TestASecretMayBeReadThroughAContainersGroup(t *testing.T) {
	me := account{uid: 65532, groups: []int{65532, 2000}}
	for name, c := range map[string]struct {
		mode     fs.FileMode
		uid, gid int
		private  bool
	}{
		"a mounted secret":             {0o440, 0, 65532, true},
		"one with a further group":     {0o440, 0, 2000, true},
		"our own file, after fsGroup":  {0o660, 65532, 65532, true},
		"a secret that all can read":   {0o644, 0, 65532, false},
		"one that its group can write": {0o660, 0, 2000, false},
		"one of another group":         {0o440, 0, 7, false},
		"our own, in a shared group":   {0o640, 65532, 2000, false},
		"another user's":               {0o640, 7, 65532, false},
	} {
		if me.isPrivate(c.mode, c.uid, c.gid) != c.private {
			t.Errorf("%s: private is not %t", name, c.private)
		}
	}
}

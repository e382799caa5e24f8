package heap

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestTheTightestLimitOnTheProcessCounts(t *testing.T) {
	const host, hostFree = 100 << 10, 50 << 10
	type files map[string]string
	const unit, oldUnit = "1:cpu:/\n0::/a.slice/b.service\n", "4:memory:/a.slice/b.service\n1:name=systemd:/c\n0::/c\n"
	for name, c := range map[string]struct {
		groups string
		files  files
		want   room
	}{
		"none":          {unit, files{"groups/a.slice/b.service/memory.max": "max\n"}, room{host, hostFree}},
		"a container's": {"0::/\n", files{"groups/memory.max": "9000\n"}, room{9000, 9000}},
		"a container's, whose groups are unknown": {"", files{"groups/memory.max": "9000\n"}, room{9000, 9000}},
		"a unit's":   {unit, files{"groups/a.slice/memory.max": "5000\n", "groups/a.slice/b.service/memory.max": "3000\n"}, room{3000, 3000}},
		"a slice's":  {unit, files{"groups/memory.max": "9000\n", "groups/a.slice/memory.max": "5000\n"}, room{5000, 5000}},
		"MemoryHigh": {unit, files{"groups/a.slice/b.service/memory.high": "3000\n", "groups/a.slice/b.service/memory.current": "100\n"}, room{host, 2900}},
		"a slice that others use": {unit, files{
			"groups/a.slice/memory.max": "8000\n", "groups/a.slice/memory.current": "7500\n", "groups/a.slice/memory.stat": "anon 7000\ninactive_file 300\nactive_file 200\n",
		}, room{8000, 1000}},
		"a unit's in version 1": {oldUnit, files{
			"groups/memory/memory.limit_in_bytes": "9223372036854771712\n", "groups/memory/a.slice/b.service/memory.limit_in_bytes": "3000\n",
			"groups/memory/a.slice/b.service/memory.usage_in_bytes": "900\n", "groups/memory/a.slice/b.service/memory.stat": "active_file 1\ntotal_active_file 400\n",
		}, room{3000, 2500}},
		"a container's in version 1": {oldUnit, files{"groups/memory/memory.limit_in_bytes": "4000\n"}, room{4000, 4000}},
		"LimitAS": {unit, files{
			"proc/7/limits": "Limit  Soft Limit  Hard Limit  Units\nMax data size  unlimited  unlimited  bytes\nMax address space  8192  8192  bytes\n", "proc/7/status": "VmSize:\t2 kB\n",
		}, room{8192, 6144}},
	} {
		tree, root := fstest.MapFS{"proc/meminfo": {Data: []byte("MemTotal: 100 kB\nMemAvailable: 50 kB\n")}, "proc/7/cgroup": {Data: []byte(c.groups)}}, t.TempDir()
		for path, text := range c.files {
			tree[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if err := os.CopyFS(root, tree); err != nil {
			t.Fatal(err)
		}
		if err := os.Symlink("7", filepath.Join(root, "proc", "self")); err != nil {
			t.Fatal(err)
		}
		if got := roomOf(filepath.Join(root, "proc"), filepath.Join(root, "groups")); got != c.want {
			t.Errorf("with the limit %q there is room for %+v, want %+v", name, got, c.want)
		}
	}
}

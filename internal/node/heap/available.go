package heap

import (
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// Available returns how many more bytes this process could use, by the machine, by its container or unit, and by its own limits.
// Where Linux does not say, it guesses 8 GiB.
func Available() (bytes uint64, known bool) {
	if r := roomOf(procfs.DefaultMountPoint, groupsMount); r.free < math.MaxUint64 {
		return r.free, true
	}
	return 8 << 30, false
}

// Total returns how many bytes the process could have at best, whatever else runs. If that is unknown, it sets no limit.
func Total() uint64 { return roomOf(procfs.DefaultMountPoint, groupsMount).total }

const groupsMount = "/sys/fs/cgroup"

// room is what the tightest of some limits allows.
type room struct{ total, free uint64 }

func (r *room) limit(total, used uint64) {
	r.total = min(r.total, total)
	r.throttle(total, used)
}

// throttle takes a limit that slows the process down, and does not end it.
func (r *room) throttle(total, used uint64) {
	if total < math.MaxUint64 {
		r.free = min(r.free, total-min(used, total))
	}
}

// roomOf leaves out each limit that it cannot read.
func roomOf(procMount, groupsMount string) room {
	r := room{math.MaxUint64, math.MaxUint64}
	proc, err := procfs.NewFS(procMount)
	if err != nil {
		return r
	}
	if host, err := proc.Meminfo(); err == nil && host.MemTotalBytes != nil && host.MemAvailableBytes != nil {
		r = room{*host.MemTotalBytes, *host.MemAvailableBytes}
	}
	// In a container the process's own group is the mount's root, whatever its path is said to be.
	own := map[*groupFiles]string{&version1: "/", &version2: "/"}
	if self, err := proc.Self(); err == nil {
		groups, _ := self.Cgroups()
		for _, group := range groups {
			if group.HierarchyID == 0 {
				own[&version2] = group.Path
			} else if slices.Contains(group.Controllers, "memory") {
				own[&version1] = group.Path
			}
		}
		if limits, err := self.Limits(); err == nil {
			status, _ := self.NewStatus()
			r.limit(limits.AddressSpace, status.VmSize)
			r.limit(limits.DataSize, status.VmData)
		}
	}
	for files, group := range own {
		files.narrow(&r, path.Join(groupsMount, files.folder), path.Clean("/"+group))
	}
	return r
}

// groupFiles names what one version of control groups says about memory.
type groupFiles struct{ folder, limit, throttle, usage, statPrefix string }

var (
	version1 = groupFiles{folder: "memory", limit: "memory.limit_in_bytes", usage: "memory.usage_in_bytes", statPrefix: "total_"}
	version2 = groupFiles{limit: "memory.max", throttle: "memory.high", usage: "memory.current"}
)

// narrow applies the limits of a group and of those above it. The kernel's cache of files counts as free, as it does on the host.
func (f *groupFiles) narrow(r *room, mount, group string) {
	number := func(file, name string, otherwise uint64) uint64 {
		text, _ := os.ReadFile(path.Join(mount, group, file))
		for line := range strings.Lines(string(text)) {
			if value, err := strconv.ParseUint(strings.TrimSpace(strings.TrimPrefix(line, name)), 10, 64); err == nil {
				return value
			}
		}
		return otherwise
	}
	used := number(f.usage, "", 0)
	used -= min(used, number("memory.stat", f.statPrefix+"active_file", 0)+number("memory.stat", f.statPrefix+"inactive_file", 0))
	r.limit(number(f.limit, "", math.MaxUint64), used)
	if f.throttle != "" {
		r.throttle(number(f.throttle, "", math.MaxUint64), used)
	}
	if group != "/" {
		f.narrow(r, mount, path.Dir(group))
	}
}

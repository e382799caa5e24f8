package heap

import (
	"math"
	"os"
	"path"
	"regexp"
	"strconv"
	"strings"
)

// Available returns how many bytes this process could use, by the machine and by its container or unit. Where Linux does not say, it guesses 8 GiB.
func Available() (bytes uint64, known bool) {
	kibibytes, known := numberIn("/proc/meminfo", `MemAvailable: *(\d+) kB`)
	if !known {
		return 8 << 30, false
	}
	return min(kibibytes<<10, Total()), true
}

// Total returns how many bytes the process could have at best, whatever else runs. If that is unknown, it sets no limit.
func Total() uint64 {
	groups, _ := os.ReadFile("/proc/self/cgroup") // Without it, only a container's limit counts.
	limit := groupLimit("/sys/fs/cgroup", string(groups))
	if kibibytes, known := numberIn("/proc/meminfo", `MemTotal: *(\d+) kB`); known {
		return min(kibibytes<<10, limit)
	}
	return limit
}

// groupLimit returns the lowest limit of the control groups that a process is in, and of those above them.
func groupLimit(root, groups string) uint64 {
	files := []string{"memory.max", "memory/memory.limit_in_bytes"}
	_, own, _ := strings.Cut("\n"+groups, "\n0::")
	for group := path.Clean("/" + strings.TrimSpace(own)); group != "/"; group = path.Dir(group) {
		files = append(files, group+"/memory.max")
	}
	lowest := uint64(math.MaxUint64)
	for _, file := range files {
		if limit, ok := numberIn(path.Join(root, file), `^(\d+)`); ok {
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

func numberIn(path, pattern string) (uint64, bool) {
	text, _ := os.ReadFile(path) // a missing file has no match
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		return 0, false
	}
	value, err := strconv.ParseUint(string(match[1]), 10, 64)
	return value, err == nil
}

package scorecard

import (
	"os"
	"regexp"
	"strconv"
)

// AvailableMemory returns how many bytes this process could use, by the machine and by its container. Where Linux does not say, it guesses 8 GiB.
func AvailableMemory() int64 {
	available := int64(8 << 30)
	if kibibytes, ok := numberIn("/proc/meminfo", `MemAvailable: *(\d+) kB`); ok {
		available = kibibytes << 10
	}
	if limit, ok := numberIn("/sys/fs/cgroup/memory.max", `^(\d+)`); ok {
		available = min(available, limit)
	}
	return available
}

func numberIn(path, pattern string) (int64, bool) {
	text, _ := os.ReadFile(path) // a missing file has no match
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		return 0, false
	}
	value, err := strconv.ParseInt(string(match[1]), 10, 64)
	return value, err == nil
}

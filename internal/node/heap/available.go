package heap

import (
	"os"
	"regexp"
	"strconv"
)

// Available returns how many bytes this process could use, by the machine and by its container. Where Linux does not say, it guesses 8 GiB.
func Available() (bytes uint64, known bool) {
	kibibytes, known := numberIn("/proc/meminfo", `MemAvailable: *(\d+) kB`)
	if !known {
		return 8 << 30, false
	}
	if limit, ok := numberIn("/sys/fs/cgroup/memory.max", `^(\d+)`); ok {
		return min(kibibytes<<10, limit), true
	}
	return kibibytes << 10, true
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

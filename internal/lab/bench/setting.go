package bench

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"time"

	"kestrel/internal/lab/geo"
)

// A Setting is what someone needs to judge a run's figures, or to repeat it.
type Setting struct {
	Command       string    `json:"command"`
	Machine       string    `json:"machine"`
	Began         time.Time `json:"began"`
	Validators    int       `json:"validators"`
	Readers       int       `json:"readers"`
	Accounts      int       `json:"accounts"`
	LaterAccounts int       `json:"later_accounts,omitempty"`
	// Regions says that the run had a map, and Map is that.
	Regions bool     `json:"regions"`
	Map     *geo.Map `json:"map,omitempty"`
}

func (r *run) setting() Setting {
	return Setting{
		Command: r.Command, Machine: Machine(), Began: r.start.UTC().Truncate(time.Second),
		Validators: r.Scenario.Validators, Readers: r.Scenario.Readers, Accounts: r.Scenario.Accounts,
		LaterAccounts: r.Scenario.LaterAccounts, Regions: r.Scenario.Map != nil, Map: r.Scenario.Map,
	}
}

// Machine describes this one. The processor's name and the memory are only known on Linux.
func Machine() string {
	text := fmt.Sprintf("%d cores", runtime.NumCPU())
	if model := field("/proc/cpuinfo", `model name\s*: (.+)`); model != "" {
		text += " of " + model
	}
	if kib, err := strconv.ParseFloat(field("/proc/meminfo", `MemTotal:\s*(\d+) kB`), 64); err == nil {
		text += fmt.Sprintf(", %.0f GiB", kib/(1<<20))
	}
	return fmt.Sprintf("%s, %s/%s, %s", text, runtime.GOOS, runtime.GOARCH, runtime.Version())
}

func field(path, pattern string) string {
	text, _ := os.ReadFile(path) // A missing file has no such field.
	if match := regexp.MustCompile(pattern).FindSubmatch(text); match != nil {
		return string(match[1])
	}
	return ""
}

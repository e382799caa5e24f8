// Package version says which build of Kestrel is running.
package version

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/chain"
)

// Number is the release that this source is, or will become. CHANGELOG.md and the TypeScript SDK have the same.
const Number = "0.5.0"

// releasedFrom is the commit of a release. Only scripts/release sets it, through the linker.
var releasedFrom string

// A Build identifies a program.
type Build struct {
	// Version is Number, followed by -dev unless the program is a release.
	Version string
	// Commit is "unknown" if Go recorded none, and ends in -modified if the files differed from it.
	Commit string
}

// Current returns the running program's build.
func Current() Build {
	if releasedFrom != "" {
		return Build{Number, releasedFrom}
	}
	commit, modified := "unknown", ""
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				commit = setting.Value
			} else if setting.Key == "vcs.modified" && setting.Value == "true" {
				modified = "-modified"
			}
		}
	}
	return Build{Number + "-dev", commit + modified}
}

func (b Build) String() string {
	return fmt.Sprintf("%s (commit %s, protocol %d, %s %s/%s)", b.Version, b.Commit, chain.LatestProtocol, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}

// Brief returns the running program's version and the start of its commit, such as 0.2.0+3f2a91c0.
var Brief = sync.OnceValue(func() string {
	b := Current()
	return fmt.Sprintf("%s+%.8s", b.Version, b.Commit)
})

// Collector returns the metric kestrel_build_info.
func Collector() prometheus.Collector {
	b := Current()
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_build_info", Help: "Always 1. The labels name the build, and the latest version of the protocol that it implements.",
		ConstLabels: prometheus.Labels{"version": b.Version, "commit": b.Commit, "protocol": strconv.Itoa(int(chain.LatestProtocol)), "goversion": runtime.Version()},
	}, func() float64 { return 1 })
}

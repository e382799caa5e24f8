package sim

import (
	"io"
	"io/fs"
	"slices"
	"strings"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
	mapfiles "kestrel/maps"
	"kestrel/scenarios"
)

// A Kind is a family of runs that differ only by their seed.
type Kind struct {
	Name string
	// FullLoad says that a run has 40 validators and the main job's load, and so takes far longer than the others.
	FullLoad bool
	// Run runs one seed. It writes the story to transcript, unless that is nil.
	Run func(seed uint64, transcript io.Writer) Result
}

// Kinds returns every kind of run, including those that still break a promise.
func Kinds() (kinds []Kind) {
	for _, weather := range Weathers() {
		kinds = append(kinds, Kind{Name: string(weather), Run: func(seed uint64, transcript io.Writer) Result { return Run(seed, weather, transcript) }})
	}
	kinds = append(kinds, smallBursts().kind("bursts-small"), unevenFlood().kind("flood-uneven"))
	northAmerica := must(geo.Parse(mapfiles.NorthAmerica))
	for _, file := range must(fs.Glob(scenarios.Peak, "peak/*.json")) {
		name := strings.TrimSuffix(strings.TrimPrefix(file, "peak/"), ".json")
		s := Scenario{Scenario: must(scenario.Parse(must(scenarios.Peak.ReadFile(file)), scenario.Scenario{Map: geo.Regions()}))}
		if kinds = append(kinds, s.kind(name)); name == "rush" {
			s.Capacity = s.Surges[0].Rate / 4
			kinds = append(kinds, s.kind("rush-on-slow-hosts"))
		}
		if slices.Contains(onUnevenMaps, name) {
			s.Map = northAmerica
			kinds = append(kinds, s.kind(name+"@north-america"))
			s.DrawMap = true
			kinds = append(kinds, s.kind(name+"@drawn"))
		}
	}
	return kinds
}

// fullSize is how many validators the main job has.
const fullSize = 40

// smallScenario has twelve validators in the five regions, for runs that are cheap enough for 100 seeds.
func smallScenario(fields string) Scenario {
	defaults := scenario.Scenario{Validators: 12, Accounts: 300_000, Balance: 1e9, Map: geo.Regions()}
	return Scenario{Scenario: must(scenario.Parse([]byte("{"+fields+"}"), defaults))}
}

// smallBursts has bursts that are many times a lane's least window, on a chain with ample room.
func smallBursts() Scenario {
	return smallScenario(`"rate": 4000, "duration": "4s", "bursts": "2500/1s", "uneven": 0.5`)
}

// unevenFlood offers slow and very uneven hosts about three times their capacity, with wallets that send again.
func unevenFlood() Scenario {
	s := smallScenario(`"rate": 500, "duration": "16s", "surges": ["2s-12s=6000"], "uneven": 0.9`)
	s.Capacity, s.execution = 3000, 12_000
	return s
}

// onUnevenMaps are the scenarios that run on the map of North America and on drawn ones, as well as in the five regions.
var onUnevenMaps = []string{"no-fault", "proposer-vanishes", "13-slower", "19-cut-off", "region-squeezed"}

func (s Scenario) kind(name string) Kind {
	return Kind{Name: name, FullLoad: s.Validators >= fullSize, Run: func(seed uint64, transcript io.Writer) Result { return must(s.Run(seed, transcript)).Result }}
}

// must is for the files that are built into the program, which a test has read.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

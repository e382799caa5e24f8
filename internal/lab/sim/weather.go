package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A Weather is a kind of run. It decides what goes wrong, and so which promises bind.
type Weather string

// AnyWeather lets the seed choose.
const AnyWeather Weather = ""

// In these weathers the load is light, and processors, disks and links have no limits.
const (
	// In fair weather nothing may be revoked, dropped, refused or late.
	fair Weather = "fair"
	// When one proposer dies, nothing that a survivor holds may be revoked, and no verdict may be late.
	oneCrash Weather = "one-crash"
	stormy   Weather = "storm"
	// These are fair and stormy, while the operators change the validators. A seed chooses them for a share of those runs.
	fairChanges, stormyChanges Weather = "fair-changes", "storm-changes"
	// This is stormyChanges, but an act allows a halt only if no majority could ever be ready for it. It runs only if asked for.
	stormyCheckedChanges Weather = "storm-checked-changes"
	// This is stormyCheckedChanges without lost disks, and each change follows the last before its newcomers have caught up. It runs only if asked for.
	stormyHastyChanges Weather = "storm-hasty-changes"
	// This storm has nothing but the worst case for rejoining, on old disks. Several of those at once are too rare in other storms.
	stormyBackups Weather = "storm-backups"
	// Here one or three validators with slow disks get new keys, and crash just as the epoch begins, so that they may forget it. It runs only if asked for.
	stormyEpochEnds Weather = "storm-epoch-ends"
	// Here a genesis of one, two or three validators grows until they are a minority, and then all of them lose their disks.
	stormyGrowth Weather = "storm-growth"
	// This short storm strikes while the network starts for the first time.
	stormyFirstStart Weather = "storm-first-start"
	// Here a majority is cut off, or gets only heartbeats, while the validators change.
	stormyStalls Weather = "storm-stalls"
	// This is either kind of storm, while an issuer issues and redeems. It runs only if asked for.
	stormyMoney Weather = "storm-money"
	// This is a storm in which fewer than a third of the validators forge payments. It runs only if asked for.
	stormyForgers Weather = "storm-forgers"
	// Here up to 13 of 40 validators forge payments, and up to 19 others die. It runs only if asked for.
	fortyForgers Weather = "forty-forgers"
)

// In these storms validators call each other with the code that ships, and note their progress outside their data folders. They run only if asked for.
const (
	// Here a validator moves to another host and back.
	stormyMoves Weather = "storm-moves"
	// Here most founders move at once, the network grows, and they move back.
	stormyMovedMajority Weather = "storm-moved-majority"
	// Here a network grows, and then a majority of a past committee gets old or empty disks, or images of its hosts.
	stormyOldEpochs Weather = "storm-old-epochs"
	// Here a network grows, and then its founders lose their disks, and get the order for a first start. Clients use the second chain.
	stormyFounders Weather = "storm-founders"
	// Here the operators end the chain, mostly after a majority has lost its disks or its keys. Its successor then runs.
	stormyEnds Weather = "storm-ends"
	// Here they do so after a key has run twice, on both sides of a partition.
	stormyForks Weather = "storm-forks"
)

// Each of these adds one kind of trouble to other storms. They run only if asked for.
const (
	// Here clocks are wrong while a network outgrows its founders.
	stormyGrowthClocks Weather = "storm-growth-clocks"
	// Here honest validators lose their disks and change sides, while other keys run twice.
	stormyTwinsLosses Weather = "storm-twins-losses"
	// Here the records outside the data folders fall behind, or go back with an image of their host.
	stormyOldRecords Weather = "storm-old-records"
	// Here the operators keep changing the currency's smallest unit.
	stormyUnits Weather = "storm-units"
)

// These add anchors to other storms, whose validators have none. Those of loaded weathers and scenarios all have one.
const (
	// Here every key has its anchor.
	stormyAnchors Weather = "storm-anchors"
	// Here some have none, or adopt one, or lose theirs.
	stormySomeAnchors Weather = "storm-some-anchors"
)

// loadedCrashes is a loaded weather in which up to a minority crashes, perhaps with its disks. It runs only if asked for.
const loadedCrashes Weather = "crashes-under-load"

// In these weathers no process fails, but a crowd sends payments and every resource has a limit. See script.go.
const (
	lossyLinks            Weather = "lossy"
	relayedLane           Weather = "relays"
	checkOverload         Weather = "overload-checks"
	loopOverload          Weather = "overload-execution"
	loopOverloadWithSlack Weather = "overload-execution-slack"
	diskOverload          Weather = "overload-disks"
	linkOverload          Weather = "overload-links"
	siteOverload          Weather = "overload-sites"
	regionOverload        Weather = "overload-regions"
	uplinkOverload        Weather = "overload-uplink"
	hotLane               Weather = "hot-lane"
	hotLaneOnDisks        Weather = "hot-lane-disks"
	shrunkLinks           Weather = "shrink"
	shrunkShortQueues     Weather = "shrink-short-queues"
	thinLinks             Weather = "thin"
	busyThinLinks         Weather = "thin-busy"
	thinUplinks           Weather = "thin-uplinks"
	largeHotLane          Weather = "hot-lane-large"
)

// fromScenario is the weather of a run that a Scenario describes. It cannot be asked for by name.
const fromScenario Weather = "scenario"

// loadedShare is the share of seeds that get a loaded weather. Each costs as much as ten or twenty storms.
const loadedShare = 0.02

// changesShare is the share of the other seeds in which the validators change, and backupsShare the share of the rest that restore backups.
const changesShare, backupsShare = 0.25, 0.08

// beginningsShare is the share of the rest that are about growth, first starts and stalls.
const beginningsShare = 0.24

var (
	lightWeathers = []Weather{
		fair, oneCrash, stormy, fairChanges, stormyChanges, stormyCheckedChanges, stormyHastyChanges, stormyBackups, stormyEpochEnds, stormyGrowth, stormyFirstStart, stormyStalls, stormyMoney, stormyFreezes, stormyRetail, stormyKeys, stormyRequests, stormyForgers, fortyForgers,
		stormyMoves, stormyMovedMajority, stormyOldEpochs, stormyFounders, stormyEnds, stormyForks, stormySeals, stormyTwins, fortyTwins,
		stormyGrowthClocks, stormyTwinsLosses, stormyOldRecords, stormyUnits, stormyAnchors, stormySomeAnchors, stormyRefunds, stormyHomes,
	}
	// loadedWeathers are those that a seed may choose.
	loadedWeathers = []Weather{lossyLinks, relayedLane, checkOverload, diskOverload, uplinkOverload, hotLane}
	// In unmetWeathers some seeds still break a promise, so they run only if asked for. journal/simulated-load.md says why.
	unmetWeathers = []Weather{
		loopOverload, loopOverloadWithSlack, linkOverload, siteOverload, regionOverload, shrunkLinks, shrunkShortQueues,
		thinLinks, busyThinLinks, thinUplinks, largeHotLane, hotLaneOnDisks, loadedCrashes,
	}
)

// Weathers returns all that can be chosen.
func Weathers() []Weather {
	return slices.Concat(lightWeathers, loadedWeathers, unmetWeathers)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *Weather) UnmarshalText(text []byte) error {
	if *w = Weather(text); *w != AnyWeather && !slices.Contains(Weathers(), *w) {
		return fmt.Errorf("there is no weather %q; choose one of %v", text, Weathers())
	}
	return nil
}

func (w Weather) loaded() bool { return w != AnyWeather && !slices.Contains(lightWeathers, w) }

// forSeed replaces AnyWeather by a loaded one for a few seeds, and by one of the special storms for some. It has dice of
// its own, so that a seed gives the same run when its weather is asked for by name.
func (w Weather) forSeed(seed uint64) Weather {
	switch d := (dice{rand.New(rand.NewPCG(seed, 1))}); {
	case w != AnyWeather:
	case d.chance(loadedShare):
		return pick(d, loadedWeathers...)
	case d.chance(changesShare):
		return pick(d, fairChanges, stormyChanges, stormyChanges, stormyChanges, stormyChanges, stormyChanges)
	case d.chance(backupsShare):
		return stormyBackups
	case d.chance(beginningsShare):
		return pick(d, stormyGrowth, stormyFirstStart, stormyStalls)
	}
	return w
}

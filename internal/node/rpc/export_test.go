package rpc

import (
	"maps"
	"slices"
	"strings"
)

// KestrelMethods returns the sorted names of the kestrel_ methods that are served.
func KestrelMethods() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(methods)), func(name string) bool { return !strings.HasPrefix(name, "kestrel_") })
}

var OfferedLane = offeredLane

// AllMethods returns the names of all the methods that are served.
func AllMethods() []string { return slices.Sorted(maps.Keys(methods)) }

// DecidedMethods returns the names that have a row in disclosures.
func DecidedMethods() []string { return slices.Sorted(maps.Keys(disclosures)) }

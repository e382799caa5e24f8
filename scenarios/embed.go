// Package scenarios builds some of the scenario files into the program, so that the simulator's scorecard needs no checkout.
package scenarios

import "embed"

// Peak holds the short runs at the main job's load, each with one kind of trouble.
//
//go:embed peak/*.json
var Peak embed.FS

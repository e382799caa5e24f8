// Package maps builds the map files into the program, so that the simulator's scorecard needs no checkout.
package maps

import _ "embed" // for go:embed

// NorthAmerica is north-america.json.
//
//go:embed north-america.json
var NorthAmerica []byte

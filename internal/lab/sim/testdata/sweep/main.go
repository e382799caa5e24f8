// Sweep runs seeds and prints their violations, as 'kestrel sim' does. The tests build it once for each planted bug,
// which takes much less time than building all of kestrel.
package main

import (
	"context"
	"flag"
	"fmt"
	"runtime/debug"

	"kestrel/internal/lab/sim"
)

func main() {
	weather := flag.String("weather", "", "the kind of run")
	first := flag.Uint64("first", 1, "the first seed")
	seeds := flag.Uint64("seeds", 1, "how many seeds to run")
	flag.Parse()
	debug.SetGCPercent(800) // runs make much garbage and keep little
	for _, failure := range sim.Sweep(context.Background(), sim.Weather(*weather), *first, *seeds, int(*seeds)).Failures {
		fmt.Println(failure.Violation)
	}
}

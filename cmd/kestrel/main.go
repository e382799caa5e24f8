// Kestrel is a payments chain. This program is for developers: it has every command of kestreld,
// pays and watches as a client, and runs test networks. It holds flags and wiring only.
package main

import "kestrel/internal/cli"

// commands is the command line. Each of the lab's commands has a file of its own.
type commands struct {
	Devnet devnetCommand `cmd:"" help:"Run a whole network on this machine."`
	cli.WalletCommands
	cli.OperatorCommands

	Bench       benchCommand       `cmd:"" help:"Run a network under load and faults, measure it, and check every promise."`
	Load        loadCommand        `cmd:"" help:"Put load on nodes that run elsewhere, from one host or several."`
	Hosts       hostsCommand       `cmd:"" help:"Run a scenario on separate hosts. scripts/hosts calls these in order."`
	IndexBench  indexBenchCommand  `cmd:"" help:"Measure a running index: its lag, its queries and its webhooks."`
	TillStorm   tillStormCommand   `cmd:"" hidden:"" help:"Connect many tills at once, for bench."`
	Report      reportCommand      `cmd:"" help:"Add up what several hosts of one load measured, or plot the reports of runs."`
	Check       checkCommand       `cmd:"" help:"Check what clients sent and got back against every promise."`
	Sim         simCommand         `cmd:"" help:"Run the deterministic simulator: whole networks under faults, one for each seed."`
	SlicedCrowd slicedCrowdCommand `cmd:"" hidden:"" help:"Run many of a devnet's sliced nodes."`
	Scorecard   scorecardCommand   `cmd:"" help:"Run every kind of simulated run, and compare its failure rates and waits with the recorded ones."`
}

func main() {
	var all commands
	all.Extend(new(emulationFlags), new(emulationFlags), new(emulationFlags))
	cli.Program{
		Name:        "kestrel",
		Description: "A payments chain: paid within 300 ms, final within a second. Start with 'kestrel devnet'.",
		Commands:    &all,
	}.Main()
}

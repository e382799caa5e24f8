// Kestreld is the program that an operator installs. It runs validators, read nodes and the index,
// and administers a network. It holds none of the lab: for that, and for wallets, there is kestrel.
package main

import "kestrel/internal/cli"

func main() {
	cli.Program{
		Name:        "kestreld",
		Description: "Runs and administers the nodes of a Kestrel payments chain. See docs/install.md.",
		Commands:    &cli.OperatorCommands{},
	}.Main()
}

// Package check holds the histories of a run against Kestrel's ten promises.
// It reads history files and touches nothing else.
//
// It shares no code with the ledger. A first pass finds which balances clients were told of.
// A second verifies the recorded chain and executes it on a plain model. A third compares all
// that clients sent and were told with that chain. The second keeps about 100 bytes for each payment,
// and the others stream.
//
// Most rules hold however slow the machine is. The few that speak of time are
// governed by [Limits], and only ever compare clocks to within seconds, or on
// one host. README.md lists every rule and what it cannot see.
package check

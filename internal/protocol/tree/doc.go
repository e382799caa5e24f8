// Package tree decides a read node's place in the relay tree: whom it dials, whom it
// follows, when it moves, and when it is stale.
//
// It is pure. It has no sockets, clocks or goroutines: the driver reports what it
// hears and when, and carries out the actions that Step returns. Every time is a
// reading of one node's own monotonic clock, and no two clocks need to agree.
package tree

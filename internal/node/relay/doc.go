// Package relay carries the chain from validators down a tree of read nodes, and
// payments back up. README.md describes the protocol.
//
// Every node has a Server, which only reads the replica. A read node also has a
// Follower, which is its replica's one writer. This package owns their sockets, clocks
// and goroutines; package tree decides whom to follow, and package branch what to believe.
package relay

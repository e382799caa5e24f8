//go:build race

package sliced

// raced says that the race detector is on, which makes a story ten times as slow.
const raced = true

//go:build !race

package sliced

const raced = false

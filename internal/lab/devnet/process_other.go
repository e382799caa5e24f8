//go:build !linux

package devnet

import (
	"context"
	"syscall"
)

// Other systems have no parent-death signal. Nodes stay in the devnet's process
// group, so that a signal to the group reaches them all.
func childAttributes() *syscall.SysProcAttr { return nil }

// Nor have they a /proc to read usage and the state of threads from.
func usageOf(int) Usage { return Usage{} }
func stopped(int) bool  { return true }

func slackenTimers() {}

// WhileGoRuns returns ctx: only Linux says which program started this one.
func WhileGoRuns(ctx context.Context) context.Context { return ctx }

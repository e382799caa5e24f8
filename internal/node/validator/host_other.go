//go:build !linux

package validator

import (
	"errors"
	"time"
)

// DefaultRuntimeDir returns no folder, since sync markers need Linux.
func DefaultRuntimeDir() string { return "" }

var processStart = time.Now()

func (osClock) Elapsed() time.Duration { return time.Since(processStart) }

func (c osClock) Uptime() time.Duration { return c.Elapsed() }

func hostBootID() ([]byte, error) { return nil, errors.ErrUnsupported }

func checkOwnFolder(string) error { return nil }

func inMemory(string) bool { return false }

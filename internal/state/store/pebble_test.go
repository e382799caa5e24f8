package store

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACallThatWasGivenUpNeverPassesForASuccess(t *testing.T) {
	// This is the moment at which the first context has ended, and its child has not.
	d := &database{failed: t.Context()}
	d.stuck, d.stick = context.WithCancelCause(t.Context())
	if err := d.guardUntil(d.stuck, func() error { panic(syscall.ENOSPC) }); err == nil {
		t.Error("it did")
	}
}

func TestADamagedDatabaseIsClosedOnlyAfterItsCallsHaveEnded(t *testing.T) {
	d, err := openDatabase("rows", vfs.NewMem(), usualSizes.memtable, false)
	check(t, err)
	var ended atomic.Bool
	_ = d.guard(func() error {
		d.fail(ErrCorrupt)
		time.Sleep(100 * time.Millisecond)
		ended.Store(true)
		return nil
	})
	if err := d.Close(); !errors.Is(err, ErrCorrupt) || !ended.Load() {
		t.Errorf("got %v, and the call has ended: %v", err, ended.Load())
	}
}

// Package buckettest gives tests an object store: one in memory that has faults, and a real SeaweedFS.
package buckettest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing/iotest"
	"time"

	"kestrel/internal/state/bucket"
	"kestrel/internal/wait"
)

// A Fault is a way in which a store fails. The empty one is none.
type Fault string

// With the first three a store gives no answer, and with the others a wrong one.
const (
	Down          Fault = "is down"
	Hangs         Fault = "hangs"
	BreaksOff     Fault = "breaks off its answers"
	DropsWrites   Fault = "drops writes"
	GarblesWrites Fault = "garbles writes"
	CutsWrites    Fault = "cuts writes short"
	GarblesReads  Fault = "garbles reads"
	IgnoresRanges Fault = "ignores ranges"
	FindsNothing  Fault = "finds nothing"
	ListsNothing  Fault = "lists nothing"
)

// Faults lists them all.
var Faults = []Fault{Down, Hangs, BreaksOff, DropsWrites, GarblesWrites, CutsWrites, GarblesReads, IgnoresRanges, FindsNothing, ListsNothing}

// A Fake is a bucket.Bucket in memory. The zero value is empty, and has no fault.
type Fake struct {
	mu      sync.Mutex
	objects map[string]stored
	fault   Fault
	delay   time.Duration
	reads   int
}

type stored struct {
	data    []byte
	written time.Time
}

// Fail gives later calls a fault, in place of any other.
func (f *Fake) Fail(fault Fault) { f.locked(func() { f.fault = fault }) }

// Delay makes each later call take so long.
func (f *Fake) Delay(delay time.Duration) { f.locked(func() { f.delay = delay }) }

// Reads counts the calls of Get.
func (f *Fake) Reads() (count int) {
	f.locked(func() { count = f.reads })
	return count
}

// Names returns those that contain a text, whatever the fault.
func (f *Fake) Names(containing string) (names []string) {
	f.locked(func() { names = slices.Sorted(maps.Keys(f.objects)) })
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(name, containing) })
}

// Lose removes objects, whatever the fault.
func (f *Fake) Lose(names ...string) {
	for _, name := range names {
		f.locked(func() { delete(f.objects, name) })
	}
}

// Change replaces an object's bytes, whatever the fault.
func (f *Fake) Change(name string, change func([]byte) []byte) {
	f.locked(func() { f.objects[name] = stored{change(bytes.Clone(f.objects[name].data)), f.objects[name].written} })
}

// Copy returns another store with the same objects, and no fault.
func (f *Fake) Copy() *Fake {
	other := new(Fake)
	f.locked(func() { other.objects = maps.Clone(f.objects) })
	return other
}

// Age makes every object so much older.
func (f *Fake) Age(by time.Duration) {
	f.locked(func() {
		for name, object := range f.objects {
			f.objects[name] = stored{object.data, object.written.Add(-by)}
		}
	})
}

func (f *Fake) locked(call func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.objects == nil {
		f.objects = map[string]stored{}
	}
	call()
}

func (f *Fake) begin(ctx context.Context) (fault Fault, _ error) {
	var delay time.Duration
	f.locked(func() { fault, delay = f.fault, f.delay })
	switch {
	case fault == Down:
		return fault, errors.New("connection refused")
	case fault == Hangs:
		<-ctx.Done()
	case delay > 0:
		wait.For(ctx, delay)
	}
	return fault, ctx.Err()
}

func garbled(data []byte) []byte {
	data = bytes.Clone(data)
	for i := range data {
		data[i]++
	}
	return data
}

// Put is as in bucket.Bucket.
func (f *Fake) Put(ctx context.Context, name string, content *io.SectionReader) error {
	fault, err := f.begin(ctx)
	if err != nil || fault == DropsWrites {
		return err
	}
	data, err := io.ReadAll(content)
	switch {
	case err != nil:
		return err
	case fault == GarblesWrites:
		data = garbled(data)
	case fault == CutsWrites:
		data = data[:len(data)/2]
	}
	f.locked(func() { f.objects[name] = stored{data, time.Now()} })
	return nil
}

// Get is as in bucket.Bucket.
func (f *Fake) Get(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	f.locked(func() { f.reads++ })
	fault, err := f.begin(ctx)
	if err != nil {
		return nil, err
	}
	var data []byte
	if f.locked(func() { data = f.objects[name].data }); fault == FindsNothing || offset >= int64(len(data)) {
		return nil, bucket.ErrMissing
	}
	if fault != IgnoresRanges {
		data = data[offset:min(offset+size, int64(len(data)))]
	}
	if fault == GarblesReads {
		data = garbled(data)
	}
	if fault == BreaksOff {
		return io.NopCloser(io.MultiReader(bytes.NewReader(data[:len(data)/2]), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// List is as in bucket.Bucket.
func (f *Fake) List(ctx context.Context, folder string) (objects []bucket.Object, _ error) {
	if fault, err := f.begin(ctx); err != nil || fault == ListsNothing {
		return nil, err
	}
	f.locked(func() {
		for name, object := range f.objects {
			if strings.HasPrefix(name, folder) {
				objects = append(objects, bucket.Object{Name: name, Size: int64(len(object.data)), Written: object.written})
			}
		}
	})
	return objects, nil
}

// Delete is as in bucket.Bucket.
func (f *Fake) Delete(ctx context.Context, name string) error {
	_, err := f.begin(ctx)
	if err == nil {
		f.Lose(name)
	}
	return err
}

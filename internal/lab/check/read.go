package check

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/lab/history"
)

// readAhead is how many small records are decoded together, while earlier ones are being checked.
const readAhead = 256

func among(kinds []history.Kind) func(history.Kind) bool {
	return func(kind history.Kind) bool { return slices.Contains(kinds, kind) }
}

// readEach reads histories side by side. Its error is that of the first in the list that has one.
func readEach[T any](paths []string, read func(path string) (T, error)) ([]T, error) {
	results, errs := make([]T, len(paths)), make([]error, len(paths))
	var all sync.WaitGroup
	for i, path := range paths {
		all.Go(func() {
			if results[i], errs[i] = read(path); errs[i] != nil {
				errs[i] = fmt.Errorf("%s: %w", path, errs[i])
			}
		})
	}
	all.Wait()
	return results, cmp.Or(errs...)
}

// read visits a history's records of the wanted kinds, in order.
func read(ctx context.Context, path string, wanted func(history.Kind) bool, visit func(history.Record) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	batches := make(chan []history.Record, 4)
	var decoder errgroup.Group
	decoder.Go(func() error {
		var batch []history.Record
		defer func() {
			batches <- batch
			close(batches)
		}()
		for record, err := range history.ReadIf(file, wanted) {
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			if batch = append(batch, record); len(batch) == readAhead || record.Kind() == history.KindPartial {
				batches <- batch
				batch = make([]history.Record, 0, readAhead)
			}
		}
		return nil
	})
	for batch := range batches {
		for i := 0; err == nil && i < len(batch); i++ {
			if err = visit(batch[i]); err != nil {
				stop()
			}
		}
	}
	return cmp.Or(err, decoder.Wait())
}

package check

import (
	"cmp"
	"context"
	"os"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/lab/history"
)

// readAhead is how many small records are decoded together, while earlier ones are being checked.
const readAhead = 256

// read visits a history's records of some kinds, in order.
func read(ctx context.Context, path string, kinds []history.Kind, visit func(history.Record) error) error {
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
		for record, err := range history.Read(file, kinds...) {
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

package validator

import (
	"context"

	"kestrel/internal/state/store"
)

// Backup copies the data folder of any node, which may be running. The copy is a retired disk, so no marker can make a validator take it for current.
func Backup(ctx context.Context, data, to string, bytesPerSecond uint64) (size int64, _ error) {
	return store.Backup{From: data, To: to, BytesPerSecond: bytesPerSecond, Finish: RetireDisk}.Run(ctx)
}

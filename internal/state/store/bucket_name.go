package store

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/state/bucket"
)

// namesFolder has an object that is called as the bucket is. It has several only if archives have named the bucket at the same moment.
const namesFolder = "names/"

// BucketName returns the number by which every archive knows the store's bucket, whatever its URL. One that has none gets the proposed one.
// An archive that proposes another at the same moment may yet win, so only a name that has lasted for a few seconds is settled.
func (s *Store) BucketName(ctx context.Context, proposed uint64) (uint64, error) {
	ctx, cancel := withTimeFor(ctx, 0)
	defer cancel()
	folder := s.remote.root + namesFolder
	names, err := s.remote.bucket.List(ctx, folder)
	if err != nil {
		return 0, err
	}
	slices.SortFunc(names, func(a, b bucket.Object) int {
		return cmp.Or(a.Written.Compare(b.Written), strings.Compare(a.Name, b.Name))
	})
	for _, object := range names {
		if name, err := strconv.ParseUint(strings.TrimPrefix(object.Name, folder), 16, 64); err == nil && name != 0 {
			return name, nil
		}
	}
	if err := (&Offloader{store: s, volumes: s.volumes, remote: s.remote}).recognizeBucket(ctx); err != nil {
		return 0, err
	}
	const text = "Archives that find the same name here count as one copy of the history.\n"
	return proposed, s.remote.bucket.Put(ctx, fmt.Sprintf("%s%016x", folder, proposed), io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))))
}

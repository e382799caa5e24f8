package cli

import (
	"errors"
	"math"

	"github.com/dustin/go-humanize"

	"kestrel/internal/state/bucket"
	"kestrel/internal/state/bucket/s3"
)

// bucketFlags name the object store that holds an archive's history.
type bucketFlags struct {
	// Bucket lets history outgrow the local disk. It is off because it needs a store, and slows old look-ups.
	// Set it on any archive of a busy chain: journal/history-in-a-bucket.md.
	Bucket            string `group:"An archive's object store" placeholder:"URL" help:"An S3-compatible bucket, as https://HOST/BUCKET or https://HOST/BUCKET/FOLDER."`
	BucketRegion      string `group:"An archive's object store" placeholder:"NAME" help:"Its region (default: ask the store)."`
	BucketCredentials string `group:"An archive's object store" placeholder:"FILE" help:"Its keys, in AWS's format (default: AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY)."`
	// BucketHostRole needs no secret on the disk. It is off so that no node calls a metadata service unasked.
	// Set it on a host or pod that has a role for the bucket: journal/history-in-a-bucket.md.
	BucketHostRole bool   `group:"An archive's object store" help:"Get the keys from the cloud's metadata service, for the role of this host or pod."`
	BucketCA       string `group:"An archive's object store" name:"bucket-ca" placeholder:"FILE" help:"Trust these authorities for the store's certificate, and not the system's."`
}

// openBucket returns nil if none is named.
func (f *bucketFlags) openBucket() (bucket.Bucket, error) {
	if f.Bucket == "" {
		if *f != (bucketFlags{}) {
			return nil, errors.New("the other settings of a bucket need --bucket")
		}
		return nil, nil
	}
	trust, err := (&caFlags{CA: f.BucketCA}).trust()
	if err != nil {
		return nil, err
	}
	opened, err := s3.New(s3.Config{URL: f.Bucket, Region: f.BucketRegion, CredentialsFile: f.BucketCredentials, HostRole: f.BucketHostRole, TLS: trust})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

// A byteSize is a flag such as 200GB.
type byteSize int64

func (b *byteSize) UnmarshalText(text []byte) error {
	size, err := humanize.ParseBytes(string(text))
	if err != nil || size > math.MaxInt64 || size > 0 && size < 1000 { // That is a number whose unit was forgotten.
		return errors.New("want a size with its unit, such as 200GB")
	}
	*b = byteSize(size)
	return nil
}

package reader

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/verify"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/store"
)

// testdata/0.2.0.zip, 0.3.0.zip and 0.4.0.zip hold what the commits 326af735, 01de7036 and 43d903e4 wrote in three runs, on the chain that newStocked and payApart make:
// the folders of an archive and of a plain read node, and the archive's bucket.
func TestWhatEarlierReleasesStoredOpensWhole(t *testing.T) {
	t.Run("0.2.0", func(t *testing.T) { openStored(t, "0.2.0", 3, nil) })
	t.Run("0.3.0", func(t *testing.T) { openStored(t, "0.3.0", 4, nil) })
	t.Run("0.4.0", func(t *testing.T) { openStored(t, "0.4.0", 5, nil) })
}

func TestThePreviousReleasesBucketOpensWholeOnSeaweedFS(t *testing.T) {
	openStored(t, "0.3.0", 4, buckettest.StartSeaweed(t).Mirrors())
}

func openStored(t *testing.T, release string, version chain.Protocol, mirror func(*buckettest.Fake) bucket.Bucket) {
	for _, folder := range []string{"archive", "empty", "reader"} {
		memnet.Run(t, folder, func(t *testing.T) {
			stored := t.TempDir()
			zipped, err := zip.OpenReader("testdata/" + release + ".zip")
			check(t, err)
			check(t, errors.Join(os.CopyFS(stored, zipped), zipped.Close()))
			a, data, isArchive := newStocked(t, version), filepath.Join(stored, folder), folder != "reader"
			if a.retainAll, a.mirror = true, mirror; isArchive {
				a.bucket = a.bucketOf(os.DirFS(filepath.Join(stored, "bucket")))
			}
			paid := a.payApart(210)
			for _, more := range []int{0, 70} {
				paid = append(paid, a.payApart(more)...)
				seed := a.validator
				if more == 0 { // All must come from what was stored.
					seed = "http://" + a.net.Addresses(1)[0]
				}
				url, stop := a.start(data, isArchive, seed)
				time.Sleep(2 * saveEvery)
				if found := a.countFound(url, paid); more > 0 && found < len(paid) {
					t.Errorf("it finds %d purchases of %d", found, len(paid))
				}
				check(t, stop())
				_, err := verify.FolderWithBucket(t.Context(), a.network.Genesis, data, a.store(), verify.Range{Last: a.source.Final().Header.Block, SkipBodies: !isArchive})
				if check(t, err); store.HasSetAside(data) {
					t.Error("the folder was set aside")
				}
			}
			if isArchive {
				a.expectAllFromBucket(t.TempDir())
			}
		})
	}
}

func (a *archiving) bucketOf(objects fs.FS) *buckettest.Fake {
	fake := new(buckettest.Fake)
	check(a.T, fs.WalkDir(objects, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(objects, name)
		return errors.Join(err, fake.Put(a.Context(), name, io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))))
	}))
	return fake
}

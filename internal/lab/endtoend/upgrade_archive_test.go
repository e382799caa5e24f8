package endtoend

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/history"
)

// startArchive has the previous release start a0, which keeps next to nothing on its disk. Without an object store it keeps everything there.
// It returns the flags that name the bucket.
func (n *releasedNetwork) startArchive() (bucket []string) {
	settings := fmt.Sprintf("genesis = 'genesis'\ndata = 'a0'\narchive = true\nseeds = [%q, %q]\n", n.urls("v2"), n.urls("v0"))
	if os.Getenv("KESTREL_TEST_SEAWEEDFS") == "" {
		n.t.Log("the archive has no bucket, for want of KESTREL_TEST_SEAWEEDFS")
	} else {
		store := buckettest.StartSeaweed(n.t)
		settings += fmt.Sprintf("bucket = %q\nbucket-credentials = %q\nbucket-keep-local = '1KB'\nbucket-save-every = '2s'", store.URL, store.CredentialsFile)
		bucket = []string{"--bucket", store.URL, "--bucket-credentials", store.CredentialsFile}
	}
	write(n.t, n.dir, "a0.toml", settings)
	n.start("a0", n.previous)
	n.await("", n.previous, "status", "--node", n.urls("a0"))
	return bucket
}

// offload restarts the archive on a build, until that has moved one of its local volumes to the bucket. Each stop closes the volumes.
func (n *releasedNetwork) offload(build string, bucket []string) {
	isGone := func(path string) bool {
		_, err := os.Stat(path)
		return err != nil
	}
	for range 20 {
		n.stop("a0", syscall.SIGTERM)
		local := must(filepath.Glob(filepath.Join(n.dir, "a0", "volumes", "*")))
		n.restart("a0", build, syscall.SIGTERM, history.DoKill)
		for range 30 {
			if bucket == nil || slices.ContainsFunc(local, isGone) {
				return
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	n.t.Fatal("no volume has left the disk")
}

// verifyArchive checks all of its history, and then that of an empty disk which has been filled from the bucket.
func (n *releasedNetwork) verifyArchive(bucket []string) {
	n.stop("a0", syscall.SIGTERM)
	n.await("from the genesis", program, append([]string{"verify", "--genesis", "genesis", "--data", "a0"}, bucket...)...)
	n.restart("a0", program, syscall.SIGKILL, history.DoWipe)
	n.await("from the genesis", program, "verify", "--genesis", "genesis", "--node", n.urls("a0"))
}

// Package chance gives tests their random numbers, all from one seed.
package chance

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"testing"
)

// For returns the numbers of one test, which depend only on its name and on KESTREL_TEST_SEED. A failure prints that seed.
func For(t testing.TB) *rand.Rand {
	seed := cmp.Or(os.Getenv("KESTREL_TEST_SEED"), "1")
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("KESTREL_TEST_SEED=" + seed)
		}
	})
	return rand.New(rand.NewChaCha8(sha256.Sum256([]byte(seed + " " + t.Name()))))
}

package backfill

import (
	"os"
	"testing"

	"kestrel/internal/lab/disktest"
)

func TestMain(m *testing.M) {
	disktest.Install()
	os.Exit(m.Run())
}

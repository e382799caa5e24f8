package cli

import (
	"errors"
	"strings"
	"testing"

	"kestrel/api"
)

func TestAStaleIndexsNoSaysThatItIsStale(t *testing.T) {
	for _, stale := range []bool{false, true} {
		err := explainIndex(&api.IndexError{Reason: api.IndexNotFound, AsOf: &api.IndexAsOf{Stale: stale}})
		if exit, _ := errors.AsType[exitError](err); (exit.code == exitStale) != stale || strings.Contains(err.Error(), "behind") != stale {
			t.Errorf("stale is %v, and it exits with %d: %v", stale, exit.code, err)
		}
	}
}

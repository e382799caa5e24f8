package limit

import (
	"testing"
	"testing/synctest"
)

func TestWorkersStayFewAndServeKeysInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, gate, order := Workers[rune]{Most: 1}, make(chan struct{}), ""
		for _, key := range "aaaab" {
			w.Go(key, func() { order += string(key); <-gate })
			synctest.Wait()
		}
		close(gate)
		if synctest.Wait(); order != "aabaa" || w.running != 0 {
			t.Errorf("the order was %s, and %d workers are left", order, w.running)
		}
	})
}

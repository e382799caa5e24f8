package eth

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestOfTwoEqualPaymentsAtOnceOnlyOneSucceeds(t *testing.T) {
	for name, c := range map[string]struct {
		quotes      string
		hangUp, gap time.Duration
		refused     bool
	}{
		"two payments":            {"pending pending", time.Minute, 100 * time.Millisecond, true},
		"two by web3.js":          {"latest latest", time.Minute, 100 * time.Millisecond, true},
		"one that is sent twice":  {"latest pending", time.Minute, time.Millisecond, false},
		"a retry after a hang-up": {"pending pending", 50 * time.Millisecond, 100 * time.Millisecond, false},
		"a later retry":           {"pending pending", time.Minute, 300 * time.Millisecond, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture()
			transfer := f.network.Transfer(0, 0, 1, 1)
			for tag := range strings.FieldsSeq(c.quotes) {
				f.ask("eth_getTransactionCount", transfer.Payer, tag)
			}
			ctx, cancel := context.WithTimeout(t.Context(), c.hangUp)
			defer cancel()
			params, _ := json.Marshal([]any{transfer.Transfer.Raw})
			go func() {
				if _, err := f.Call(ctx, "eth_sendRawTransaction", params); err != nil {
					t.Error(name, err)
				}
			}()
			time.Sleep(c.gap)
			if got := f.ask("eth_sendRawTransaction", transfer.Transfer.Raw); strings.Contains(got, "already known") != c.refused {
				t.Errorf("%s: the second call gets %s", name, got)
			}
			time.Sleep(time.Second)
		})
	}
}

package cli

import (
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestASeizureNamesItsPaymentOrSaysThatThereIsNone(t *testing.T) {
	t.Parallel()
	w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{}))
	draft := "act draft seize SHOP --case a --amount 1 --out KEY.act --to " + w.Address(0).String()
	for flags, want := range map[string]string{"": "missing flags", " --no-payment --payment " + w.ID(w.Purchase(0, 1, 1)).String(): "can't be used together"} {
		if _, err := w.answering("", draft+flags); err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "--no-payment") {
			t.Errorf("with %q: got %v, want %q", flags, err, want)
		}
	}
}

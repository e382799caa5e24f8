package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

type acceptsAll struct{ rpc.Node }

func (acceptsAll) Submit(_ *chain.Payment, reply func(api.Acceptance, *api.Error)) {
	reply(api.Acceptance{LastSlot: 1001}, nil)
}

func TestAPaymentIsTimedOnceAtEachLevel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, registry := chaintest.NewNetwork(1, 2, 1000), prometheus.NewRegistry()
		node, purchase := network.NewNode(replica.Options{}), network.Purchase(0, 1, 1)
		s := newStopwatch(acceptsAll{}, node.Blocks, node.Payments, registry)
		for len(s.accepted) == 0 {
			s.Submit(&network.Signed(purchase)[0], func(api.Acceptance, *api.Error) {})
		}
		go s.run(t.Context())
		for _, step := range []func(){func() { node.Propose(purchase) }, func() { node.LockAt(1) }, func() { node.Finalize() }, func() { node.Finalize() }} {
			time.Sleep(time.Second)
			step()
			synctest.Wait()
		}
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		want := map[string]float64{"accepted": 0, "provisional": 1, "locked": 2, "final": 3}
		for _, metric := range families[0].GetMetric() {
			if level, waits := metric.GetLabel()[0].GetValue(), metric.GetHistogram(); waits.GetSampleCount() != 1 || waits.GetSampleSum() != want[level] {
				t.Errorf("%s: %d waits of %v s in all", level, waits.GetSampleCount(), waits.GetSampleSum())
			}
		}
	})
}

package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

// A rule of the checker sees nothing unless the load asks its question.
func TestProbesAskAllThatTheCheckerJudges(t *testing.T) {
	cluster := rpctest.StartIn(chain.LatestProtocol, nil, rpctest.Lanes, rpc.Limits{})
	defer cluster.Close()
	opening := cluster.Purchase(0, 1, 1) // An account that does not exist has no proof.
	opening.Payee = make(keyring, 1).key(0).Public().Address()
	cluster.Accept(&cluster.Signed(opening)[0], func(api.Acceptance, *api.Error) {})
	cluster.Run()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var record bytes.Buffer
	config := Config{Network: cluster.Network.Network, Schedule: Schedule{Rows: slices.Values([]Row{}), Duration: ms}, History: &record, Progress: io.Discard}
	for i, url := range cluster.URLs() {
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: url})
	}
	l, err := Prepare(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	l.talkers.stop()
	await(ctx, time.Minute, func() bool { return cluster.Nodes[0].Tips().Final.Block > 1 })
	expired := chain.Purchase{Expiry: 5}
	l.samples.add(sample{id: expired.ID(l.network.ID)})
	l.probe(ctx, l.nodes[0])
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}

	lacking := []history.Kind{history.KindTip, history.KindBalance, history.KindProven, history.KindAbsence, history.KindGovernance, history.KindEvidence}
	for entry, err := range history.Read(&record, slices.Clone(lacking)...) {
		if err != nil {
			t.Fatal(err)
		}
		if b, ok := entry.(*history.Balance); ok && (b.NotBefore == 0 || b.Result.Proof == nil || !slices.Contains(lacking, history.KindProven)) {
			t.Errorf("the balance came after other questions, or lacks not_before or its proof: %+v", b)
		}
		lacking = slices.DeleteFunc(lacking, func(kind history.Kind) bool { return kind == entry.Kind() })
	}
	if len(lacking) > 0 {
		t.Errorf("the history lacks %v", lacking)
	}
}

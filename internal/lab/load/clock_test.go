package load

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
)

func TestExpiriesAreSetByChainTimeAndTheOffsetIsRecorded(t *testing.T) {
	const ahead, tolerance = 3 * time.Hour, time.Minute
	cluster := rpctest.Start(rpctest.Lanes, rpc.Limits{})
	defer cluster.Close()
	cluster.Ahead = ahead
	cluster.Run()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var record bytes.Buffer
	config := Config{Network: cluster.Network.Network, Schedule: burst(), History: &record, Progress: io.Discard}
	for i, url := range cluster.URLs() {
		config.Validators = append(config.Validators, Endpoint{Name: fmt.Sprint("v", i), URL: url})
	}
	l, err := Prepare(ctx, config)
	if err != nil {
		t.Fatal(err)
	}
	terms := l.terms(&Order{Amount: 1})
	if left := time.Until(terms.Expiry.Time()) - ahead; left.Abs() > tolerance {
		t.Errorf("by chain time, a purchase has %v to live", left)
	}
	if end := l.expiry(&purchase{id: terms.ID(chain.Hash{})}); end < chain.DefaultLifetime || end > tolerance {
		t.Errorf("its wallet gives up after %v", end)
	}
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	var recorded time.Duration
	for run, err := range history.Read(&record, history.KindRun) {
		if err != nil {
			t.Fatal(err)
		}
		recorded = time.Duration(run.(*history.Run).ChainAhead)
	}
	if (recorded - ahead).Abs() > tolerance {
		t.Errorf("the history says that the chain is %v ahead", recorded)
	}
}

package rpc_test

import (
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
)

// startOverdrawn returns a node with a rate of 1, which is used up for the next second.
func startOverdrawn(t *testing.T, prepare func(*fixture)) *fixture {
	f := start(t, rpc.Limits{SourceRate: 1})
	f.node.Finalize()
	prepare(f)
	f.overdraw()
	return f
}

func (f *fixture) overdraw() { f.http("POST", "/", batchOf(statusRequest, 5)) }

func (f *fixture) forceRestart() {
	must(f.t, f.node.Learn(f.RestartProof(f.node.LatestLock(), 8)))
	f.node.EnterEpoch()
	f.node.Finalize()
}

// served makes a call ten times, and counts the answers.
func (f *fixture) served(method string, params any) (count int) {
	for range 10 {
		if err := f.conn.Call(f.t.Context(), method, params, nil); err == nil {
			count++
		} else {
			wantError(f.t, err, api.CodeRateLimited, "")
		}
	}
	return count
}

func TestEachWebSocketHasASmallReserveToLearnOfAForcedRestart(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startOverdrawn(t, (*fixture).forceRestart)
		for range 2 {
			f.conn = f.dial(f.node)
			for _, method := range []string{api.MethodNetwork, api.MethodStatus, api.MethodEpochs} {
				equal(t, f.served(method, nil), 3)
			}
			equal(t, f.served(api.MethodBlock, nil), 0)
		}
		time.Sleep(2 * time.Second)
		f.overdraw()
		equal(t, f.served(api.MethodStatus, nil), 1)

		for _, costly := range []api.EpochsParams{{Kept: 1}, {KeptIn: 1}, {History: true}} {
			f.conn = f.dial(f.node)
			equal(t, f.served(api.MethodEpochs, costly), 0)
		}
		_, body := f.http("POST", "/", statusRequest)
		equal(t, strings.Contains(body, "rate_limited"), true)
	})
}

func TestNewConnectionsCannotRenewTheReserveWithoutEnd(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, served := startOverdrawn(t, (*fixture).forceRestart), 0
		began := time.Now()
		for range 60 {
			f.conn = f.dial(f.node)
			served += f.served(api.MethodEpochs, nil)
			f.conn.Close()
		}
		// The reserve is worth 100 of these a second, and saves up as many.
		if took := time.Since(began); served < 100 || served > 101+int(100*took.Seconds()) || took > time.Second/2 {
			t.Errorf("%d were served in %v", served, took)
		}
	})
}

func TestThereIsNoReserveWithoutAForcedRestart(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"none":     func(*fixture) {},
		"ordinary": func(f *fixture) { must(f.t, f.node.Learn(f.OrdinaryRestartProof(f.node.LatestLock(), 8))) },
	} {
		memnet.Run(t, name, func(t *testing.T) { equal(t, startOverdrawn(t, prepare).served(api.MethodStatus, nil), 0) })
	}
}

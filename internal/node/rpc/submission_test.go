package rpc_test

import (
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/retry"
	"kestrel/internal/state/replica"
)

// behindThinLink returns a read node whose upstream accepts each payment after a delay.
func behindThinLink(t *testing.T, delay time.Duration) *fixture {
	f := onCluster(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 0, rpc.Limits{}))
	f.Forwards = true
	f.Serve(f.NewNode(replica.Options{}), rpc.Limits{}).Intercept(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
		time.AfterFunc(delay, func() { f.Accept(p, reply) })
	})
	return f.connected()
}

func TestAWalletHearsOfAForwardedSendBeforeItGivesItsNodeUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		f, began := behindThinLink(t, 2*time.Second), time.Now()
		wantError(t, f.send(f.sign(f.Purchase(0, 1, 1))).err, api.CodeOutcomeUnknown, "")
		if waited := time.Since(began); waited+roundTrip > retry.DefaultPatience {
			t.Errorf("the answer took %v", waited)
		}
		time.Sleep(time.Second)
		must(t, f.conn.Call(t.Context(), api.MethodStatus, nil, nil)) // A second answer would have ended the connection.
	})
}

func TestTheTailOfAForwardedBurstWaitsForItsAnswers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := behindThinLink(t, 2*time.Second)
		var last <-chan outcome
		for amount := range chain.Amount(100) {
			last = f.begin(api.MethodSend, api.SendParams{Payment: f.sign(f.Purchase(0, 1, 1+amount)).Append(nil)})
		}
		wantState(t, receive(t, last), api.StateAccepted)
	})
}

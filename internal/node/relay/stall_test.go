package relay

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/transit"
	"kestrel/internal/state/replica"
)

// A stallable listener's connections write nothing while it is stalled, as if a packet had to be sent again.
type stallable struct {
	net.Listener
	// ended is nil until the stall, and closed after it. Waiting for a mutex would stop synctest's clock.
	ended atomic.Pointer[chan struct{}]
}

type stallableConn struct {
	net.Conn
	stall *stallable
}

func (s *stallable) Accept() (net.Conn, error) {
	conn, err := s.Listener.Accept()
	return stallableConn{conn, s}, err
}

func (c stallableConn) Write(data []byte) (int, error) {
	if ended := c.stall.ended.Load(); ended != nil {
		<-*ended
	}
	return c.Conn.Write(data)
}

func TestAReadNodeThatLeavesAStalledUpstreamStillHearsItsAnswers(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v, server := r.validator(), r.server()
		stall := &stallable{Listener: server.Listener}
		server.Listener = stall
		url, _ := r.serve(server, v.Server)
		reader := r.reader(url)
		r.awaitCurrent(reader)
		left, other := reader.upstream.Load(), r.validator()
		reader.calls <- func() { reader.Follower.node.Referred(reader.server.now(), []string{other.url}) }

		ended := make(chan struct{})
		stall.ended.Store(&ended)
		payment, answers := r.network.Purchase(0, 1, 1).Sign(r.network.Network.ID, 0, 1, r.network.AccountKeys[0]), make(chan *api.Error, 1)
		left.submit(&payment, func(_ api.Acceptance, err *api.Error) { answers <- err })
		(<-v.submitted)(api.Acceptance{}, nil)
		r.await("the read node give up its link", true, func() bool {
			gone := make(chan bool)
			reader.calls <- func() { gone <- reader.uplinks[left.id] == nil }
			return <-gone
		})
		close(ended)
		if err := <-answers; err != nil {
			t.Errorf("the lane accepted the payment, and the client was told: %v", err)
		}
		r.await("the old link end", true, func() bool { return !left.link.Send(nil) })
	})
}

// A disk that hangs stops the Follower's goroutine in the end.
func TestAReadNodeThatIsStuckAnswersItsSendsAndGivesUpItsPlace(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v := r.validator()
		reader := r.reader(v.url)
		r.awaitCurrent(reader)
		growFor := func(duration time.Duration) {
			end := time.Now().Add(duration)
			r.await("time pass", true, func() bool { return time.Now().After(end) })
		}
		payment, answers := r.network.Purchase(0, 1, 1).Sign(r.network.Network.ID, 0, 1, r.network.AccountKeys[0]), make(chan *api.Error, 2)
		expectAnswer := func(code api.Code, within time.Duration) {
			t.Helper()
			reader.Submit(&payment, func(_ api.Acceptance, err *api.Error) { answers <- err })
			if growFor(within); len(answers) == 0 {
				t.Errorf("no answer within %v", within)
			} else if err := <-answers; err == nil || err.Code != code {
				t.Errorf("the answer is %v, want code %d", err, code)
			}
		}

		freed := make(chan struct{})
		reader.calls <- func() { <-freed }
		expectAnswer(api.CodeOutcomeUnknown, transit.SubmitTimeout+expirySweep)
		<-v.submitted
		expectAnswer(api.CodeCutOff, 0)
		if growFor(leaveAfter); v.followerCount() != 0 || len(v.submitted) > 0 {
			t.Errorf("the validator has %d followers, and %d refused payments", v.followerCount(), len(v.submitted))
		}
		close(freed)
		r.awaitCurrent(reader)
	})
}

func TestAReadNodeThatHasFallenFarBehindInShortStepsTakesNoSends(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v := r.validator()
		v.lane.Store(new(rpctest.Interceptor(rpctest.Lose)))
		reader := r.reader(v.url)
		r.awaitCurrent(reader)
		send := func() *api.Error {
			payment, answers := r.network.Purchase(0, 1, 1).Sign(r.network.Network.ID, 0, 1, r.network.AccountKeys[0]), make(chan *api.Error, 1)
			reader.Submit(&payment, func(_ api.Acceptance, err *api.Error) { answers <- err })
			return <-answers
		}
		busy, relieve := context.WithCancel(t.Context())
		defer relieve()
		go func() {
			for busy.Err() == nil {
				reader.AsWriter(busy, func() { time.Sleep(refuseAfter / 2) })
			}
		}()
		r.await("it be three seconds behind", true, func() bool { return r.source.Tips().Shown.Seq > reader.node.Tips().Shown.Seq+30 })
		if refusal := send(); refusal == nil || refusal.Code != api.CodeBehind || !refusal.Refused() {
			t.Errorf("far behind, it answers %v", refusal)
		}
		relieve()
		r.awaitCurrent(reader)
		time.Sleep(3 * time.Second) // The chain stands still.
		if refusal := send(); refusal != nil {
			t.Errorf("in a halt, it answers %v", refusal)
		}
	})
}

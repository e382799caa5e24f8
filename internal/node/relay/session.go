package relay

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/transport/stripe"
)

const (
	// An honest node sends a few requests a second besides its payments.
	requestRate = 20
	// referralPings is how many pings pass between two lists of referrals.
	referralPings = 10
	// maxSubmits bounds the payments in flight on one link. A lane may hold half a second's, at 125,000 a second.
	maxSubmits = 1 << 16
)

// A session is the Server's end of one link. One goroutine reads requests, and
// another, the pump, sends the stream.
type session struct {
	server     *Server
	link       *stripe.Sender
	name       string
	advertised string
	// protocol is the latest that the follower implements.
	protocol chain.Protocol
	// The server's mutex guards these two.
	seat     tree.Seat
	subflows int

	// lastHeader is the latest that was sent, in a status or a partial block. Its mutex is held while sending one.
	lastHeader  chain.Header
	headerMutex sync.Mutex
	// knownEpoch is the latest that the follower has the proof of. headerMutex guards it too, and the next two.
	knownEpoch chain.Epoch
	end        endTeller
	lastFrame  uint64

	// charge counts a payment against the follower's token or address, and may refuse it.
	charge   func(*chain.Payment) *api.Error
	requests *rate.Limiter
	pings    int
	submits  atomic.Int32

	// What the pump is told. order is the latest follow, or nil for no stream.
	order atomic.Pointer[follow]
	news  atomic.Bool
	wake  chan struct{}
}

func newSession(server *Server, name, advertised string) *session {
	if CheckURL(advertised) != nil {
		advertised = ""
	}
	return &session{
		server: server, name: name, advertised: advertised,
		charge:   func(*chain.Payment) *api.Error { return nil },
		requests: rate.NewLimiter(requestRate, 2*requestRate), wake: make(chan struct{}, 1),
	}
}

func (s *session) run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() { cancel((&pump{session: s}).run(ctx)) })
	group.Go(func() { s.tellSeals(ctx) })
	cancel(s.link.Run(ctx, s.receive))
	group.Wait()
	return context.Cause(ctx)
}

func (s *session) receive(data []byte) error {
	message, err := decodeUpward(data)
	if err != nil {
		return err
	}
	switch request := message.(type) {
	case *submit:
		s.submit(request)
		return nil
	}
	if !s.requests.Allow() {
		return errors.New("too many requests")
	}
	switch request := message.(type) {
	case ping:
		s.sendStatus(time.Duration(request))
		if s.pings%referralPings == 0 {
			s.send(s.server.referrals().encode())
		}
		s.pings++
	case *follow:
		granted := !s.server.halted() && s.server.admit(s, request.need)
		s.sendUrgent(grant(granted).encode())
		if granted {
			s.order.Store(request)
			s.nudge()
		}
	case unfollow:
		s.order.Store(nil)
		s.server.unseat(s)
	case *api.EndParams:
		return takeEnd(s.server.config.Replica.Chain, request)
	case *fork.Message:
		return s.compareChains(request)
	case wantAncestor:
		s.server.proveAncestor(request, func(proof *chain.Ancestor) { s.send((&ancestorAnswer{request, proof}).encode()) })
	}
	return nil
}

// compareChains also answers a lock with our own announcement: the follower may be the one that is ahead.
func (s *session) compareChains(theirs *fork.Message) error {
	reply, err := fork.Receive(s.server.config.Replica.Chain, theirs)
	if reply == nil && (theirs.IsLock() || s.server.halted()) {
		reply = fork.Announce(s.server.config.Replica.Chain)
	}
	if reply != nil {
		s.send(encodeFork(reply))
	}
	return err
}

func (s *session) submit(request *submit) {
	id := request.id
	reply := func(acceptance api.Acceptance, err *api.Error) {
		s.submits.Add(-1)
		if err != nil && err.Code == api.CodeBadSignature {
			s.server.forgeries.note(1)
		}
		s.send((&answer{id: id, acceptance: acceptance, err: err}).encode())
	}
	refusal := rpc.CheckForwarded(s.server.config.Replica.Network(), &request.payment)
	if s.submits.Add(1) > maxSubmits {
		refusal = errCrowded()
	}
	if s.server.halted() {
		refusal = api.Refusef(api.CodeCutOff, "the upstream has halted, because the chain has forked")
	}
	if refusal == nil {
		refusal = s.charge(&request.payment)
	}
	if refusal == nil && s.server.forgeries.catches(&request.payment) {
		refusal = api.Refusef(api.CodeBadSignature, "the payer's key did not sign this payment")
	}
	if refusal != nil {
		reply(api.Acceptance{}, refusal)
		return
	}
	s.server.config.Submit(&request.payment, reply)
}

// send ends the link rather than lose a message from the middle of it.
func (s *session) send(message []byte) {
	if !s.link.Send(message) {
		s.link.Close()
	}
}

func (s *session) sendUrgent(message []byte) {
	if !s.link.SendUrgent(message) {
		s.link.Close()
	}
}

// sendStatus returns the hash of the head that it told. It leaves out the header if that was the last one sent.
func (s *session) sendStatus(echo time.Duration) chain.Hash {
	s.headerMutex.Lock()
	defer s.headerMutex.Unlock()
	status := s.server.status()
	status.Echo, status.sameHead = echo, status.header == s.lastHeader
	if status.Room, status.Spare = s.server.offer(s); s.protocol < bitsSince {
		status.Slow, status.Spare = false, false
	}
	if outlook := s.server.outlook.Load(); outlook != nil && echo != 0 {
		status.Vacancy = outlook.Vacancy
	}
	s.lastHeader = status.header
	s.sendEpochs()
	s.send(status.encode())
	return status.header.Hash
}

func (s *session) sendFrame(header *chain.Header, message []byte) {
	s.headerMutex.Lock()
	defer s.headerMutex.Unlock()
	s.lastHeader = *header
	s.lastFrame = header.Seq
	s.sendEpochs()
	s.sendUrgent(message)
}

// sendEpochs comes before every header, which the follower could not verify without them. It also tells of the chain's end. The caller holds headerMutex.
func (s *session) sendEpochs() {
	if network, beginning := s.server.config.Replica.Epochs.ForReaders(); network.Epoch > s.knownEpoch {
		batches := inBatches(network.ProofsAfter(s.knownEpoch), maxBatch)
		for _, earlier := range batches[:len(batches)-1] {
			s.sendUrgent((&epochs{proofs: earlier}).encode())
		}
		s.sendUrgent((&epochs{batches[len(batches)-1], beginning}).encode())
		s.knownEpoch = network.Epoch
	}
	if news := s.end.news(s.server.config.Replica.Chain); news != nil {
		s.sendUrgent(news)
	}
}

func (s *session) nudge() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

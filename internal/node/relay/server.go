package relay

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/tree"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/suspend"
	"kestrel/internal/transport"
	"kestrel/internal/transport/stripe"
)

// All the followers that are catching up share one allowance, in bytes a second for each of the node's processors.
// On eight, a validator can send them a million payments a second.
const (
	validatorCatchUp = 16 << 20
	readerCatchUp    = 32 << 20
)

// ServerConfig is what a Server needs. Allowed, Trusted, Net and Metrics are optional.
type ServerConfig struct {
	Genesis *genesis.Genesis
	Replica *replica.Reader
	// Health and Submit are those of the validator's rpc.Node.
	Health func() rpc.Health
	Submit func(payment *chain.Payment, reply func(api.Acceptance, *api.Error))
	// Allowed, unless it is empty, holds the only addresses that may link. Others are referred onwards.
	Allowed []netip.Prefix
	// Trusted holds the callers whose advertised addresses are passed on.
	Trusted Networks
	Net     transport.Net
	Log     *slog.Logger
	Metrics *prometheus.Registry
}

// A Server feeds a bounded number of read nodes. It is the handler of Path, and
// each of its links ends with its request's context.
type Server struct {
	config    ServerConfig
	id        tree.ID
	started   time.Time
	suspended func() time.Duration // suspend.Total, except in tests
	catchUp   *rate.Limiter
	halts     *rate.Limiter
	forgeries *forgeries
	frames    frameCache
	// These keep strangers from filling the log.
	ignored, turnedAway rate.Sometimes
	sent                *prometheus.CounterVec
	// outlook is what a read node's Follower last published. A validator has none.
	outlook atomic.Pointer[outlook]
	// unexecuted is the child of the head that a read node is executing, or has found false.
	unexecuted atomic.Pointer[frame]
	// askUpstream is a read node's Follower.askUpstream.
	askUpstream func(wantAncestor, func(*chain.Ancestor)) bool

	mutex    sync.Mutex
	sessions map[*session]struct{}
	seats    tree.Seats
}

// An outlook is a read node's view with the head that it vouches for.
type outlook struct {
	tree.View
	head       chain.Header
	neighbours []string
}

// NewServer returns a validator's Server. A read node gets its own from its Follower.
func NewServer(config ServerConfig) *Server {
	return newServer(config, tree.ValidatorCapacity, validatorCatchUp)
}

func newServer(config ServerConfig, capacity tree.Capacity, catchUp rate.Limit) *Server {
	config.Net = transport.OrOS(config.Net)
	s := &Server{
		config: config, id: tree.ID(rand.Uint64()), seats: tree.Seats{Capacity: capacity}, started: time.Now(), suspended: suspend.Total,
		catchUp: rate.NewLimiter(catchUp*rate.Limit(max(runtime.GOMAXPROCS(0), 2)), catchUpBurst), halts: rate.NewLimiter(haltRate, haltRate), forgeries: newForgeries(), sessions: map[*session]struct{}{},
		ignored: rate.Sometimes{Interval: time.Minute}, turnedAway: rate.Sometimes{Interval: time.Minute},
		sent: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kestrel_relay_sent_bytes_total", Help: "Bytes of the chain sent to followers.",
		}, []string{"kind"}),
	}
	if config.Metrics != nil {
		config.Metrics.MustRegister(s.sent, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kestrel_relay_followers", Help: "Read nodes that follow this node.",
		}, func() float64 { return float64(s.followerCount()) }))
	}
	return s
}

const outsideRelayTo = "this address is outside the node's relay-to"

// ServeHTTP serves one read node until its link ends.
func (s *Server) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if tellOfSuccessor(w, request, s.config.Replica.Chain) {
		return
	}
	if err := checkRequest(request, s.config.Genesis.Network.ID); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set(headerEmulated, s.config.Net.Name())
	w.Header().Set(headerProtocol, fmt.Sprint(chain.LatestProtocol))
	if name := request.Header.Get(headerJoin); name != "" {
		s.serveSubflow(w, request, name)
		return
	}
	if request.Header.Get(headerSide) == otherSide {
		s.serveHalt(w, request)
		return
	}
	session := newSession(s, request.Header.Get(headerLink), s.advertised(request))
	session.charge = func(p *chain.Payment) *api.Error { return rpc.ChargeSend(request.Context(), p) }
	known, _ := strconv.ParseUint(request.Header.Get(headerEpoch), 10, 32) // Without it, the follower gets every proof.
	implemented, _ := strconv.ParseUint(request.Header.Get(headerProtocol), 10, 8)
	session.knownEpoch, session.protocol = chain.Epoch(known), chain.Protocol(implemented)
	if allowed := s.allows(request.RemoteAddr); !allowed || !s.enter(session) {
		why := "this node has no room for another link"
		if !allowed {
			why = outsideRelayTo
			s.turnedAway.Do(func() {
				s.config.Log.Info("turned away a read node that is outside --relay-to, and referred it to others", "from", request.RemoteAddr)
			})
		}
		w.Header()[headerReferral] = s.referrals()
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	defer s.leave(session)
	opened, err := accept(w, request, s.config.Net, serverLimits)
	if err == nil {
		session.link = stripe.NewSender(opened, serverLimits.Queue)
		err = session.run(request.Context())
	}
	s.config.Log.Debug("a read node's link ended", "from", request.RemoteAddr, "error", err)
}

// passOn offers a partial block to the followers that have its parent.
func (s *Server) passOn(unexecuted *frame) {
	s.unexecuted.Store(unexecuted)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		if session.seat.Taken() {
			session.nudge()
		}
	}
}

// OnlyFollowers keeps a handler from the addresses that may not follow this node.
func (s *Server) OnlyFollowers(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if s.allows(request.RemoteAddr) {
			handler.ServeHTTP(w, request)
		} else {
			http.Error(w, outsideRelayTo, http.StatusForbidden)
		}
	})
}

// advertised returns the address at which a caller says that it can be followed, unless the caller is a stranger.
func (s *Server) advertised(request *http.Request) string {
	address := request.Header.Get(headerAdvertise)
	if address == "" || s.config.Trusted.Contain(request.RemoteAddr) {
		return address
	}
	s.ignored.Do(func() {
		s.config.Log.Warn("not referring others to a read node that is outside --trusted-networks", "from", request.RemoteAddr)
	})
	return ""
}

func (s *Server) serveSubflow(w http.ResponseWriter, request *http.Request, name string) {
	sender := s.admitSubflow(name)
	if sender == nil {
		http.Error(w, "no follower's link of that name has room for a subflow", http.StatusNotFound)
	} else if subflow, err := accept(w, request, s.config.Net, serverSubflowLimits); err == nil {
		sender.Join(request.Context(), subflow)
	}
}

// admitSubflow returns the link to join, or nil. Only followers have subflows, so their number is bounded too.
func (s *Server) admitSubflow(name string) *stripe.Sender {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		if session.seat.Taken() && session.name == name && session.subflows < stripe.Subflows {
			session.subflows++
			return session.link
		}
	}
	return nil
}

// halted reports whether the node holds evidence of a fork. It then passes on no blocks, until a successor has chosen a side.
func (s *Server) halted() bool {
	return s.config.Replica.Forks().Open() != nil && s.config.Replica.Ending().Base() == nil
}

// proveAncestor calls reply once, perhaps later, with the proof or nil.
func (s *Server) proveAncestor(want wantAncestor, reply func(*chain.Ancestor)) {
	proof, ok := s.config.Replica.Ancestry().Prove(want.seq, want.descendant)
	if ok || s.askUpstream == nil || !s.askUpstream(want, reply) {
		reply(proof)
	}
}

// now reads the node's monotonic clock, and adds the time for which that stood still. It is never zero, which would mean no echo.
func (s *Server) now() time.Duration { return time.Since(s.started) + s.suspended() + time.Second }

// status reads the clock first, so that a pause in the middle makes it look older, not newer.
func (s *Server) status() *status {
	result := &status{Status: tree.Status{Clock: s.now(), Age: tree.MaxAge}}
	if outlook := s.outlook.Load(); outlook != nil {
		result.header, result.Age = outlook.head, outlook.Age(result.Clock)
		result.Path, result.Lane, result.Cost, result.Slow = outlook.Path, outlook.Lane, outlook.Cost, outlook.Slow
		result.Oldest = s.config.Replica.Tips().Oldest
		if s.halted() {
			result.Age = tree.MaxAge
		}
		return result
	}
	health := s.config.Health()
	if result.Slow = health.Slow; health.CaughtUp && !health.Stale && !s.halted() {
		result.Age = 0
	}
	tips := s.config.Replica.Tips()
	result.header, result.Oldest, result.Path, result.Lane = tips.Shown, tips.Oldest, []tree.ID{s.id}, health.Lane
	if told, _ := s.config.Replica.Epochs.ForReaders(); tips.Shown.Term.Epoch() > told.Epoch { // a restart has proposed, and locked nothing yet
		result.header, result.Age = s.config.Replica.Network().Base, tree.MaxAge
	}
	return result
}

// publish replaces a read node's outlook. If it is fresher, the followers hear at
// once; otherwise each hop would add a heartbeat to the age of the news.
func (s *Server) publish(next *outlook) {
	if last := s.outlook.Swap(next); last == nil || !next.Fresher(&last.View) {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for session := range s.sessions {
		session.news.Store(true)
		session.nudge()
	}
}

// referrals returns our own neighbours, and some of those who have linked to us.
func (s *Server) referrals() referrals {
	urls := s.guests()
	if outlook := s.outlook.Load(); outlook != nil {
		urls = append(urls, outlook.neighbours...)
	}
	return urls[max(len(urls)-maxReferrals, 0):]
}

// guests returns the addresses of some of those who have linked to us.
func (s *Server) guests() (urls []string) {
	s.mutex.Lock()
	for session := range s.sessions {
		if session.advertised != "" {
			urls = append(urls, session.advertised)
		}
	}
	s.mutex.Unlock()
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls[:min(len(urls), maxReferrals)]
}

func (s *Server) allows(remote string) bool {
	from, _ := netip.ParseAddrPort(remote) // no prefix contains what does not parse
	return len(s.config.Allowed) == 0 ||
		slices.ContainsFunc(s.config.Allowed, func(p netip.Prefix) bool { return p.Contains(from.Addr().Unmap()) })
}

func (s *Server) enter(session *session) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.sessions) >= s.seats.Links {
		return false
	}
	s.sessions[session] = struct{}{}
	return true
}

func (s *Server) leave(session *session) {
	s.unseat(session)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.sessions, session)
}

// admit makes the session a follower, if it is not one yet and there is room.
func (s *Server) admit(session *session, need tree.Need) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.seats.Take(s.now(), &session.seat, need)
}

func (s *Server) unseat(session *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.seats.Vacate(s.now(), &session.seat); session.subflows > 0 {
		session.link.Close()
	}
}

func (s *Server) followerCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.seats.Taken()
}

func (s *Server) offer(to *session) (room tree.Room, spare bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.seats.Offer(s.now(), to.seat)
}

package rpc

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/api/compact"
	"kestrel/internal/limit"
	"kestrel/internal/node/slicefeed"
	"kestrel/internal/node/stream"
	"kestrel/internal/transport/socket"
)

func (s *server) serveAPI(w http.ResponseWriter, r *http.Request) {
	switch from := callerOf(r); {
	case r.Method == http.MethodOptions:
		w.Header().Set("Access-Control-Allow-Methods", "POST")
		w.Header().Set("Access-Control-Allow-Headers", "Content-Type, Authorization")
		w.Header().Set("Access-Control-Max-Age", "86400")
		w.WriteHeader(http.StatusNoContent)
	case from.refusal != nil:
		s.serveRefusal(w, r, from.refusal)
	case r.Method == http.MethodPost:
		s.servePost(w, r)
	case strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		s.serveSocket(w, r)
	default:
		s.guarded(http.HandlerFunc(s.serveHint), false)(w, r)
	}
}

// serveRefusal tells of a limit on connections, and of the chain only to those who could have come in.
func (s *server) serveRefusal(w http.ResponseWriter, r *http.Request, refusal *api.Error) {
	if _, stranger := s.guard.identify(r, false); stranger != nil {
		s.turnAway(w, http.StatusTooManyRequests, refusal)
		return
	}
	s.respond(w, http.StatusTooManyRequests, s.rejection(refusal))
}

func (s *server) serveHint(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Allow", "POST, OPTIONS")
	s.respond(w, http.StatusMethodNotAllowed, s.rejection(api.Errorf(api.CodeInvalidRequest,
		"this is a Kestrel %s: POST JSON-RPC 2.0 here, or open a WebSocket", s.Role)))
}

func (s *server) servePost(w http.ResponseWriter, r *http.Request) {
	from := s.authenticate(w, r, false)
	if from == nil {
		return
	}
	defer from.finish()
	answered := make(chan []byte, 1)
	o := &origin{caller: from, viewer: s.guard.viewerOf(r), present: r.Context(), reader: s.newRequestReader(r.Context(), from), deliver: func(response []byte) { answered <- response }}
	in := &o.reader
	defer in.Release()
	request, err := io.ReadAll(in.Begin(http.MaxBytesReader(w, r.Body, int64(s.Limits.RequestBytes))))
	if _, oversized := errors.AsType[*http.MaxBytesError](err); oversized {
		s.respond(w, http.StatusRequestEntityTooLarge, s.rejection(s.oversized()))
		return
	} else if errors.Is(err, limit.ErrTooManyLarge) {
		s.respond(w, http.StatusServiceUnavailable, s.rejection(tooManyLarge()))
		return
	} else if err != nil {
		s.respond(w, http.StatusRequestTimeout, s.rejection(api.Errorf(api.CodeInvalidRequest, "the request did not arrive in time")))
		return
	}
	// The request is in, and its answer may rightly take longer than it could.
	control := http.NewResponseController(w)
	_, _ = control.SetReadDeadline(time.Time{}), control.SetWriteDeadline(time.Time{})
	s.handle(request, o)
	in.Release()
	response, given := s.awaitResponse(r.Context(), answered)
	if !given {
		s.room.noteDeparture()
		// There is no answer to give. An empty one would pass for a notification's.
		panic(http.ErrAbortHandler)
	}
	from.held.Spend(len(response))
	defer from.held.Spend(-len(response))
	switch {
	case response == nil:
		w.WriteHeader(http.StatusNoContent)
	case o.throttled: // It is the only refusal after which ethers tries again.
		s.respond(w, http.StatusTooManyRequests, response)
	default:
		s.respond(w, http.StatusOK, response)
	}
}

// awaitResponse gives up when the client has gone. A stopping node still answers: a wallet would take silence for the failure of its send.
func (s *server) awaitResponse(request context.Context, answered <-chan []byte) (response []byte, given bool) {
	select {
	case response = <-answered:
		return response, true
	case <-request.Done():
	}
	if s.stopping.Err() != nil {
		select {
		case response = <-answered:
			return response, true
		case <-time.After(farewell / 2):
		}
	}
	return nil, false
}

func (s *server) respond(w http.ResponseWriter, status int, response []byte) {
	control := http.NewResponseController(w)
	_ = control.SetWriteDeadline(time.Now().Add(s.Limits.WritePatience))
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(response) // If the client has gone, nobody is left to tell.
}

func (s *server) oversized() *api.Error {
	return api.Refusef(api.CodeOversized, "a request must be at most %d bytes", s.Limits.RequestBytes)
}

func tooManyLarge() *api.Error {
	return refuse(api.Errorf(api.CodeOverloaded, "%v", limit.ErrTooManyLarge).After(retryHint))
}

// A session is one WebSocket connection.
type session struct {
	socket     *socket.Socket
	subscriber *stream.Subscriber
	compact    compactSends
	version    clientVersion
	// deflates says that the client takes compressed responses.
	deflates bool
	// hops is through how many sliced nodes its calls have come.
	hops int
}

// awaitRoom keeps the node from reading more from a client that does not read its answers. It reports whether to go on.
func (s *session) awaitRoom() bool { return !s.socket.Full() || s.socket.Drain(socket.Allowance) }

func (s *server) newSession(opened *socket.Socket, from *source) *session {
	return &session{socket: opened, subscriber: s.hub.NewSubscriber(opened, from.catchUp), compact: compactSends{socket: opened}}
}

func (s *server) serveSocket(w http.ResponseWriter, r *http.Request) {
	connection, from := callerOf(r), s.authenticate(w, r, false)
	if from == nil {
		return
	}
	connection.adopted.Store(true)
	opened, err := socket.Accept(w, r, socket.Limits{
		Message: s.Limits.RequestBytes, Backlog: s.Limits.BacklogBytes, Budget: &from.backlogs,
		ReadPatience: s.Limits.ReadPatience, WritePatience: s.Limits.WritePatience,
	}, compact.QuestionsSubprotocol, compact.Subprotocol, socket.TextOnly)
	if err != nil {
		connection.adopted.Store(false)
		from.finish()
		return
	}
	session := s.newSession(opened, from.source)
	offered := strings.Join(r.Header.Values("Sec-WebSocket-Protocol"), ",")
	if session.version = clientVersionOf(offered); !session.version.isLibrary { // The libraries judge an event's age themselves.
		opened.WatchReading()
	}
	session.subscriber.Compact = opened.Binary() && strings.Contains(offered, compact.EventsSubprotocol)
	session.deflates = strings.Contains(offered, compact.DeflateSubprotocol)
	session.hops = slicefeed.HopsOf(r)
	greeting := api.GreetingOf(offered)
	viewer := s.guard.viewerOf(r)
	// Returning frees the request, and the deep stack that parsed it.
	s.running.start(func() {
		defer s.connections.leave(connection)
		defer from.finish()
		s.converse(from, viewer, session, greeting)
	})
}

func (s *server) converse(from *caller, as viewer, with *session, greeting []string) {
	defer with.socket.Close()
	defer with.subscriber.Close()
	defer s.ethereum.removeAll(with)
	defer context.AfterFunc(s.stopping, func() {
		time.AfterFunc(farewell, with.socket.Close)
		// Calls that are on their way get their refusals. Without one, a wallet cannot know what became of its send.
		patience, cancel := context.WithTimeout(context.Background(), farewell/2)
		defer cancel()
		with.socket.AwaitUnread(patience)
		with.socket.Finish()
	})()
	present, leave := context.WithCancel(s.stopping)
	defer func() {
		if leave(); from.inFlight.Load() > 0 {
			s.room.noteDeparture()
		}
	}()
	o := &origin{caller: from, viewer: as, session: with, present: present, reader: s.newRequestReader(present, from), deliver: func(response []byte) {
		if response != nil {
			with.socket.Send(nil, response)
		}
	}}
	if with.socket.Subprotocol() == compact.QuestionsSubprotocol {
		with.compact.reader.Asked = func(q *compact.Question) bool { return s.askInRecord(q, o) }
	}
	var problem *api.Error
	var turnEnds time.Time
	answeredAhead := len(greeting)
	for _, message := range greeting {
		s.handle([]byte(message), o)
	}
	queue := arrears{unread: func() int { return unreadBytes(from.itsConnection().conn) }}
	handle := func(message []byte, binary bool) {
		// With only one message for each turn, a busy node would leave sends unread, where admission cannot refuse them.
		if from.source.isCrowd() && !time.Now().Before(turnEnds) {
			turnEnds = from.source.turns.Yield()
		}
		o.overdue = queue.read(len(message), time.Now())
		if answeredAhead > 0 {
			answeredAhead--
		} else if !binary {
			s.handle(message, o)
		} else if err := s.handleCompact(message, o); err != nil {
			problem = api.Errorf(api.CodeParse, "a binary message is %v", err)
		}
	}
	for in := &o.reader; with.awaitRoom(); {
		err := with.socket.ReadThrough(in.Begin, handle)
		if in.Release(); errors.Is(err, socket.ErrOversized) {
			problem = s.oversized()
		} else if errors.Is(err, limit.ErrTooManyLarge) {
			problem = tooManyLarge()
		}
		if problem != nil {
			with.socket.Send(nil, s.rejection(problem))
			with.socket.Reject()
		}
		if problem != nil || err != nil || s.guard.hasLearned(&as) { // Its client reconnects, and is then the token's holder.
			return
		}
	}
}

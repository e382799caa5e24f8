package record

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"kestrel/audit/wire"
)

const (
	// callPatience, which is also a ping's, outlasts every pause that the audit inflicts.
	callPatience = 10 * time.Second
	pingInterval = time.Second
)

type message struct {
	ID     uint64       `json:"id"`
	Result *wire.Result `json:"result"`
	Error  *wire.Error  `json:"error"`
	Params struct {
		Event *wire.Event `json:"event"`
	} `json:"params"`
}

// ForCalls is the User-Agent of the connections that carry no subscription. A subscriber gives its name.
const ForCalls = "calls"

func dial(ctx context.Context, url, agent string) (*websocket.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	options := &websocket.DialOptions{HTTPHeader: http.Header{"User-Agent": {agent}}}
	socket, _, err := websocket.Dial(ctx, url, options) //nolint:bodyclose // The library closes it.
	if err == nil {
		socket.SetReadLimit(-1)
	}
	return socket, err
}

func write(ctx context.Context, socket *websocket.Conn, id uint64, method string, params wire.Params) error {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": id, "method": "kestrel_" + method, "params": params})
	if err != nil {
		return err
	}
	return socket.Write(ctx, websocket.MessageText, request)
}

func read(ctx context.Context, socket *websocket.Conn) (m message, err error) {
	_, data, err := socket.Read(ctx)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(data, &m); err != nil {
		panic(fmt.Sprintf("a node's message is not as documented: %v: %s", err, data))
	}
	return m, nil
}

// answersPing needs another goroutine to be reading the socket.
func answersPing(ctx context.Context, socket *websocket.Conn) bool {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	return socket.Ping(ctx) == nil
}

// node carries all calls to one address over a WebSocket, which it redials.
type node struct {
	url     string
	link    atomic.Pointer[link]
	lastID  atomic.Uint64
	waiting sync.Map // id to chan message
}

type link struct {
	socket *websocket.Conn
	broken chan struct{}
}

// closeOnceDead ends a link that a ping shows to be dead, since a host that loses power closes nothing.
func (l *link) closeOnceDead(ctx context.Context) {
	for sleep(ctx, pingInterval) && answersPing(ctx, l.socket) {
	}
	_ = l.socket.CloseNow()
}

func (n *node) maintain(ctx context.Context) {
	for sleep(ctx, 50*time.Millisecond) {
		socket, err := dial(ctx, n.url, ForCalls)
		if err != nil {
			continue
		}
		l := &link{socket, make(chan struct{})}
		n.link.Store(l)
		go l.closeOnceDead(ctx)
		for {
			m, err := read(ctx, socket)
			if err != nil {
				break
			}
			if reply, ok := n.waiting.Load(m.ID); ok {
				reply.(chan message) <- m
			}
		}
		n.link.Store(nil)
		close(l.broken)
		_ = socket.CloseNow()
	}
}

// exchange returns the answer if one came, and whether the request may have left.
func (n *node) exchange(method string, params wire.Params) (answer message, left bool) {
	l := n.link.Load()
	if l == nil {
		return answer, false
	}
	ctx, cancel := context.WithTimeout(context.Background(), callPatience)
	defer cancel()
	id, reply := n.lastID.Add(1), make(chan message, 1)
	n.waiting.Store(id, reply)
	defer n.waiting.Delete(id)
	if write(ctx, l.socket, id, method, params) == nil {
		select {
		case answer = <-reply:
		case <-l.broken:
		case <-ctx.Done():
		}
	}
	return answer, true
}

// sleep reports whether the context is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

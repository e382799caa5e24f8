package rpc

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/limit"
	"kestrel/internal/node/eth"
)

const mostHeadWatchers = 10_000

// ethereum carries Ethereum's calls and subscriptions between the connections and package eth.
type ethereum struct {
	*eth.Service
	calls limit.Semaphore

	mu       sync.Mutex
	watchers map[*session]map[string]*watcher
	count    int
	lastID   uint64
}

// A watcher is one subscription to newHeads. It hears nothing until its client has the id.
type watcher struct{ live bool }

func init() {
	for name, m := range eth.Methods {
		methods[name] = method{cost: m.Cost, early: m.Early, ethereum: true}
	}
	methods["eth_subscribe"] = method{serve: (*call).watchHeads, cost: 20}
	methods["eth_unsubscribe"] = method{serve: (*call).unwatchHeads}
}

func newEthereum(s *server) *ethereum {
	health := func() (chain.Validator, bool) {
		h := s.Node.Health()
		return h.Lane, h.current()
	}
	e := &ethereum{calls: make(limit.Semaphore, mostEthereumCalls), watchers: map[*session]map[string]*watcher{}}
	if s.full != nil {
		e.Service = eth.New(eth.Config{Network: s.network, Replica: s.full, Health: health, Check: s.refuseInRetiredVersion, Submit: s.submit, NextNonce: s.NextNonce, Absent: s.Absent})
	}
	return e
}

// onlyText returns the one string that a subscription's calls take, if they came over a WebSocket.
func (c *call) onlyText() (string, *api.Error) {
	var params []any
	if c.session == nil || len(c.ID) == 0 {
		return "", api.Errorf(api.CodeNoMethod, "notifications not supported")
	}
	if json.Unmarshal(c.Params, &params) != nil || len(params) == 0 {
		return "", api.Errorf(api.CodeInvalidParams, "missing value for required argument 0")
	}
	text, _ := params[0].(string)
	return text, nil
}

func (c *call) watchHeads() *api.Error {
	kind, err := c.onlyText()
	if err != nil {
		return err
	}
	if kind != "newHeads" {
		return api.Errorf(api.CodeNoMethod, "no %.32q subscription in eth namespace", kind)
	}
	e := c.server.ethereum
	id, w := e.add(c.session, c.server.Limits.ConnectionSubscriptions, c.caller.source.isCrowd())
	if w == nil {
		return api.Errorf(api.CodeTooManySubscriptions, "this node or this connection has too many subscriptions")
	}
	c.answered = func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		w.live = true
	}
	return c.reply(id)
}

func (c *call) unwatchHeads() *api.Error {
	id, err := c.onlyText()
	if err != nil {
		return err
	}
	return c.reply(c.server.ethereum.remove(c.session, id))
}

func (e *ethereum) add(with *session, limit int, inCrowd bool) (id string, w *watcher) {
	e.mu.Lock()
	defer e.mu.Unlock()
	places := mostHeadWatchers
	if len(e.watchers[with]) >= fewCalls { // as in call.quota
		places -= places / 4
	} else if inCrowd {
		places -= places / 8
	}
	if e.count >= places || len(e.watchers[with]) >= limit {
		return "", nil
	}
	if e.watchers[with] == nil {
		e.watchers[with] = map[string]*watcher{}
	}
	e.lastID++
	id, w = fmt.Sprintf("%#x", e.lastID), new(watcher)
	e.watchers[with][id], e.count = w, e.count+1
	return id, w
}

func (e *ethereum) remove(with *session, id string) (found bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if found = e.watchers[with][id] != nil; found {
		delete(e.watchers[with], id)
		e.count--
	}
	if len(e.watchers[with]) == 0 {
		delete(e.watchers, with)
	}
	return found
}

func (e *ethereum) removeAll(with *session) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.count -= len(e.watchers[with])
	delete(e.watchers, with)
}

// announceHeads tells the watchers of each partial block once it is locked, until the context ends.
func (e *ethereum) announceHeads(ctx context.Context) {
	for told := e.Replica.Tips().Locked.Seq; ; {
		changed, locked := e.Replica.Changed(), e.Replica.Tips().Locked.Seq
		if e.LockInDoubt() {
			locked = told
		}
		for seq := told + 1; seq <= locked && e.watched(); seq++ {
			head, err := e.Head(seq)
			if err != nil { // The node has skipped it with a snapshot, or pruned it already.
				e.dismiss()
				break
			}
			e.announce(append(encodeEthereum(head), "}}"...))
		}
		told = locked
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (e *ethereum) watched() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.count > 0
}

// dismiss closes the connections of all watchers. Ethereum's subscriptions have no other way to tell of a gap.
func (e *ethereum) dismiss() {
	e.mu.Lock()
	defer e.mu.Unlock()
	for with := range e.watchers {
		e.drop(with)
	}
}

// drop needs the lock held. The watchers hear nothing more, though closing may take a while.
func (e *ethereum) drop(with *session) {
	e.count -= len(e.watchers[with])
	delete(e.watchers, with)
	go with.socket.Close()
}

func (e *ethereum) announce(body []byte) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for with, watchers := range e.watchers {
		if with.socket.Full() {
			e.drop(with) // There is no cursor to resume from, and a silent gap would be worse.
			continue
		}
		for id, w := range watchers {
			if w.live {
				with.socket.Send(fmt.Appendf(nil, `{"jsonrpc":"2.0","method":"eth_subscription","params":{"subscription":%q,"result":`, id), body)
			}
		}
	}
}

package retrytest

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/transport/socket"
)

//go:embed histories.txt
var histories string

const (
	// StartSeq is the chain's head when a history's case begins.
	StartSeq = 2000
	// purchaseSeq is the partial block that a node needs to answer about the purchase.
	purchaseSeq  = 100
	mostArchives = 8
	// A quiet subscription gets one partial block in quietStep.
	quietStep = 10
	thinByte  = 10 * time.Microsecond
)

// A History is one case of histories.txt. Each step is the words of its line.
type History struct {
	Name  string
	Nodes int
	steps [][]string
}

// Histories returns all the cases of histories.txt.
func Histories() (cases []*History) {
	for line := range strings.Lines(histories) {
		switch words := strings.Fields(line); {
		case len(words) == 0 || words[0] == "#":
		case words[0] == "case":
			cases = append(cases, &History{Name: strings.Join(words[1:], " "), Nodes: 2})
		case words[0] == "nodes":
			cases[len(cases)-1].Nodes = int(numbersIn(words)[0])
		default:
			cases[len(cases)-1].steps = append(cases[len(cases)-1].steps, words)
		}
	}
	return cases
}

// Archives are the nodes of a History. They run on a network in memory, under memnet.Test.
type Archives struct {
	URLs []string
	// Receipt is their answer about the purchase if it is paid, and Block a final one that is past its expiry.
	Receipt api.Payment
	Block   api.Block
	// Restart is the proof of one that went back to the seq 1, and Beginning a certificate of its epoch.
	Restart   *chain.EpochProof
	Beginning *chain.Certificate

	net     *memnet.Net
	genesis chain.Genesis
	began   time.Time
	thin    [mostArchives]atomic.Bool
	unpaid  atomic.Bool
	tapped  chan struct{}
	// These hold each node's milliseconds.
	bursts, far, late [mostArchives]atomic.Uint64
	// nodes holds each node's archive, large the sizes of events by their seqs, and hidden their delays.
	nodes         [mostArchives]atomic.Pointer[archive]
	large, hidden sync.Map
}

// An archive holds the seqs from oldest on. It is stale if it has a last one.
type archive struct {
	frozen, proxied, slow     bool
	lagging                   bool
	down, hasRestart, unbegun bool
	oldest, last              uint64
}

// StartArchives starts the nodes, which the end of the test stops.
func StartArchives(t *testing.T, nodes int, genesis chain.Genesis) *Archives {
	a := &Archives{net: memnet.New(), genesis: genesis, began: time.Now(), tapped: make(chan struct{})}
	for node := range nodes {
		a.nodes[node].Store(&archive{oldest: 1})
		server := a.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { a.serve(node, w, r) }))
		t.Cleanup(server.Close)
		a.URLs = append(a.URLs, server.URL)
	}
	return a
}

// ShowRestart has a node say that the restart has begun.
func (a *Archives) ShowRestart(node int) { a.nodes[node].Store(archiveOf("restarted", 0)) }

// Play takes a client through a case. The function makes one of the file's calls, and returns what that gives.
func (a *Archives) Play(t *testing.T, h *History, call func(ctx context.Context, verb string, numbers []uint64) string) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	defer time.Sleep(10 * time.Second) // for what the nodes have under way
	defer stop()
	result := make(chan string, 1)
	for _, step := range h.steps {
		verb, numbers := step[1], numbersIn(step[2:])
		select {
		case got := <-result:
			if "gives "+got != strings.Join(step[1:], " ") {
				t.Errorf("before the step %q it gave %q", step, got)
			}
			return
		case <-time.After(time.Duration(numbersIn(step)[0]) * time.Millisecond):
		}
		switch verb {
		case "node":
			a.nodes[numbers[0]].Store(archiveOf(step[3], numbers[len(numbers)-1]))
		case "thin":
			for node := range a.thin {
				a.thin[node].Store(len(numbers) == 0 || numbers[0] == uint64(node))
			}
		case "bursts":
			a.bursts[numbers[0]].Store(numbers[1])
		case "far":
			a.far[numbers[0]].Store(numbers[1])
		case "late":
			a.late[numbers[0]].Store(numbers[1])
		case "tap":
			close(a.tapped)
		case "unpaid":
			a.unpaid.Store(true)
		case "large":
			a.large.Store(numbers[0], int(numbers[1]))
		case "hidden":
			a.hidden.Store(numbers[0], time.Duration(numbers[1])*time.Millisecond)
		case "gives":
			t.Errorf("it was still waiting after the step %q", step)
		case "waits":
		default:
			go func() { result <- call(ctx, verb, numbers) }()
		}
	}
}

func numbersIn(words []string) (numbers []uint64) {
	for _, word := range words {
		if n, err := strconv.ParseUint(word, 10, 64); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

func archiveOf(state string, seq uint64) *archive {
	switch state {
	case "stale":
		return &archive{oldest: 1, last: seq}
	case "restarted":
		return &archive{hasRestart: true, oldest: 1}
	case "holding":
		return &archive{hasRestart: true, unbegun: true, oldest: 1, last: 1}
	case "abandoned":
		return &archive{hasRestart: true, oldest: 1, last: StartSeq}
	}
	return &archive{down: state == "down", frozen: state == "frozen", proxied: state == "later", slow: state == "slow", lagging: state == "lagging", oldest: seq}
}

// DialContext connects to the nodes.
func (a *Archives) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := a.net.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return thinConn{conn, &a.thin[slices.Index(a.URLs, "http://"+address)]}, nil
}

type thinConn struct {
	net.Conn
	thin *atomic.Bool
}

func (c thinConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1000)])
	if c.thin.Load() {
		time.Sleep(time.Duration(n) * thinByte)
	}
	return n, err
}

func (a *Archives) asOf(node int) api.AsOf {
	if last := a.nodes[node].Load().last; last != 0 {
		return api.AsOf{Position: chain.Position{Seq: last}, Stale: true}
	}
	age := time.Since(a.began) - time.Duration(a.late[node].Load())*time.Millisecond
	return api.AsOf{Position: chain.Position{Seq: uint64(StartSeq + age/chain.PartialInterval)}, Stale: a.nodes[node].Load().lagging, Slow: a.nodes[node].Load().slow}
}

func (a *Archives) serve(node int, w http.ResponseWriter, r *http.Request) {
	if a.nodes[node].Load().proxied {
		w.Header().Set("Retry-After", "1")
		http.Error(w, "no healthy upstream", http.StatusServiceUnavailable)
		return
	}
	s, err := socket.Accept(w, r, socket.Limits{Message: 1 << 20, Backlog: 1 << 30, ReadPatience: time.Minute, WritePatience: time.Minute})
	if err != nil {
		return
	}
	defer s.Close()
	unsubscribe := func() {}
	handle := func(message []byte, _ bool) {
		var call request
		if err := json.Unmarshal(message, &call); err != nil {
			panic(err)
		}
		if a.nodes[node].Load().down {
			s.Close()
			return
		}
		result, refusal := a.answer(node, &call)
		reply := func() {
			if !a.nodes[node].Load().frozen {
				send(s, map[string]any{"id": call.ID, "result": result, "error": refusal})
			}
		}
		if call.Method == api.MethodRequest {
			go func() { <-a.tapped; time.Sleep(time.Duration(a.late[node].Load()) * time.Millisecond); reply() }()
		} else if far := a.far[node].Load(); far > 0 && call.Method == api.MethodStatus {
			time.AfterFunc(time.Duration(far)*time.Millisecond, reply)
		} else {
			reply()
		}
		if opened, ok := result.(api.Subscription); ok {
			ended := make(chan struct{})
			unsubscribe = sync.OnceFunc(func() { close(ended) })
			go a.stream(node, s, numbersIn([]string{string(opened.Cursor)})[0], &call, ended)
		} else if call.Method == api.MethodUnsubscribe {
			unsubscribe()
		}
	}
	for err == nil {
		err = s.Read(handle)
	}
}

func (a *Archives) answer(node int, call *request) (any, *api.Error) {
	var epoch chain.Epoch
	if a.nodes[node].Load().hasRestart {
		epoch = a.Restart.Act.Change.(*chain.Restart).Epoch
	}
	switch asOf := a.asOf(node); {
	case call.Method == api.MethodNetwork:
		return api.Network{Genesis: a.genesis}, nil
	case call.Method == api.MethodStatus:
		return api.Status{Lane: chain.Validator(node), Slot: chain.SlotAt(time.Now()), Epoch: epoch, AsOf: asOf}, nil
	case call.Method == api.MethodBalance:
		return api.Balance{Balance: chain.Amount(node), Level: chain.Final, AsOf: asOf}, nil
	case call.Method == api.MethodEpochs && a.nodes[node].Load().unbegun:
		return api.Epochs{}, nil
	case call.Method == api.MethodEpochs:
		return api.Epochs{Proofs: []*chain.EpochProof{a.Restart}, Beginning: a.Beginning}, nil
	case call.Method == api.MethodBlock && call.Params.Number != 0:
		header := a.Block.Partials[0].Header
		if !asOf.Stale {
			header.Term = epoch.FirstRound().Term(0)
		}
		return api.Block{Slot: chain.Slot(node), Level: chain.Final, Partials: []api.Partial{{Header: header}}, AsOf: asOf}, nil
	case call.Method == api.MethodBlock:
		return a.Block, nil
	case call.Method == api.MethodSubscribe && call.Params.Cursor == "":
		return api.Subscription{Cursor: api.Cursor(fmt.Sprint(asOf.Seq)), AsOf: asOf}, nil
	case call.Method == api.MethodSubscribe:
		return api.Subscription{Cursor: call.Params.Cursor, AsOf: asOf}, nil
	case a.nodes[node].Load().oldest > purchaseSeq:
		return nil, refusal("pruned")
	case a.unpaid.Load():
		return api.Payment{ID: call.Params.ID, State: api.StateExpired}, nil
	default:
		return a.Receipt, nil
	}
}

// stream sends the partial blocks after a seq, or a heartbeat while there is none.
func (a *Archives) stream(node int, s *socket.Socket, seq uint64, call *request, ended <-chan struct{}) {
	told, quiet := seq, call.Params.Quiet
	for has := a.nodes[node].Load(); !has.down; has = a.nodes[node].Load() {
		asOf, kind, pause := a.asOf(node), api.EventPartial, time.Duration(0)
		switch {
		case seq+1 < has.oldest:
			kind, seq = api.EventReset, has.oldest-1
		case seq < asOf.Seq:
			seq++
		default:
			kind, pause = api.EventHeartbeat, chain.PartialInterval
		}
		padding := ""
		if kind == api.EventPartial && !call.Params.NoReceipts {
			padding, pause = a.bulkOf(seq)
		}
		if kind == api.EventPartial && seq%3 == 0 {
			pause += time.Duration(a.bursts[node].Load()) * time.Millisecond
		}
		select {
		case <-s.Done():
			return
		case <-ended:
			return
		case <-time.After(pause + time.Millisecond/4):
		}
		event := api.Event{Type: kind, Position: chain.Position{Seq: seq}, Cursor: api.Cursor(fmt.Sprint(seq)), Stale: asOf.Stale, Slow: asOf.Slow}
		if a.nodes[node].Load().frozen || has.lagging && kind == api.EventHeartbeat || quiet && (kind != api.EventPartial || seq%quietStep != 0) {
			continue
		} else if quiet {
			event.Skipped, told = seq-told-1, seq
		}
		send(s, map[string]any{"params": api.Notification{Event: event}, "padding": padding})
	}
	s.Close()
}

// bulkOf returns what stands for a partial block's receipts, and for how long they hide it.
func (a *Archives) bulkOf(seq uint64) (padding string, hidden time.Duration) {
	for _, which := range []uint64{0, seq} {
		if size, ok := a.large.Load(which); ok {
			padding = strings.Repeat("x", size.(int))
		}
	}
	if delay, ok := a.hidden.Load(seq); ok {
		hidden = delay.(time.Duration)
	}
	return padding, hidden
}

func send(s *socket.Socket, message map[string]any) {
	body, err := json.Marshal(message)
	if err != nil {
		panic(err)
	}
	s.Send(nil, body)
}

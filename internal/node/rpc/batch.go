package rpc

import (
	"bytes"
	"errors"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
	"kestrel/internal/transport/socket"
)

// mostBatchBytes is the size of a batch's response beyond which its remaining calls are turned down.
const mostBatchBytes = 8 << 20

// A batch gathers its calls' responses, in the order of the calls. JSON-RPC allows any, but ethers 5 goes by it.
type batch struct {
	deliver func([]byte)
	// budget counts the response until it is delivered.
	budget *socket.Budget
	// sendsTransfer says that one of its calls seems to be an Ethereum send.
	sendsTransfer bool

	mu         sync.Mutex
	unfinished int
	responses  [][]byte
	// bytes is their size, with a separator for each.
	bytes    int
	answered []func()
}

func (s *server) handleBatch(message []byte, from *origin) {
	var problem *api.Error
	requests, err := splitBatch(message, s.Limits.BatchCalls+1)
	switch {
	case err != nil:
		problem = api.Errorf(api.CodeParse, "the batch is not valid JSON")
	case len(requests) == 0:
		problem = api.Errorf(api.CodeInvalidRequest, "the batch is empty")
	case len(requests) > s.Limits.BatchCalls:
		problem = api.Refusef(api.CodeOversized, "a batch may have at most %d calls", s.Limits.BatchCalls)
	case from.caller.source.backlogs.Exhausted() && (len(requests)*smallAnswer > socket.Allowance || from.caller.inFlight.Load() > 0):
		problem, from.throttled = refuse(errUnread()), true // Its answers would be held, however small each is.
	}
	if problem != nil {
		from.caller.waste(1 + len(requests))
		from.deliver(s.rejection(problem))
		return
	}
	b := &batch{
		deliver: from.deliver, budget: &from.caller.held, sendsTransfer: bytes.Contains(message, []byte(sendTransfer)),
		unfinished: len(requests), responses: make([][]byte, len(requests)),
	}
	for i, request := range requests {
		(&call{origin: from, server: s, batch: b, number: uint64(i)}).start(request)
	}
}

// splitBatch returns the elements of an array, and reads no further once it has the most that are wanted.
func splitBatch(message []byte, most int) (requests []jsontext.Value, err error) {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(message))
	for _, err = decoder.ReadToken(); err == nil && decoder.PeekKind() != ']'; {
		var request jsontext.Value
		if request, err = decoder.ReadValue(); err == nil {
			requests = append(requests, request.Clone())
		}
		if len(requests) == most {
			return requests, nil
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	if err == nil && len(bytes.TrimLeft(message[decoder.InputOffset():], " \t\r\n")) > 0 {
		err = errors.New("something follows the array")
	}
	return requests, err
}

func errLargeBatch() *api.Error {
	return api.Errorf(api.CodeOversized, "the answers to this batch are too large: ask for this one alone")
}

func (b *batch) size() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes
}

// committed is the size with a small answer, which is never refused, to each unfinished call but the one that asks.
func (b *batch) committed() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes + (b.unfinished-1)*smallAnswer
}

func (b *batch) full() bool { return b.size() > mostBatchBytes }

func (b *batch) collect(number uint64, response []byte, answered func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if response != nil {
		b.responses[number], b.bytes = response, b.bytes+1+len(response)
		b.budget.Spend(1 + len(response))
	}
	if answered != nil {
		b.answered = append(b.answered, answered)
	}
	if b.unfinished--; b.unfinished > 0 {
		return
	}
	defer b.budget.Spend(-b.bytes)
	b.deliver(b.join())
	for _, answered := range b.answered {
		answered()
	}
}

// join returns the array of the responses, or nil if all the calls were notifications.
func (b *batch) join() []byte {
	if b.bytes == 0 {
		return nil
	}
	joined := make([]byte, 0, b.bytes+1)
	for _, response := range b.responses {
		if response != nil {
			joined = append(append(joined, ','), response...)
		}
	}
	joined[0], b.responses = '[', nil
	return append(joined, ']')
}

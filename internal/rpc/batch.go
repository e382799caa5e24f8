package rpc

import (
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"kestrel/api"
)

// mostBatchBytes is the size of a batch's response beyond which its remaining calls are turned down.
const mostBatchBytes = 8 << 20

// A batch gathers its calls' responses, in the order in which they finish.
type batch struct {
	deliver func([]byte)

	mu         sync.Mutex
	unfinished int
	response   []byte
	answered   []func()
}

func (s *server) handleBatch(message []byte, from *origin) {
	var requests []jsontext.Value
	var problem *api.Error
	switch err := json.Unmarshal(message, &requests); {
	case err != nil:
		problem = api.Errorf(api.CodeParse, "the batch is not valid JSON")
	case len(requests) == 0:
		problem = api.Errorf(api.CodeInvalidRequest, "the batch is empty")
	case len(requests) > s.Limits.BatchCalls:
		problem = api.Refusef(api.CodeOversized, "a batch is at most %d calls", s.Limits.BatchCalls)
	}
	if problem != nil {
		from.deliver(s.rejection(problem))
		return
	}
	b := &batch{deliver: from.deliver, unfinished: len(requests)}
	for _, request := range requests {
		(&call{origin: from, server: s, batch: b}).start(request)
	}
}

func (b *batch) full() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.response) > mostBatchBytes
}

func (b *batch) collect(response []byte, answered func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if response != nil {
		b.response = append(append(b.response, ','), response...)
	}
	if answered != nil {
		b.answered = append(b.answered, answered)
	}
	if b.unfinished--; b.unfinished > 0 {
		return
	}
	if b.response != nil {
		b.response[0] = '['
		b.response = append(b.response, ']')
	}
	b.deliver(b.response)
	for _, answered := range b.answered {
		answered()
	}
}

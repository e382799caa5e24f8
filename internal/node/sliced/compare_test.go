package sliced

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// waitSlack is how much later than a full node's a wait may end.
const waitSlack = laggingAge + silentAfter + overtakingPoll + 2*chain.SlotDuration

// A query is a call. settled is the same without its wait, or nil if it has none.
type query struct {
	method          string
	params, settled any
	awaited         chain.Level
}

// A claim is what an answer says, apart from when and how it was proved.
type claim struct {
	facts map[string]any
	// level and scope are a receipt's.
	level chain.Level
	scope any
	// doubts says that the node cannot know, and stale that it may have missed something.
	doubts, stale bool
	took          time.Duration
}

func (q query) put(f *fixture, conn *client.Conn) claim {
	var raw json.RawMessage
	began := time.Now()
	err := conn.Call(f.Context(), q.method, q.params, &raw)
	c := claim{took: time.Since(began)}
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		c.facts, c.doubts = map[string]any{"error": api.Kinds[refusal.Code].Reason}, refusal.Data.Retry != api.RetryNever || refusal.Code == api.CodeNotFound
		return c
	} else if err != nil {
		return claim{facts: map[string]any{"error": err.Error()}, doubts: true}
	}
	var answer struct {
		State api.State `json:"state"`
		AsOf  api.AsOf  `json:"as_of"`
	}
	if err := errors.Join(json.Unmarshal(raw, &answer), json.Unmarshal(raw, &c.facts)); err != nil {
		f.Error(err)
	}
	if c.level, c.stale = answer.State.Level(), answer.AsOf.Stale; c.level != 0 {
		c.scope = c.facts["scope"]
		delete(c.facts, "state")
		delete(c.facts, "scope")
	}
	c.doubts = answer.State == api.StateUnknown || answer.State == "" && c.stale && q.method != api.MethodAbsence
	c.facts["proof"] = c.facts["proof"] != nil
	delete(c.facts, "as_of")
	delete(c.facts, "cursor")
	return c
}

// repeats reports whether a full node's claim says the same, or has only gone on from it.
func (c claim) repeats(full claim) bool {
	if state := c.facts["state"]; c.stale && full.facts["state"] == string(api.StateExpired) {
		return state == string(api.StateExpired) || state == string(api.StateDropped)
	}
	return reflect.DeepEqual(c.facts, full.facts) && (c.level < full.level || c.level == full.level && c.scope == full.scope)
}

// A comparison puts the same calls to a sliced node, and to a full one that nothing befalls.
type comparison struct {
	*fixture
	sliced, full *client.Conn
	scene        string
	// mustKnow says that the node has a parent which is honest and current.
	mustKnow bool
	asking   sync.WaitGroup
	readers  []func()
}

func (f *fixture) compare(sliced, full, scene string, mustKnow bool) *comparison {
	dial := func(url string) *client.Conn {
		return must(client.DialWith(f.Context(), url, client.Config{DialContext: f.DialContext}))
	}
	return &comparison{fixture: f, sliced: dial(sliced), full: dial(full), scene: scene, mustKnow: mustKnow}
}

// finish waits for all answers, and judges the subscriptions.
func (c *comparison) finish() {
	c.asking.Wait()
	c.betweenBeats()
	for _, read := range c.readers {
		read()
	}
	c.sliced.Close()
	c.full.Close()
}

// betweenBeats returns when all nodes that keep up have the same head.
func (f *fixture) betweenBeats() {
	head := f.Proposer.Tip(chain.Provisional)
	f.eventually("a beat has passed", func() bool { return f.Proposer.Tip(chain.Provisional) != head })
	time.Sleep(chain.PartialInterval / 4)
}

func (c *comparison) ask(q query) {
	during := make(chan claim, 1)
	c.asking.Go(func() { during <- q.put(c.fixture, c.full) })
	c.asking.Go(func() {
		got, want := q.put(c.fixture, c.sliced), <-during
		after := query{method: q.method, params: cmp.Or(q.settled, q.params)}.put(c.fixture, c.full)
		least := want.level
		if q.awaited != 0 {
			least = min(least, q.awaited)
		}
		var fault string
		switch revoked := got.facts["revoked"] != nil; {
		case revoked && want.facts["revoked"] == nil && after.facts["revoked"] == nil:
			fault = "a false revocation"
		case got.doubts && (revoked || !c.mustKnow): // What was revoked in its slices may have executed in others.
		case revoked && q.awaited != 0 && (got.facts["state"] == string(api.StatePending) || got.repeats(after)): // The wait ends amid the steps that follow.
		case !got.repeats(want) && !got.repeats(after):
			fault = "another answer"
		case got.repeats(want) && got.level < least && (c.mustKnow || !got.stale):
			fault = "an old answer"
		case c.mustKnow && q.awaited != 0 && got.repeats(want) && got.took > want.took+waitSlack:
			fault = "a late answer"
		}
		if fault != "" {
			c.Errorf("%s: %s gives %s to %s\n  sliced: %+v\n  full:   %+v\n  later:  %+v", c.scene, q.method, fault, must(json.Marshal(q.params)), got, want, after)
		}
	})
}

// A subscriber is what a subscriber believes.
type subscriber struct {
	mu sync.Mutex
	// takenBack has what was revoked of that which the cursor had seen, and rewound says that some of that was.
	takenBack []api.Receipt
	rewound   bool
	partials  []api.Event
	locked    uint64
	// doubts says that the node has admitted to a gap, or has ended the subscription.
	doubts, incomplete bool
	faults             []string
}

func (l *subscriber) take(event api.Event) {
	l.mu.Lock()
	defer l.mu.Unlock()
	seq, last := event.Position.Seq, len(l.partials)-1
	switch {
	case l.doubts:
	case event.Type == api.EventReset, event.Error != nil:
		l.doubts = true
	case event.Type == api.EventPartial:
		if last >= 0 && seq != l.partials[last].Position.Seq+1 {
			l.faults = append(l.faults, fmt.Sprintf("partial block %d follows %d", seq, l.partials[last].Position.Seq))
		}
		l.partials = append(l.partials, api.Event{Position: event.Position, Receipts: event.Receipts})
	case event.Type == api.EventLocked, event.Type == api.EventFinal:
		l.locked = max(l.locked, seq)
	case event.Type == api.EventRevoked:
		l.revoke(&event)
	}
}

func (l *subscriber) revoke(event *api.Event) {
	if event.Position.Seq < l.locked {
		l.faults = append(l.faults, fmt.Sprintf("a revocation to %d takes back the lock of %d", event.Position.Seq, l.locked))
	}
	listed := slices.Clone(event.Receipts)
	l.rewound = l.rewound || len(l.partials) == 0
	for last := len(l.partials) - 1; last >= 0 && l.partials[last].Position.Seq > event.Position.Seq; last-- {
		for _, shown := range l.partials[last].Receipts {
			if at := slices.IndexFunc(listed, func(r api.Receipt) bool { return reflect.DeepEqual(r, shown) }); at >= 0 {
				listed = slices.Delete(listed, at, at+1)
			} else if !event.Incomplete {
				l.faults = append(l.faults, fmt.Sprintf("a revocation leaves out %v", shown.ID))
			}
		}
		l.partials = l.partials[:last]
	}
	l.takenBack, l.incomplete = append(l.takenBack, listed...), l.incomplete || event.Incomplete
}

// differsFrom returns how it contradicts a full node's subscriber, if it does. A node that is not current may lack the end, and hold what has been revoked.
func (l *subscriber) differsFrom(full *subscriber, current bool) []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	full.mu.Lock()
	defer full.mu.Unlock()
	faults, whole := slices.Clone(l.faults), current && !l.doubts
	for i, event := range l.partials {
		if (whole || event.Position.Seq <= l.locked) && (i >= len(full.partials) || !reflect.DeepEqual(event, full.partials[i])) {
			return append(faults, fmt.Sprintf("the full node has not shown %+v", event))
		}
	}
	if whole && len(l.partials) < len(full.partials) {
		faults = append(faults, fmt.Sprintf("it has %d of %d partial blocks", len(l.partials), len(full.partials)))
	}
	if (whole || l.rewound || len(l.partials) > 0 && l.partials[0].Position.Seq <= l.locked) && !l.incomplete && !reflect.DeepEqual(l.takenBack, full.takenBack) {
		faults = append(faults, fmt.Sprintf("it takes back %v, and the full node %v", l.takenBack, full.takenBack))
	}
	return faults
}

// subscribe compares the events from now until finish. The node may refuse, since it follows only some accounts.
func (c *comparison) subscribe(params api.SubscribeParams) {
	var got, want subscriber
	if _, err := c.sliced.Subscribe(c.Context(), params, got.take); err != nil {
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Data.Retry != api.RetryNever {
			return
		}
	}
	if _, err := c.full.Subscribe(c.Context(), params, want.take); err != nil {
		want.doubts = true
	}
	c.readers = append(c.readers, func() {
		for _, fault := range got.differsFrom(&want, c.mustKnow) {
			c.Errorf("%s: in the subscription %s, %s", c.scene, must(json.Marshal(params)), fault)
		}
	})
}

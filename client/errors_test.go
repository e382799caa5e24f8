package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// verdicts are the outcomes that a caller may act on. Any other leaves the question open.
var verdicts = []string{"ok", "ended", "repeated", "declined", "expired", "closed"}

// repeatableCalls are those that move money, or tell whether it has moved.
func (m *market) repeatableCalls() []call {
	calls := slices.Concat(m.purchaseCalls(), m.requestCalls(), m.shopCalls())
	return calls[:slices.IndexFunc(calls, func(c call) bool { return c.name == "AuthorizeKey" })]
}

// misledIn makes a call with a new client, and returns any false verdict. It runs connected in between.
func (m *market) misledIn(c call, connected func()) (verdict string) {
	ctx, cancel := context.WithTimeout(m.ctx, 4*time.Second)
	defer cancel()
	var err error
	m.Client, err = client.Connect(ctx, m.config())
	must(m.t, err)
	defer m.Client.Close()
	connected()
	_, err = c.do(ctx, chain.Locked)
	switch got := outcome(err); {
	case got == "expired" && !errors.Is(err, client.ErrExpired) && !errors.Is(err, client.ErrRequestExpired): // The node's error has that name too.
	case got == "repeated" && c.want == "ok": // The answer to the send was replaced.
	case got != c.want && slices.Contains(verdicts, got):
		return got
	}
	return ""
}

// The first of three nodes gives only one error, from some answer on. That may stop a call, but must not decide it.
func TestNoInventedErrorIsTakenForAVerdict(t *testing.T) {
	codes := []api.Code{
		api.CodePruned, api.CodeForbidden, api.CodeNoMethod, api.CodeExpired, api.CodeEnded, api.CodeActVersionUsed, api.CodeActTooLate,
		api.CodeNotFound, api.CodeBehind, api.CodeMalformed, api.CodeInsufficientFunds,
	}
	if raceDetector {
		codes = codes[:1]
	}
	for _, code := range codes {
		memnet.Run(t, api.Kinds[code].Reason, func(t *testing.T) {
			m, lie := openMarket(t, healthy), api.Errorf(code, "invented")
			lie.Data.Refused, lie.Data.Scope = true, api.ScopePurchase
			var truths atomic.Int64
			m.urls = slices.Insert(m.urls, 0, m.altering(anyMethod, func(result any) any {
				if truths.Add(-1) < 0 {
					return lie
				}
				return result
			}))
			for _, c := range m.repeatableCalls() {
				for _, first := range []int64{0, 1, 2, 5} {
					truths.Store(100)
					if got := m.misledIn(c, func() { truths.Store(first) }); got != "" {
						t.Errorf("%s, from answer %d: got %s, want %s", c.name, first, got, c.want)
					}
				}
			}
		})
	}
}

// Private nodes that have pruned give the most errors.
func TestNoAlteredMemberOfAnErrorIsTakenForAVerdict(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m := openMarket(t, privateOld)
		honest := m.urls
		for _, c := range m.repeatableCalls() {
			if c.traits&ofThePast == 0 {
				continue
			}
			liar := new(forger)
			m.urls = append([]string{m.alteringAt(honest[0], errorAnswers, liar.alter)}, honest...)
			liar.each(t, func() error {
				if got := m.misledIn(c, func() {}); got != "" {
					return fmt.Errorf("%s: got %s, want %s", c.name, got, c.want)
				}
				return nil
			})
		}
	})
}

package client_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// A forger alters one member of one answer at a time.
type forger struct {
	mu sync.Mutex
	// ways are the alterations of the first answer, and next is the one to make in the next answer that has its member.
	ways map[string]any
	next string
}

func (f *forger) alter(answer any) any {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.ways == nil {
		f.ways = alterations(answer)
	}
	if f.next == "" {
		return answer
	}
	altered, fits := alterations(answer)[f.next]
	if !fits {
		return answer
	}
	f.next = ""
	return altered
}

// each runs a check with true answers, and then for each alteration.
func (f *forger) each(t *testing.T, check func() error) {
	must(t, check())
	if len(f.ways) == 0 {
		t.Fatal("the call got no such answer")
	}
	for how := range f.ways {
		if raceDetector && strings.Count(how, ".") > 1 {
			continue
		}
		f.mu.Lock()
		f.next = how
		f.mu.Unlock()
		if err := check(); err != nil {
			t.Errorf("result%s: %v", how, err)
		}
	}
}

// A question returns what no node may change about a call's result. For a result that is only a node's word, that is nothing.
type question func(context.Context, *market) (any, error)

func (m *market) gist(r client.Receipt, err error) (any, error) {
	if err == nil && r.Level == chain.Sealed {
		err = r.VerifySeal(m.Client.Network())
	} else if err == nil {
		_, err = r.Proof.Verify(m.Client.Network(), &r.Receipt.Receipt)
	}
	r.Proof, r.Seal = nil, nil
	return r, err
}

func awaitSealed(ctx context.Context, m *market) (any, error) {
	return m.gist(m.Await(ctx, m.paid.ID(), chain.Sealed))
}

func awaitFinal(ctx context.Context, m *market) (any, error) {
	return m.gist(m.Await(ctx, m.paid.ID(), chain.Final))
}

func awaitExpired(ctx context.Context, m *market) (any, error) {
	return m.gist(m.Await(ctx, m.expired.ID(), chain.Final))
}

func payAnew(ctx context.Context, m *market) (any, error) {
	purchase, err := m.order(client.Order{Amount: 1})
	if err != nil {
		return nil, err
	}
	receipt, err := m.Pay(ctx, m.customer, purchase, chain.Provisional)
	return receipt.ID == purchase.ID(), err
}

func followAPayment(ctx context.Context, m *market) (any, error) {
	paid, err := m.Await(ctx, m.paid.ID(), chain.Final)
	left := 3
	for _, failure := range m.Follow(ctx, api.SubscribeParams{FromSeq: paid.Seq, Accounts: []chain.Address{m.shop.Account()}}) {
		if left--; left == 0 || failure != nil {
			break
		}
	}
	return nil, err
}

func nodesWord[T any](T, error) (any, error) { return nil, nil }

var questions = map[string]question{
	api.MethodNetwork:                awaitFinal,
	api.MethodStatus:                 awaitSealed,
	api.MethodStatus + " to a payer": payAnew,
	api.MethodEpochs:                 awaitSealed,
	api.MethodSeal:                   awaitSealed,
	api.MethodSend:                   payAnew,
	api.MethodPayment:                awaitFinal,
	api.MethodPayment + " expired":   awaitExpired,
	api.MethodAbsence:                awaitExpired,
	api.MethodSubscribe:              followAPayment,
	events:                           followAPayment,
	api.MethodPayment + " declined": func(ctx context.Context, m *market) (any, error) {
		_, err := m.Await(ctx, m.declined.ID(), chain.Final)
		return fmt.Sprint(err), err
	},
	api.MethodRequest: func(ctx context.Context, m *market) (any, error) {
		return m.gist(m.AwaitRequest(ctx, m.link, chain.Final))
	},
	api.MethodAct: func(ctx context.Context, m *market) (any, error) { return nil, errorOf(m.Submit(ctx, m.issue)) },
	api.MethodBalance: func(ctx context.Context, m *market) (any, error) {
		balance, err := m.ProvenBalance(ctx, m.customer.Account())
		balance.Proof, balance.AsOf = nil, api.AsOf{}
		return balance, err
	},
	api.MethodRecords: func(ctx context.Context, m *market) (any, error) {
		found, err := m.ProvenRecord(ctx, m.link.RecordKey())
		if errors.Is(err, client.ErrNoRecord) { // Absence has no proof.
			found, err = m.ProvenRecord(ctx, m.link.RecordKey())
		}
		found.Proof, found.AsOf = nil, api.AsOf{}
		return found, err
	},
	api.MethodRecords + " for a capture": func(ctx context.Context, m *market) (any, error) {
		hold, err := m.buy(ctx, client.Order{HoldFor: day, Parts: []chain.Part{{Payee: cafe, Amount: 1}}}, chain.Locked)
		taken, failure := m.Capture(ctx, m.shop, nil, client.Capture{Hold: hold.ID, All: true}, chain.Provisional)
		return []any{taken.Amount, taken.Capture().Parts}, cmp.Or(err, failure)
	},
	api.MethodBalance + " unproven": func(ctx context.Context, m *market) (any, error) {
		return nodesWord(m.Balance(ctx, cafe, chain.Final))
	},
	api.MethodBalances: func(ctx context.Context, m *market) (any, error) {
		return nodesWord(m.Balances(ctx, []chain.Address{cafe}))
	},
	api.MethodGovernance: func(ctx context.Context, m *market) (any, error) { return nodesWord(m.draftIssue(ctx)) },
}

// ask puts a question to a new client of the nodes, and returns its result as text, and whether a caller may act on that.
func (m *market) ask(question question, urls []string, patience time.Duration, then func(context.Context) error) (result string, decided bool, _ error) {
	ctx, cancel := context.WithTimeout(m.ctx, patience)
	defer cancel()
	config := m.config()
	config.URLs, config.ChainID = urls, m.Genesis.Network.ID
	var err error
	if m.Client, err = client.Connect(ctx, config); err != nil {
		return "", false, err
	}
	defer m.Client.Close()
	gist, end := question(ctx, m)
	text, err := json.Marshal([]any{gist, outcome(end)})
	return string(text), verdictIn(end) != "", cmp.Or(err, then(ctx))
}

// The first of three nodes alters one answer. The call must give the truth, and the next must work.
func TestNoAlteredMemberOfAnAnswerIsBelieved(t *testing.T) {
	for name, question := range questions {
		memnet.Run(t, name, func(t *testing.T) {
			m, liar, want := openMarket(t, newEpoch), new(forger), ""
			m.stopIndex()
			urls := append([]string{m.altering(strings.Fields(name)[0], liar.alter)}, m.urls...)
			liar.each(t, func() error {
				got, _, err := m.ask(question, urls, 20*time.Second, func(ctx context.Context) error { return errorOf(m.Balance(ctx, cafe, chain.Final)) })
				if want = cmp.Or(want, got); got != want {
					return fmt.Errorf("got %s (%v)", got, err) //nolint:errorlint // It may be nil.
				}
				return err
			})
		})
	}
}

// An alteringTransport lets a forger at an index's answers for some paths.
type alteringTransport struct {
	http.RoundTripper
	*forger
	fits func(path string) bool
}

func (a alteringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := a.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !a.fits(request.URL.Path) {
		return response, err
	}
	text, err := io.ReadAll(response.Body)
	if err := cmp.Or(err, response.Body.Close()); err != nil {
		return nil, err
	}
	text, err = json.Marshal(a.alter(decodeObject(text)))
	response.Body, response.ContentLength = io.NopCloser(bytes.NewReader(text)), int64(len(text))
	return response, err
}

// An index can stop a refund, but can neither redirect nor enlarge it.
func TestNoAlteredMemberOfAnIndexsAnswerMisdirectsARefund(t *testing.T) {
	for name, depth := range map[string]int{"status": 2, "payment": 3, "refunds": 4} {
		memnet.Run(t, name, func(t *testing.T) {
			m, liar := openMarket(t, healthy), new(forger)
			m.index.HTTP = &http.Client{Transport: alteringTransport{m.index.HTTP.Transport, liar, func(path string) bool { return strings.Count(path, "/") == depth }}}
			liar.each(t, func() error {
				ctx, cancel := context.WithTimeout(m.ctx, 3*time.Second)
				defer cancel()
				sale, err := m.buy(ctx, client.Order{}, chain.Locked)
				must(t, err)
				refund, err := m.Refund(ctx, m.shop, m.index, client.Refund{Payment: sale.ID, All: true}, chain.Provisional)
				if err == nil && (refund.Amount != sale.Amount || refund.Payee != sale.Payer || refund.Refunds != sale.ID) {
					return fmt.Errorf("it refunded %+v", refund.Purchase)
				}
				return nil
			})
		})
	}
}

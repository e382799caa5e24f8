package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
)

// A liar stands before a client's only node. It does pass every call on.
type liar struct {
	mu     sync.Mutex
	random *rand.Rand
	// share is that of the answers which it changes, and habit the way in which it mostly does.
	share float64
	habit int
	// proofs are the true ones that it has seen, and absence is the latest answer that proves an absence.
	proofs  []any
	absence any
}

const waysToLie = 6

func (l *liar) begin(share float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.share, l.habit = share, l.random.IntN(waysToLie)
}

func pick[T any](random *rand.Rand, all ...T) T { return all[random.IntN(len(all))] }

func (l *liar) alter(result any) any {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer, _ := result.(map[string]any)
	proof, _ := answer["proof"].(map[string]any)
	if proof["closed"] != nil {
		l.absence = answer
	}
	if proof != nil {
		l.proofs = append(l.proofs, answer)
	}
	if answer == nil || l.random.Float64() >= l.share {
		return result
	}
	switch way := pick(l.random, l.habit, l.habit, l.habit, l.random.IntN(waysToLie)); {
	case way <= 1 && answer["state"] != nil:
		return map[string]any{"id": answer["id"], "state": api.StateExpired, "as_of": answer["as_of"]}
	case way <= 1 && answer["code"] != nil && l.absence != nil: // It may have been asked to prove that.
		return l.absence
	case way <= 1:
		return result
	case way == 2 && len(l.proofs) > 0:
		other := maps.Clone(pick(l.random, l.proofs...).(map[string]any))
		other["id"] = answer["id"]
		return other
	case way == 3:
		return pick(l.random, api.Deny(chain.KeyUnknown), api.Errorf(api.CodePruned, ""), api.Errorf(api.CodeNoMethod, ""),
			api.Errorf(api.CodeForbidden, ""), api.Refusef(api.CodeExpired, ""), api.Refusef(api.CodeActTooLate, ""), api.Errorf(api.CodeEnded, ""))
	}
	all := alterations(result)
	return all[pick(l.random, slices.Sorted(maps.Keys(all))...)]
}

// payAndCompare pays anew, and holds what it was told against an honest node.
func (m *market) payAndCompare(ctx context.Context, honest *client.Client, level chain.Level) error {
	purchase, err := m.order(client.Order{Lifetime: 2 * time.Second})
	if err != nil {
		return nil //nolint:nilerr // Nothing was sent.
	}
	_, err = m.Pay(ctx, m.customer, purchase, level)
	if err != nil && !client.SafeToPayAfresh(err) {
		return nil
	}
	if _, truth := honest.Await(m.ctx, purchase.ID(), chain.Final); outcome(err) != outcome(truth) {
		return fmt.Errorf("a new purchase gave %s, but is %s", outcome(err), outcome(truth))
	}
	return nil
}

func TestAClientsOnlyNodeGetsNoLieBelieved(t *testing.T) {
	rounds := 6
	if raceDetector {
		rounds = 2
	}
	for seed, befalls := range []condition{healthy, private, pruned, privateOld} {
		memnet.Run(t, fmt.Sprint(befalls), func(t *testing.T) {
			m, l := openMarket(t, befalls), &liar{random: rand.New(rand.NewPCG(uint64(seed), 0))}
			honest, config := m.Client, m.config()
			config.URLs, config.ChainID = []string{m.altering(anyMethod, l.alter)}, honest.Network().ID
			calls := slices.DeleteFunc(m.repeatableCalls(), func(c call) bool { return c.traits&ofThePast == 0 })
			slices.SortFunc(calls, func(a, b call) int { return slices.Compare([]string{a.name, a.want}, []string{b.name, b.want}) })
			calls = append(calls, call{"a changed payout", "", 0, func(ctx context.Context, _ chain.Level) (chain.Level, error) {
				return noLevel(m.PayOut(ctx, m.shop, client.Payout{ID: dated("old"), Rows: []client.PayoutRow{wages[0], {Payee: cafe, Amount: 3}}}))
			}}, call{"a new purchase", "ok", 0, func(ctx context.Context, level chain.Level) (chain.Level, error) {
				if err := m.payAndCompare(ctx, honest, level); err != nil {
					t.Error(err)
				}
				return level, errors.ErrUnsupported
			}})
			decided := 0
			for round := range rounds {
				for _, c := range calls {
					l.begin(0)
					ctx, cancel := context.WithTimeout(m.ctx, 5*time.Second)
					var err error
					m.Client, err = client.Connect(ctx, config)
					must(t, err)
					l.begin([]float64{0.3, 1, 0.7}[round%3])
					_, err = c.do(ctx, []chain.Level{chain.Locked, chain.Sealed}[round%2])
					m.Client.Close()
					cancel()
					if got := verdictIn(err); got == c.want {
						decided++
					} else if got != "" {
						t.Errorf("round %d, %s: got %s (%v), want %s", round, c.name, got, err, c.want)
					}
				}
			}
			if decided <= rounds { // Refusing the changed payout counts once in each round.
				t.Error("no call ever had an answer")
			}
		})
	}
}

// verdictIn returns an outcome that a caller may act on, or nothing.
func verdictIn(err error) string {
	got := outcome(err)
	if !slices.Contains(verdicts, got) || got == "expired" && !errors.Is(err, client.ErrExpired) && !errors.Is(err, client.ErrRequestExpired) {
		return ""
	}
	return got
}

// The only node calls what is paid expired, and offers the proof about another purchase or request, with each member altered in turn.
func TestNoAlteredProofOfAbsenceCoversWhatIsPaid(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		m, forger := openMarket(t, healthy), new(forger)
		m.stopIndex()
		unsent := m.paid
		unsent.Amount++
		equal(t, errors.Is(errorOf(m.Await(m.ctx, unsent.ID(), chain.Final)), client.ErrExpired), true)
		var stolen map[string]any
		must(t, m.CallNode(m.ctx, 0, time.Second, api.MethodAbsence, api.AbsenceParams{ID: unsent.ID()}, &stolen))
		url := m.altering(anyMethod, func(result any) any {
			if answer := result.(map[string]any); answer["state"] != nil {
				return map[string]any{"id": answer["id"], "state": api.StateExpired, "as_of": answer["as_of"]}
			} else if answer["code"] != nil || answer["proof"] != nil {
				return forger.alter(decodeObject(mustMarshal(t, stolen)))
			}
			return result
		})
		m.reconnect(client.Config{URLs: []string{url}})
		forger.each(t, func() error {
			ctx, cancel := context.WithTimeout(m.ctx, 10*time.Millisecond)
			defer cancel()
			if got := verdictIn(errorOf(m.Await(ctx, m.paid.ID(), chain.Final))); got != "" {
				return errors.New(got)
			}
			return nil
		})
	})
}

func mustMarshal(t *testing.T, value any) []byte {
	text, err := json.Marshal(value)
	must(t, err)
	return text
}

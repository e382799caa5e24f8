package screen

import (
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
)

var shopper, shop, courier = chain.Address{19: 1}, chain.Address{19: 2}, chain.Address{19: 3}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func listOf(t testing.TB, accounts ...chain.Address) *access.Accounts {
	text := []byte("address\n")
	for _, account := range accounts {
		text = fmt.Appendln(text, account)
	}
	path := filepath.Join(t.TempDir(), "list.csv")
	must(0, os.WriteFile(path, text, 0o600))
	return must(access.OpenAccounts(path))
}

// batch has a purchase, a sale with a part for the courier, and an act.
func batch() []*chain.Payment {
	plain := chain.Purchase{Payer: shopper, Payee: shop, Amount: 10, Reference: `"<order>"`}
	sale := must(plain.WithSale(chain.Sale{Parts: []chain.Part{{Payee: courier, Amount: 3}}}))
	return []*chain.Payment{{ID: chain.ID{1}, Purchase: plain}, {ID: chain.ID{2}, Purchase: sale}, {ID: chain.ID{3}, Purchase: plain, Act: new(chain.Act)}}
}

func judge(s Screen, log io.Writer) (codes []api.Code) {
	judged := make(chan []*api.Error, 1)
	s.Open(prometheus.NewRegistry(), slog.New(slog.NewTextHandler(log, nil))).Judge(batch(), func(refusals []*api.Error) { judged <- refusals })
	s.Service.close()
	for _, refusal := range <-judged {
		if refusal == nil {
			codes = append(codes, 0)
		} else if refusal.Data.Scope == api.ScopeSend && refusal.Data.Retry == api.RetryElsewhere {
			codes = append(codes, refusal.Code)
		}
	}
	return codes
}

const denied, failed = api.CodeScreened, api.CodeScreeningFailed

func TestAListCoversEveryLegInItsOwnDirection(t *testing.T) {
	for name, c := range map[string]struct {
		Screen
		want []api.Code
	}{
		"the payer":           {Screen{Payers: listOf(t, shopper)}, []api.Code{denied, denied, 0}},
		"the payee":           {Screen{Payees: listOf(t, shop)}, []api.Code{denied, denied, 0}},
		"the payee of a part": {Screen{Payees: listOf(t, courier)}, []api.Code{0, denied, 0}},
		"the other direction": {Screen{Payers: listOf(t, shop, courier), Payees: listOf(t, shopper)}, []api.Code{0, 0, 0}},
	} {
		if got := judge(c.Screen, io.Discard); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheListsAndTheServiceSeeAHoldsPartsAndAnAddedKey(t *testing.T) {
	plain := chain.Purchase{Payer: shopper, Payee: shop, Amount: 10}
	hold := &chain.Payment{Purchase: must(plain.WithSale(chain.Sale{HoldUntil: 1, Parts: []chain.Part{{Payee: courier, Amount: 3}}}))}
	byKey := &chain.Payment{Purchase: plain, Signer: courier}
	payers, payees := &Gate{Screen: Screen{Payers: listOf(t, courier)}}, &Gate{Screen: Screen{Payees: listOf(t, courier)}}
	if !payees.lists(hold) || !payers.lists(byKey) || payers.lists(hold) || payees.lists(byKey) {
		t.Error("the lists must refuse just the hold for a listed payee, and the payment by a listed payer's key")
	}
	memnet.Test(t, func(t *testing.T) {
		service := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if asked := string(must(io.ReadAll(r.Body))); !strings.Contains(asked, fmt.Sprintf(`"to":%q,"amount":"3","type":"noted"`, courier)) ||
				strings.Count(asked, `"signer"`) != 1 || !strings.Contains(asked, fmt.Sprintf(`"signer":%q`, courier)) {
				t.Errorf("the service was asked %s", asked)
			}
			fmt.Fprint(w, `{"denied": []}`)
		})
		defer service.close()
		must(service.ask([]*chain.Payment{hold, byKey}))
	})
}

func serve(t *testing.T, handler http.HandlerFunc) *Service {
	network := memnet.New()
	listener := must(network.Listen("127.0.0.1:0"))
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: handler}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return must(NewService("http://lane:secret@"+listener.Addr().String(), 50*time.Millisecond, nil, network.DialContext))
}

func TestTheServiceHearsOfWhatTheListsPass(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		service := serve(t, func(w http.ResponseWriter, r *http.Request) {
			var asked struct{ Payments []question }
			must(0, json.NewDecoder(r.Body).Decode(&asked))
			_, password, _ := r.BasicAuth()
			if p := asked.Payments[0]; len(asked.Payments) != 1 || password != "secret" || p.Kind != "purchase" || p.Reference != `"<order>"` ||
				!slices.Equal(p.Legs, []chain.Posting{{From: shopper, To: shop, Amount: 10}}) {
				t.Errorf("it was asked about %+v", asked)
			}
			fmt.Fprintf(w, `{"denied": [%q]}`, asked.Payments[0].ID)
		})
		if got := judge(Screen{Payees: listOf(t, courier), Service: service}, io.Discard); !slices.Equal(got, []api.Code{denied, denied, 0}) {
			t.Errorf("got %v", got)
		}
	})
}

func TestOnlyAClearAnswerInTimeLetsAPaymentIn(t *testing.T) {
	says := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	for name, handler := range map[string]http.HandlerFunc{
		"nothing":        says(""),
		"no list":        says(`{"allowed": []}`),
		"null":           says(`{"denied": null}`),
		"a page":         says("<html>"),
		"another's id":   says(fmt.Sprintf(`{"denied": [%q]}`, chain.ID{9})),
		"endless spaces": says(strings.Repeat(" ", longestAnswer) + `{"denied": []}`),
		"a redirection": func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, "/other", http.StatusTemporaryRedirect)
		},
		"an error": func(w http.ResponseWriter, _ *http.Request) { http.Error(w, `{"denied": []}`, http.StatusBadGateway) },
		"too late": func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(51 * time.Millisecond)
			says(`{"denied": []}`)(w, r)
		},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				var log strings.Builder
				s := Screen{Payees: listOf(t, courier), Service: serve(t, handler)}
				if got := judge(s, &log); !slices.Equal(got, []api.Code{failed, denied, 0}) {
					t.Errorf("got %v", got)
				}
				if !strings.Contains(log.String(), "gives no answer") || strings.Contains(log.String(), "secret") {
					t.Errorf("the log says %s", &log)
				}
				s.Service.PassUnanswered = true
				if got := judge(s, io.Discard); !slices.Equal(got, []api.Code{0, denied, 0}) {
					t.Errorf("when unanswered payments pass, got %v", got)
				}
				time.Sleep(time.Second)
			})
		})
	}
}

func FuzzAnswer(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"denied": [%q]}`, chain.ID{1}))
	f.Fuzz(func(t *testing.T, text []byte) {
		if verdicts, err := readAnswer(text, batch()); err == nil && len(verdicts) != len(batch()) {
			t.Errorf("%q gives %v", text, verdicts)
		}
	})
}

// BenchmarkAMillionAccounts times one payment against two such lists. Every payment has new accounts.
func BenchmarkAMillionAccounts(b *testing.B) {
	const fullBatch = 512
	random := rand.NewChaCha8([32]byte{})
	accounts, payments := make([]chain.Address, 2_000_000), make([]*chain.Payment, fullBatch)
	for i := range accounts {
		must(random.Read(accounts[i][:]))
	}
	for i := range payments {
		payments[i] = new(chain.Payment)
	}
	gate := Screen{Payers: listOf(b, accounts[:1_000_000]...), Payees: listOf(b, accounts[1_000_000:]...)}.Open(prometheus.NewRegistry(), slog.Default())
	for b.Loop() {
		b.StopTimer()
		for _, p := range payments {
			must(random.Read(p.Payer[:]))
			must(random.Read(p.Payee[:]))
		}
		b.StartTimer()
		gate.Judge(payments, func([]*api.Error) {})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*fullBatch), "ns/payment")
}

package index_test

import (
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/httpapi"
	"kestrel/internal/lab/memnet"
)

// writeAccess gives each holder its name as its token.
func writeAccess(t *testing.T, path string, holders ...access.Entry) {
	var text []byte
	for _, holder := range holders {
		holder.Hash = access.HashOf(holder.Name)
		text = append(text, must(holder.Text())...)
	}
	if err := os.WriteFile(path, append(text, '\n'), 0o600); err != nil {
		t.Fatal(err)
	}
}

// raw returns an answer as it is.
func (s *service) raw(call, bearer string) (status int, text string) {
	words := append(strings.SplitN(call, " ", 3), "")
	request := must(http.NewRequest(words[0], s.url+words[1], strings.NewReader(words[2])))
	request.Header.Set("Accept", "application/json")
	if bearer != "" {
		request.Header.Set("Authorization", "Bearer "+bearer)
	}
	response := must(s.http.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestEveryRouteWithAnotherShopsToken(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		const customer, shop, rival = 0, 1, 2
		f.inLatestProtocol()
		file := filepath.Join(t.TempDir(), "access.toml")
		writeAccess(t, file,
			access.Entry{Name: "shop", Accounts: []chain.Address{f.Address(shop)}, Groups: []string{"shops"}}, access.Entry{Name: "rival", Accounts: []chain.Address{f.Address(rival)}},
			access.Entry{Name: "for nodes"}, access.Entry{Name: "staff", AllAccounts: true})
		f.node.Finalize(f.Purchase(customer, rival, 1))
		books := &firm{fixture: f, folder: t.TempDir()}
		books.setGroup("shops", shop)
		s := f.start(books.withGroups, func(c *index.Config) {
			c.Access, c.Explorer = must(access.Open(file, c.Groups)), fstest.MapFS{"index.html": {}}
			c.Scope.Accounts = []chain.Address{f.Address(shop), f.Address(rival)}
		}).catchUp()
		newHook := func(account int, bearer string) string {
			return must(s.client(bearer).CreateWebhook(insisting(t.Context()), api.WebhookEndpoint{URL: "http://127.0.0.1:1/hook", Account: f.Address(account)})).ID
		}
		hook, spare, rivalsHook := newHook(shop, "shop"), []string{newHook(shop, "shop"), newHook(shop, token)}, newHook(rival, "rival")
		request := chain.Request{ChainID: f.Genesis.Network.ID, Payee: f.Address(shop), Amount: 777_123, Reference: "a secret order", Expiry: f.Purchase(0, 1, 1).Expiry, Salt: chain.Salt{1}}
		f.node.Finalize(request.Purchase(f.Address(customer)))
		s.catchUp()
		sale, account := f.payments()[1], f.Address(shop).String()
		message := get[api.WebhookMessagePage](s, "/v1/webhooks/%s/messages", hook).Messages[0].ID
		hold := must(f.Purchase(customer, shop, 5).WithSale(chain.Sale{HoldUntil: request.Expiry + 100}))
		f.node.Finalize(hold)
		s.catchUp()

		month := sale.Time.Time().Format("2006-01")
		patiently(t, func() (api.Settlement, error) { return s.client(token).Settlement(t.Context(), month, "") })

		// Each call is about the shop. Its statuses are those for a stranger, for the rival and for the shop itself.
		type trial struct {
			call                  string
			stranger, rival, shop int
		}
		trials := map[string][]trial{
			"GET /v1/status": {{"GET /v1/status", 401, 200, 200}},
			"GET /v1/search": {
				{"GET /v1/search?q=" + account, 401, 403, 200}, {"GET /v1/search?q=" + sale.ID.String(), 401, 404, 200}, {"GET /v1/search?q=2", 401, 403, 403},
			},
			"GET /v1/request":               {{"GET /v1/request?uri=" + url.QueryEscape(request.String()), 401, 403, 200}},
			"GET /v1/payments/{id}":         {{"GET /v1/payments/" + sale.ID.String(), 401, 404, 200}},
			"GET /v1/payments/{id}/refunds": {{"GET /v1/payments/" + sale.ID.String() + "/refunds", 401, 404, 200}},
			"GET /v1/payments/{id}/tally":   {{"GET /v1/payments/" + sale.ID.String() + "/tally?payee=" + account, 401, 404, 200}},
			"GET /v1/holds/{id}":            {{"GET /v1/holds/" + f.ID(hold).String(), 401, 404, 200}},
			"GET /v1/accounts/{account}/payments": {
				{"GET /v1/accounts/" + account + "/payments", 401, 403, 200},
				{"GET /v1/accounts/" + account + "/payments?reference=a+secret+order", 401, 403, 200},
				{"GET /v1/accounts/" + f.Address(rival).String() + "/payments", 401, 200, 403},
			},
			"GET /v1/accounts/{account}/totals":    {{"GET /v1/accounts/" + account + "/totals?from=2027-01-01&to=2027-01-02", 401, 403, 200}},
			"GET /v1/accounts/{account}/balance":   {{"GET /v1/accounts/" + account + "/balance", 401, 403, 200}},
			"GET /v1/accounts/{account}/keys":      {{"GET /v1/accounts/" + account + "/keys", 401, 403, 200}},
			"GET /v1/accounts/{account}/statement": {{"GET /v1/accounts/" + account + "/statement", 401, 403, 200}},
			"GET /v1/accounts/{account}/entries":   {{"GET /v1/accounts/" + account + "/entries", 401, 403, 200}},
			"GET /v1/groups":                       {{"GET /v1/groups", 401, 200, 200}},
			"GET /v1/groups/{group}/totals":        {{"GET /v1/groups/shops/totals?from=2027-01-01&to=2027-01-02", 401, 403, 200}},
			"GET /v1/groups/{group}/statements":    {{"GET /v1/groups/shops/statements", 401, 403, 200}},
			"GET /v1/settlement/period":            {{"GET /v1/settlement/period?from=" + month + "-01&to=" + month + "-28", 401, 403, 200}},
			"GET /v1/settlement":                   {{"GET /v1/settlement?month=" + month, 401, 403, 200}},
			"GET /v1/payments":                     {{"GET /v1/payments", 401, 403, 403}},
			"GET /v1/blocks":                       {{"GET /v1/blocks", 401, 403, 403}},
			"GET /v1/blocks/{number}":              {{"GET /v1/blocks/2", 401, 403, 403}},
			"GET /v1/blocks/{number}/payments":     {{"GET /v1/blocks/2/payments", 401, 403, 403}},
			"GET /metrics":                         {{"GET /metrics", 401, 403, 403}, {"HEAD /metrics", 401, 403, 403}},
			"POST /v1/webhooks":                    {{`POST /v1/webhooks {"url": "http://127.0.0.1:1/new", "account": "` + account + `"}`, 401, 403, 201}},
			"POST /v1/requests":                    {{`POST /v1/requests {"uri": "` + request.String() + `"}`, 401, 403, 200}},
			"GET /v1/webhooks":                     {{"GET /v1/webhooks", 401, 200, 200}},
			"DELETE /v1/webhooks/{id}":             {{"DELETE /v1/webhooks/" + spare[0], 401, 404, 200}, {"DELETE /v1/webhooks/" + spare[1], 401, 404, 200}},
			"GET /v1/webhooks/{id}/messages":       {{"GET /v1/webhooks/" + hook + "/messages", 401, 404, 200}},
			"POST /v1/webhooks/{id}/replay":        {{"POST /v1/webhooks/" + hook + `/replay {"from": 0}`, 401, 404, 200}},
			"GET /v1/openapi.json":                 {{"HEAD /v1/openapi.json", 200, 200, 200}},
			"GET /livez":                           {{"GET /livez", 200, 200, 200}},
			"GET /readyz":                          {{"GET /readyz", 200, 200, 200}},
			"OPTIONS /v1/":                         {{"OPTIONS /v1/status", 204, 204, 204}},
			"/v1/":                                 {{"GET /v1/nothing", 400, 400, 400}},
			"/":                                    {{"GET /", 200, 200, 200}},
		}
		if tried := slices.Sorted(maps.Keys(trials)); !slices.Equal(tried, httpapi.Patterns()) {
			t.Fatalf("every route needs a trial: there are trials of\n%q, but the routes are\n%q", tried, httpapi.Patterns())
		}
		secrets := []string{account, sale.ID.String(), sale.Reference, "777123", hook, message, "shops"}
		for _, trial := range slices.Concat(slices.Collect(maps.Values(trials))...) {
			// A token that names no accounts gets no more than the rival, and not even the rival's own.
			noAccounts := trial.rival
			if trial.shop == http.StatusForbidden {
				noAccounts = http.StatusForbidden
			}
			for bearer, want := range map[string]int{"": trial.stranger, "unknown": trial.stranger, "rival": trial.rival, "for nodes": noAccounts} {
				status, text := s.raw(trial.call, bearer)
				if status != want {
					t.Errorf("%s with the token %q: %d, not %d: %s", trial.call, bearer, status, want, text)
				}
				for _, secret := range secrets {
					if known := strings.ToLower(trial.call); strings.Contains(strings.ToLower(text), strings.ToLower(secret)) && !strings.Contains(known, strings.ToLower(secret)) {
						t.Errorf("%s with the token %q tells of %s: %s", trial.call, bearer, secret, text)
					}
				}
			}
			if status, text := s.raw(trial.call, "shop"); status != trial.shop {
				t.Errorf("%s with the shop's token: %d, not %d: %s", trial.call, status, trial.shop, text)
			}
			for _, bearer := range []string{"staff", token} {
				if status, text := s.raw(trial.call, bearer); status >= 300 && trial.shop == http.StatusForbidden {
					t.Errorf("%s with the token %q: %d: %s", trial.call, bearer, status, text)
				}
			}
		}

		rivals := s.client("rival")
		if status := must(rivals.Status(t.Context())); !status.Limited || status.Payments != 0 || !slices.Equal(status.Scope.Accounts, []chain.Address{f.Address(rival)}) {
			t.Errorf("the rival's status is %+v", status)
		}
		if _, text := s.raw(fmt.Sprintf(`POST /v1/webhooks/%s/replay {"message": %q}`, rivalsHook, message), "rival"); !strings.Contains(text, `"messages":0`) {
			t.Errorf("the rival replayed the shop's message through an endpoint of its own: %s", text)
		}

		writeAccess(t, file)
		eventually(t, "the shop's token is withdrawn", func() bool {
			status, _ := s.raw("GET /v1/status", "shop")
			return status == http.StatusUnauthorized
		})
		s.mayBeStale()
		f.node.Stop()
		eventually(t, "the operator is told which node is gone", func() bool {
			_, text := s.raw("GET /readyz", token)
			return strings.Contains(text, f.node.URL)
		})
		if _, text := s.raw("GET /readyz", ""); strings.Contains(text, "127.0.0.1") {
			t.Errorf("a stranger is told of the nodes: %s", text)
		}
	})
}

func TestABalanceComesFromACurrentNode(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		f.node.Finalize(f.Purchase(0, 1, 250))
		s := f.start().catchUp()
		want, _ := f.node.Balance(f.Address(1), chain.Locked)
		if got := get[api.Balance](s, "/v1/accounts/%v/balance", f.Address(1)); got.Balance != want || got.Level != chain.Locked {
			t.Errorf("got %+v, not %v", got, want)
		}
		s.mayBeStale()
		f.node.SetHealth(true, true)
		if got, failure := try[api.Balance](s, "/v1/accounts/"+f.Address(1).String()+"/balance"); failure == nil || failure.Reason != api.IndexBehind {
			t.Errorf("with a stale node: %+v, %v", got, failure)
		}
	})
}

func TestWebhooksPauseWhileTheirTokenIsWithdrawn(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		file, account := filepath.Join(t.TempDir(), "access.toml"), []chain.Address{f.Address(1)}
		holders := []access.Entry{{Name: "kept", Accounts: account}, {Name: "stolen", Accounts: account}, {Name: "narrowed", AllAccounts: true}}
		writeAccess(t, file, holders...)
		f.node.Finalize()
		withAccess := func(c *index.Config) { c.Access = must(access.Open(file, nil)) }
		s, receivers := f.start(withAccess).catchUp(), map[string]*receiver{}
		for _, bearer := range []string{token, "kept", "stolen", "narrowed"} {
			r := f.newReceiver()
			r.endpoint, receivers[bearer] = must(s.client(bearer).CreateWebhook(insisting(t.Context()), api.WebhookEndpoint{URL: r.url, Account: account[0]})), r
		}
		writeAccess(t, file, holders[0], access.Entry{Name: "narrowed", Accounts: []chain.Address{f.Address(2)}})
		time.Sleep(2 * time.Second)
		for sales := 1; sales <= 2; sales++ {
			f.node.Finalize(f.Purchase(0, 1, chain.Amount(sales)))
			receivers[token].await(sales)
			receivers["kept"].await(sales)
			time.Sleep(time.Second)
			_ = s.stop()
			s = f.start(withAccess).catchUp()
		}
		listed := must(s.client("kept").Webhooks(insisting(t.Context())))
		for bearer, r := range receivers {
			paused := slices.ContainsFunc(listed, func(e api.WebhookEndpoint) bool { return e.ID == r.endpoint.ID && e.Paused })
			if want := bearer == "stolen" || bearer == "narrowed"; paused != want || want && len(r.all()) > 0 {
				t.Errorf("the endpoint of %q is listed as paused: %v, and got %d webhooks", bearer, paused, len(r.all()))
			}
		}
		writeAccess(t, file, holders...)
		receivers["narrowed"].await(2)
	})
}

func TestAShopsNewTokenTakesOverTheMessagesOfAWithdrawnOne(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f, file := newFixture(t, "sqlite", memnet.New()), filepath.Join(t.TempDir(), "access.toml")
		account := []chain.Address{f.Address(1)}
		writeAccess(t, file, access.Entry{Name: "old", Accounts: account})
		f.node.Finalize()
		s, shop, thief := f.start(func(c *index.Config) { c.Access = must(access.Open(file, nil)) }).catchUp(), f.newReceiver(), f.newReceiver()
		add := func(bearer string, r *receiver) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.endpoint = must(s.client(bearer).CreateWebhook(t.Context(), api.WebhookEndpoint{URL: r.url, Account: account[0], Level: chain.Final}))
		}
		add("old", thief)
		add("old", shop)
		writeAccess(t, file, access.Entry{Name: "new", Accounts: account})
		time.Sleep(2 * time.Second)
		f.node.Finalize(f.Purchase(0, 1, 1))
		s.catchUp()
		if status, text := s.raw("POST /v1/webhooks/"+shop.endpoint.ID+`/replay {"from": 0}`, "new"); status != http.StatusBadRequest || !strings.Contains(text, "same URL") {
			t.Errorf("a replay that can send nothing gives %d: %s", status, text)
		}
		add("new", shop)
		time.Sleep(5 * time.Second)
		if len(shop.all()) != 1 || len(thief.all()) != 0 {
			t.Errorf("the shop has heard %v, and the thief %v", types(shop.all()), types(thief.all()))
		}
	})
}

func TestAGroupThatIsUnknownSinceTheStartIsDeniedNothing(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		sale, folder := f.Purchase(0, 1, 5), t.TempDir()
		f.node.Finalize(sale)
		for _, inFolder := range []string{"", "groups"} { // In the second case the folder itself is missing.
			holders := filepath.Join(folder, "access.toml")
			writeAccess(t, holders, access.Entry{Name: "acme", Groups: []string{"acme"}}, access.Entry{Name: "shop", Accounts: []chain.Address{sale.Payee}})
			must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), []byte("address\n0x12\n"), 0o600))
			s := f.start(func(c *index.Config) {
				c.Groups, _ = access.OpenGroups(filepath.Join(folder, inFolder))
				c.Access = must(access.Open(holders, c.Groups))
			}).catchUp()
			payment, totals := "/v1/payments/"+f.ID(sale).String(), "/v1/groups/acme/totals?from=2020-01-01&to=2020-01-02"
			for asker, paths := range map[string][]string{"acme": {payment, totals, "/v1/groups"}, token: {totals, "/v1/groups"}} {
				for _, path := range paths {
					if status, text := s.raw("GET "+path, asker); status != http.StatusServiceUnavailable || !strings.Contains(text, "members are not known") {
						t.Errorf("%s gives %s", path, text)
					}
				}
			}
			must(s.client("shop").Payment(insisting(t.Context()), f.ID(sale), chain.Final))
			must(0, s.stop())
		}
	})
}

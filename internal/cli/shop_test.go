package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/ports"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/wait"
)

// A shop is a wallet's payee, with a key file and a real index.
type shop struct {
	*wallet
	index *client.Index
	// words says what stands for what in a command line.
	words *strings.Replacer
}

func newShop(t *testing.T) *shop { return newShopIn(t, chain.LatestProtocol) }

func newShopIn(t *testing.T, version chain.Protocol) *shop {
	t.Parallel()
	w := walletOf(t, rpctest.StartIn(version, nil, 1, rpc.Limits{}))
	if err := keyfile.Save(w.key+".shop", w.AccountKeys[1]); err != nil {
		t.Fatal(err)
	}
	w.Run()
	return w.shop("--database KEY.db")
}

// shop starts an index with some more flags.
func (w *wallet) shop(flags string) *shop {
	t, claims := w.t, ports.From(0)
	w.patientUntil = time.Now().Add(5 * time.Minute)
	t.Cleanup(claims.Release)
	addresses, err := claims.Addresses(1)
	if err != nil {
		t.Fatal(err)
	}
	s := &shop{wallet: w, index: &client.Index{URL: "http://" + addresses[0], Keys: []client.Signer{w.AccountKeys[1]}}}
	s.words = strings.NewReplacer("TILL", w.key+".shop", "NODE", "--node="+w.Nodes[0].URL, "INDEX", "--index="+s.index.URL,
		"TOKEN", "--index-token-file="+w.key+".token")
	stopped := make(chan error, 1)
	go func() {
		stopped <- run(t.Context(), w.args("index "+flags+" --token-file KEY.token --log-level error --webhooks-allow 127.0.0.0/8 --listen "+addresses[0]), io.Discard)
	}()
	t.Cleanup(func() { t.Log("the index ended with", <-stopped) })
	s.awaitFinal(1)
	return s
}

// awaitFinal waits until the index has a partial block as final.
func (s *shop) awaitFinal(seq uint64) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*time.Minute)
	defer cancel()
	for {
		status, err := s.index.Status(ctx)
		if err == nil && status.AsOf.Final >= seq {
			return
		}
		if !wait.For(ctx, 20*time.Millisecond) {
			s.t.Fatalf("the index has not reached %d: %+v, %v", seq, status, err)
		}
	}
}

func (s *shop) expect(line string, code int, pattern string) string {
	s.t.Helper()
	return s.expectOf(strings.Fields(s.words.Replace(line)), code, pattern)
}

// sell has the wallet pay the shop, and waits until the index has that.
func (s *shop) sell(flags string) *client.Receipt {
	s.t.Helper()
	report := decode[payReport](s.t, s.expectOf(s.args("pay --key KEY --to SHOP --json "+flags), 0, ""))
	s.awaitFinal(report.Receipt.Seq)
	return report.Receipt
}

func decode[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatal(err)
	}
	return value
}

func TestAShopsDay(t *testing.T) {
	s := newShop(t)
	first, second := s.sell("--amount 10 --reference order-1"), s.sell("--amount 2.50 --reference order-2")
	refund := "refund --key TILL NODE INDEX --timeout 2m " + first.ID.String()
	s.expect(refund+" --amount 3 --reference cake", 0, `^Refunded 3.00 `)
	s.expect(refund+" --amount 3 --reference cake", 0, `^Refunded 3.00 `)
	s.expect(refund+" --amount 4 --reference cake", exitUsage, `^$`)
	s.expect(refund+" --amount 7.01 --reference tea", exitUsage, `^$`)
	s.expect(refund+" --amount 1", exitUsage, `^$`)
	s.expect(refund+" --amount 0 --reference tea", exitUsage, `^$`)
	s.expect(refund, exitUsage, `^$`)
	s.expect(refund+" --reference tea", exitUsage, `^$`)
	s.expect(refund+" --all --amount 1 --reference tea", exitUsage, `^$`)
	last := decode[client.Receipt](t, s.expect(refund+" --all --json", 0, `"amount":"7000000"`))
	s.awaitFinal(last.Seq)

	s.expect("refunds INDEX "+first.ID.String(), 0, `^10.00 of 10.00 has been refunded.*-3.00 +final refund +"cake".*-7.00 `)
	s.expect("history TILL INDEX --reference order-2", 0, `ID\n[^\n]* 2.50 +final +"order-2" [^\n]*`+second.ID.String()+`\nAmounts are in XTS. As of block`)
	s.expect("history INDEX --reference order-2 "+s.key, 0, ` -2.50 +final +"order-2" `)
	s.expect("history TILL INDEX --reference cake --direction out", 0, ` -3.00 +final refund +"cake" `)
	s.expect("history TILL INDEX --reference order-3", exitFailure, `^No payments`)
	s.expect("history TILL INDEX --direction out", 0, `ID\n[^\n]*-7.00[^\n]*\n[^\n]*-3.00[^\n]*\nAmounts are in XTS. As of`)
	s.expect("history TILL INDEX --limit 5000", exitUsage, `^$`)
	page := decode[api.PaymentPage](t, s.expect("history TILL INDEX --limit 3 --json", 0, ""))
	s.expect("history TILL INDEX --page "+page.Next, 0, `ID\n[^\n]*"order-1"[^\n]*\nAmounts are in XTS. As of`)

	// In this zone it is about noon, so all of the above happened on one day.
	hours := 12 - first.Time.Time().Hour()
	day := first.Time.Time().Add(time.Duration(hours) * time.Hour)
	on := func(day time.Time) string {
		return fmt.Sprintf(" --from %[1]s --to %[1]s --tz Etc/GMT%+[2]d", day.Format(time.DateOnly), -hours)
	}
	s.expect("totals TILL INDEX"+on(day), 0, day.Format(time.DateOnly)+` +2 +12.50 +2 +10.00 +10.00 +2.50 +no\n`)
	// No node listens at this address, so the rows can only be the index's.
	const statement = "statement TILL INDEX --timeout 2m --node http://127.0.0.1:1"
	s.expect(statement+on(day), 0, fmt.Sprintf(`currency\n[^\n]*,10.00,order-1,,XTS\n[^\n]*,2.50,order-2,,XTS\n[^\n]*,-3.00,cake,%[1]v,XTS\n[^\n]*,-7.00,refund,%[1]v,XTS\n$`, first.ID))
	s.expect(statement+on(day.AddDate(0, 0, -1)), 0, `^time,[^\n]*\n$`)
	inKolkata := first.Time.Time().Add(5*time.Hour + 30*time.Minute).Format("2006-01-02T15:04:05.000")
	for _, source := range []string{statement, "statement TILL NODE"} {
		s.expect(source+" --tz Asia/Kolkata", 0, `currency\n`+inKolkata+`\+05:30,`)
		s.expect(source+" --tz Nowhere", exitUsage, `^$`)
	}
	s.expect(statement+" --from 2027-02-30", exitUsage, `^$`)
	s.expect(statement+" --from 2027-02-02 --to 2027-02-01", exitUsage, `^$`)
	s.expect(statement+" --from today --from-block 1", exitUsage, `^$`)

	var all []string
	for payment, err := range s.index.AllHistory(t.Context(), s.Address(1), client.HistoryQuery{Query: client.Query{Limit: 1}}) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, payment.Reference)
	}
	if got := strings.Join(all, " "); got != "refund cake order-2 order-1" {
		t.Errorf("pages of one gave %q", got)
	}
}

func TestAnEmptyReferenceOrAnotherChainShowsNoPayments(t *testing.T) {
	s := newShop(t)
	sale := s.sell("--amount 10 --reference order-1")
	s.expect("history TILL INDEX --reference=", exitUsage, `^$`)
	if page, err := s.index.History(t.Context(), s.Address(1), client.HistoryQuery{Reference: new("")}); err != nil || len(page.Payments) > 0 {
		t.Errorf("an empty reference found %v, %v", page.Payments, err)
	}
	for _, command := range []string{"history TILL", "totals TILL", "statement TILL", "refunds " + sale.ID.String(), "webhook list TOKEN"} {
		s.expect(command+" INDEX --chain-id "+s.Genesis.Network.ID.String(), 0, "")
		s.expect(command+" INDEX --chain-id "+chain.Hash{1}.String(), exitFailure, `^$`)
	}
}

func TestTheCommandSaysWhetherARequestIsPaid(t *testing.T) {
	s := newShop(t)
	request := func(flags string) string {
		return strings.TrimSpace(s.expect("request NODE --to TILL --amount 2.50 --reference order-1 "+flags, 0, ""))
	}
	uri, brief := request(""), request("--lifetime 1ms")
	s.sell("--amount 2.50 --reference order-1")
	s.expect("paid INDEX "+uri, exitUndecided, `^$`)
	sale := decode[payReport](t, s.expectOf(s.args("pay --key KEY --json "+uri), 0, "")).Receipt
	s.awaitFinal(sale.Seq)
	s.expect("paid INDEX "+uri, 0, `^Paid 2.50 XTS for "order-1".*`+sale.ID.String())
	if err := keyfile.Save(s.key+".other", s.AccountKeys[2]); err != nil {
		t.Fatal(err)
	}
	s.expectOf(s.args("pay --key KEY.other --json "+uri), exitDeclined, `"reason":"already_paid"`)
	unmarked, err := chain.ParseRequest(uri)
	if err != nil {
		t.Fatal(err)
	}
	unmarked.Salt[0], unmarked.Nonce = 1, chain.Salt{} // As from an older till, so each payer can pay it.
	uri = unmarked.String()
	sale = decode[payReport](t, s.expectOf(s.args("pay --key KEY --json "+uri), 0, "")).Receipt
	again := decode[payReport](t, s.expectOf(s.args("pay --key KEY.other --json "+uri), 0, "")).Receipt
	s.awaitFinal(again.Seq)
	s.expect("paid INDEX "+uri, 0, sale.ID.String()+`.*Paid again: 2.50 .*`+again.ID.String())
	s.expect("receipt NODE "+brief, exitExpired, "")
	s.awaitFinal(s.Nodes[0].Tips().Final.Seq)
	s.expect("paid INDEX NODE --json "+brief, exitExpired, `"state":"expired"`)

	liar := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"state": "expired"}`) }))
	defer liar.Close()
	s.expect("paid NODE --index "+liar.URL+" "+uri, exitUndecided, `^$`)
}

func TestAStatementMarksOnlyTrueRefunds(t *testing.T) {
	s := newShopIn(t, 4) // No later version lets a false claim through.
	sale := s.sell("--amount 10 --reference order-1")
	kestrel, err := client.Connect(t.Context(), client.Config{URLs: s.URLs()})
	if err != nil {
		t.Fatal(err)
	}
	defer kestrel.Close()
	for _, payer := range []int{2, 1} { // a stranger to the shop, and then the shop to its customer
		claim := client.Purchase{ChainID: s.Genesis.Network.ID, Purchase: chain.Purchase{
			Payer: s.Address(payer), Payee: s.Address(payer - 1), Amount: chain.Unit, Reference: "claim", Expiry: sale.Expiry + 30, Refunds: sale.ID,
		}}
		signed, err := client.SignOffline(t.Context(), s.AccountKeys[payer], claim, 0)
		if err != nil {
			t.Fatal(err)
		}
		if err := kestrel.CallNode(t.Context(), 0, time.Second, api.MethodSend, api.SendParams{Payment: signed.Payments[0]}, new(api.Payment)); err != nil {
			t.Fatal(err)
		}
		receipt, err := kestrel.Await(t.Context(), claim.ID(), chain.Final)
		if err != nil {
			t.Fatal(err)
		}
		s.awaitFinal(receipt.Seq)
	}
	for _, source := range []string{"INDEX", "NODE"} {
		s.expect("statement TILL "+source, 0, `,1.00,claim,,XTS\n[^\n]*,-1.00,claim,`+sale.ID.String())
	}
	s.expect("history TILL INDEX", 0, ` -1.00 +final refund +"claim".* 1.00 +final +"claim"`)
}

func TestManagingAndVerifyingWebhooks(t *testing.T) {
	s := newShop(t)
	type arrival struct {
		header http.Header
		body   []byte
	}
	arrivals := make(chan arrival, 100)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			arrivals <- arrival{r.Header, body}
		}
	}))
	defer server.Close()
	endpoint := decode[api.WebhookEndpoint](t, s.expect("webhook add INDEX TOKEN --account TILL --level locked --json "+server.URL, 0, ""))
	s.expect("webhook list INDEX TOKEN", 0, endpoint.ID+` .* locked +`+server.URL)
	s.expect("webhook list INDEX --index-token-file TILL", exitFailure, `^$`)
	s.sell("--amount 2.50 --reference order-1")

	got := <-arrivals
	id := got.header.Get("Webhook-Id")
	verify := func(body []byte, code int, pattern string) {
		t.Helper()
		if err := os.WriteFile(s.key+".body", body, 0o600); err != nil {
			t.Fatal(err)
		}
		s.expectOf([]string{
			"webhook", "verify", s.key + ".body", "--secret", endpoint.Secret, "--id", id,
			"--timestamp", got.header.Get("Webhook-Timestamp"), "--signature", got.header.Get("Webhook-Signature"),
		}, code, pattern)
	}
	verify(got.body, 0, `^Authentic: payment.received of 2.50 for "order-1"`)
	verify([]byte(strings.Replace(string(got.body), "2500000", "9500000", 1)), exitFailure, `^$`)

	s.expect("webhook messages INDEX TOKEN "+endpoint.ID, 0, id+` +payment.received`)
	s.expect("webhook replay INDEX TOKEN --from 2020-01-01 "+endpoint.ID, 0, `again: 1\n`)
	s.expect("webhook remove INDEX TOKEN "+endpoint.ID, 0, `^Removed`)
	s.expect("webhook remove INDEX TOKEN "+endpoint.ID, exitFailure, `^$`)
}

func TestAStatementFailsRatherThanLeavePaymentsOut(t *testing.T) {
	w := newWallet(t)
	noon := api.Timestamp(time.Date(2127, 1, 5, 12, 0, 0, 0, time.UTC).UnixMilli())
	midnight := api.Timestamp(time.Date(2020, 1, 2, 0, 0, 0, 0, time.UTC).UnixMilli())
	for _, test := range []struct {
		asOf api.IndexAsOf
		days string
		code int
	}{
		{api.IndexAsOf{FinalTime: noon, Stale: true}, "--to 2127-01-04", 0},
		{api.IndexAsOf{FinalTime: noon, Stale: true}, "--to 2127-01-05", exitStale},
		{api.IndexAsOf{FinalTime: noon, Stale: true}, "--from 2127-01-01", exitStale},
		{api.IndexAsOf{FinalTime: noon}, "--to 2127-01-05", 0},
		// A job that runs at midnight finds a current index that still lacks the day's last block.
		{api.IndexAsOf{FinalTime: midnight - 1000}, "--to 2020-01-01", exitStale},
		{api.IndexAsOf{FinalTime: midnight}, "--to 2020-01-01", 0},
		{api.IndexAsOf{Since: noon}, "--from 2127-01-05", exitFailure},
		{api.IndexAsOf{Since: noon}, "--to 2127-01-06", exitFailure},
		{api.IndexAsOf{Since: noon}, "--from 2127-01-06", 0},
	} {
		index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			_ = json.NewEncoder(w).Encode(map[string]any{"as_of": test.asOf})
		}))
		w.expect("statement SHOP --timeout 0s --index "+index.URL+" "+test.days, test.code, "")
		index.Close()
	}
}

func TestADayStartsWhenItsClocksDo(t *testing.T) {
	// Santiago's clocks go from 23:59:59 to 01:00 on this day.
	days, err := (&periodFlags{From: "2026-09-06", To: "2026-09-06", TZ: "America/Santiago"}).period()
	if err != nil || days.start.Format(time.DateTime) != "2026-09-06 01:00:00" || days.end.Sub(days.start) != 23*time.Hour {
		t.Fatalf("got %v to %v, %v", days.start, days.end, err)
	}
}

func TestASumIsWrittenAsAnAmountIs(t *testing.T) {
	for _, amount := range []chain.Amount{0, 1, 10_000, 1_500_000, 1_234_500, 100 * chain.Unit} {
		if got := formatSum(big.NewInt(int64(amount))); got != amount.String() {
			t.Errorf("got %s, want %v", got, amount)
		}
	}
}

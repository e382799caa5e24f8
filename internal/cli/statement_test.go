package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-json-experiment/json"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/realclock"
)

// It replaces os.Stderr, and so cannot run in parallel.
func TestAStatementWarnsOfRefundsThatItsIndexCannotCheck(t *testing.T) {
	realclock.Need()
	shop, asOf, claim := chain.Address{1}, api.IndexAsOf{Final: 9, Since: 1}, api.IndexedPayment{Level: chain.Final}
	claim.Outcome, claim.Purchase = chain.Paid, chain.Purchase{Payer: shop, Payee: chain.Address{2}, Amount: 1, Refunds: chain.ID{1}}
	index := httptest.NewServer(http.HandlerFunc(func(to http.ResponseWriter, r *http.Request) {
		var answer any = api.PaymentPage{Payments: []api.IndexedPayment{claim}, AsOf: asOf}
		if r.URL.Path == "/v1/status" {
			answer = api.IndexStatus{AsOf: asOf}
		}
		_ = json.MarshalWrite(to, answer)
	}))
	defer index.Close()
	warnings, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	defer warnings.Close()
	defer func(usual *os.File) { os.Stderr = usual }(os.Stderr)
	os.Stderr = warnings
	err = run(t.Context(), []string{"statement", shop.String(), "--from", "2020-01-01", "--index", index.URL}, io.Discard)
	if text, _ := os.ReadFile(warnings.Name()); err != nil || string(text) != refundsIncomplete {
		t.Errorf("it warns %q, and ends with %v", text, err)
	}
}

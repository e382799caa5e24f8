package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"testing"

	"kestrel/client"
	"kestrel/internal/state/keyfile"
)

func TestASplitIsListedProvenAndRefundedByItsParts(t *testing.T) {
	s := newShop(t)
	platform, processor := s.key+".platform", s.Address(3).String()
	if err := keyfile.Save(platform, s.AccountKeys[2]); err != nil {
		t.Fatal(err)
	}
	sale := s.sell("--amount 100 --reference lamp --split KEY.platform=10 --split " + processor + "=1").ID.String()
	s.expect("receipt NODE "+sale, 0, `: 89.00 XTS from .*: 10.00 XTS from .*: 1.00 XTS from `)
	s.expect("refund INDEX NODE --amount 10.01 --reference fee --key "+platform+" "+sale, exitUsage, `^$`)
	s.expect("refund INDEX NODE --all --key "+platform+" "+sale, 0, ` 10.00 XTS to `+s.Address(0).String())
	s.awaitFinal(decode[client.Receipt](t, s.expect("refund INDEX NODE --all --json --key TILL "+sale, 0, `"amount":"89000000"`)).Seq)
	s.expect("refunds INDEX "+sale, 0, `^99.00 of 100.00 `)
	for _, source := range []string{" INDEX", " NODE"} {
		s.expect("statement "+platform+source, 0, `currency\n[^\n]*,10.00,lamp,,XTS\n[^\n]*,-10.00,refund,`+sale+`,XTS\n$`)
		s.expect("statement "+s.key+source, 0, `currency\n[^\n]*,-89.00,lamp,,XTS\n[^\n]*,-10.00,lamp,,XTS\n[^\n]*,-1.00,lamp,,XTS\n`)
	}
	s.expect("history INDEX "+processor, 0, `ID\n[^\n]* 1.00 +final +"lamp"[^\n]*\nAmounts are in XTS. As of`)
	s.expect("history INDEX --direction out "+s.key, 0, ` -89.00 +final +"lamp".* -10.00 +final +"lamp".* -1.00 +final +"lamp"`)
	for _, parts := range []string{"=100", "=0", "", "=1 --split " + processor + "=2", "=1 --split SHOP=1"} {
		s.wallet.expect("pay --key KEY --to SHOP --amount 100 --split "+processor+parts, exitUsage, `^$`)
	}
}

// indexOfOthers returns the URL of an index that holds none of the test's accounts.
func indexOfOthers(t *testing.T) string {
	index := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"reason":"not_held"}}`, http.StatusNotFound)
	}))
	t.Cleanup(index.Close)
	return index.URL
}

func TestHoldsAreCapturedAndReleased(t *testing.T) {
	s := newShop(t)
	fuel, room := s.sell("--amount 70 --hold 24h --reference pump-4"), s.sell("--amount 20 --hold 7d --split "+s.Address(2).String()+"=1")
	capture, release := "capture --key TILL NODE INDEX ", "release --key TILL NODE INDEX "
	s.expect("receipt NODE "+fuel.ID.String(), 0, `: 70.00 XTS held from `)
	s.expect("refund --key TILL NODE INDEX --all "+fuel.ID.String(), exitUsage, `^$`)
	s.expect("capture NODE INDEX --key "+s.key+" "+fuel.ID.String(), exitUsage, `^$`)
	s.expect(capture+fuel.ID.String()+" --amount 70.01", exitUsage, `^$`)
	s.expect(capture+fuel.ID.String()+" --amount 1 --keep-open", exitUsage, `^$`)
	first := s.expect(capture+fuel.ID.String()+" --amount 62.10", 0, `^Captured 62.10 XTS from .* as "pump-4"`)
	if again := s.expect(capture+fuel.ID.String()+" --amount 62.10", 0, ""); again != first {
		t.Errorf("the second run says %s", again)
	}
	s.expect("capture --key TILL NODE "+fuel.ID.String()+" --amount 62.10 --index "+indexOfOthers(t), exitUndecided, `^$`)
	s.expect(capture+fuel.ID.String()+" --amount 5", exitDeclined, `^$`)
	s.expect(release+fuel.ID.String(), exitDeclined, `^$`)

	s.expect(capture+room.ID.String()+" --amount 5 --keep-open --reference night-1", 0, `stays held.\n  of which 0.25 `)
	s.expect(release+room.ID.String(), 0, `^Released `)
	s.expect(release+room.ID.String(), 0, `^Released `)
	s.expect("hold INDEX "+room.ID.String(), 0, `^The hold is released: of 20.00, 5.00 was captured and 15.00 released`)
	s.expect("history TILL INDEX --reference pump-4", 0, ` 62.10 +final capture .* 0.00 +final hold of 70.00, captured `)
	s.expect("statement TILL INDEX", 0, `currency\n[^\n]*,62.10,pump-4,,XTS\n[^\n]*,4.75,night-1,,XTS\n$`)
	captured := first[len(first)-67:]
	s.expect("refund --key TILL NODE INDEX --amount 2 --reference spill "+captured, 0, `^Refunded 2.00 XTS to `+s.Address(0).String())
	s.expect(capture+captured, exitUsage, `^$`)
	uri := decode[struct{ URI string }](t, s.expectOf(s.args("request --to SHOP --amount 1 --hold 1h --json"), 0, "")).URI
	asked := decode[payReport](t, s.expect("pay NODE --json --key "+s.key+" "+uri, 0, "")).Receipt
	s.awaitFinal(asked.Seq)
	s.expect("paid INDEX "+uri, 0, `^Held 1.00 .*The hold is open`)
	s.awaitFinal(decode[client.Receipt](t, s.expect(release+"--json "+asked.ID.String(), 0, "")).Seq)
	s.expect("paid INDEX "+uri, exitUndecided, `The hold is released`)
	for _, hold := range []string{"0s", "32d", "soon", "10ms"} {
		s.wallet.expect("pay --key KEY --to SHOP --amount 1 --hold "+hold, exitUsage, `^$`)
	}
}

func TestOneUseOfAPrintedCodeCanBeRepeated(t *testing.T) {
	s := newShop(t)
	uri := decode[struct{ URI string }](t, s.expectOf(s.args("request --to SHOP --open --reusable --json"), 0, "")).URI
	pay := "pay NODE --json --key " + s.key + " --purchase " + s.key + ".scan " + uri + " --amount "
	first := decode[payReport](t, s.expect(pay+"3", 0, ""))
	s.expect(pay+"3", 0, first.ID.String())
	s.expect(pay+"4", exitUsage, `^$`)
}

func TestAProvisionalReleaseAllowsNoNewRequest(t *testing.T) {
	s := newShop(t)
	uri := decode[struct{ URI string }](t, s.expectOf(s.args("request --to SHOP --amount 1 --hold 1h --json"), 0, "")).URI
	hold := decode[payReport](t, s.expect("pay NODE --json --key "+s.key+" "+uri, 0, "")).Receipt
	s.awaitFinal(hold.Seq)
	target, err := url.Parse(s.index.URL)
	if err != nil {
		t.Fatal(err)
	}
	hasty := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(answer, r)
		text := answer.Body.String()
		if r.URL.Query().Get("level") == "provisional" {
			text = regexp.MustCompile(`"released": ?"0"`).ReplaceAllString(text, `"released":"1000000"`)
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(answer.Code) // A starved index says that it is behind.
		_, _ = io.WriteString(w, text)
	}))
	defer hasty.Close()
	s.expect("paid --level provisional --index "+hasty.URL+" "+uri, exitUndecided, `^Held`)
}

func TestARepeatedCaptureIsNotCalledDeniedIfItsKeyMayNotReadTheIndex(t *testing.T) {
	s := newShop(t)
	private := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"reason":"forbidden"}}`, http.StatusForbidden)
	}))
	defer private.Close()
	capture := "capture --key TILL NODE --index " + private.URL + " " + s.sell("--amount 70 --hold 24h").ID.String()
	s.expect(capture, 0, `^Captured `)
	s.expect(capture, exitUndecided, `^$`)
}

func TestAKeyWithPayeesRepeatsACaptureAtAPrivateIndex(t *testing.T) {
	s := newShop(t)
	s.expect("key authorize "+s.key+" --key TILL NODE --may capture --to "+s.Address(0).String(), 0, "")
	private := s.shop("--database KEY.private.db --open-to payers --access " + os.DevNull)
	capture := "capture --key " + s.key + " --from " + s.Address(1).String() + " NODE --index " + private.index.URL + " " + private.sell("--amount 5 --hold 1h").ID.String()
	s.expect(capture, 0, `^Captured `)
	s.expect(capture, 0, `^Captured `)
}

func TestAKeyWithPayeesRefundsOnlyThemAtAPrivateIndex(t *testing.T) {
	s := newShop(t)
	private := s.shop("--database KEY.private.db --open-to payers --access " + os.DevNull)
	sale, index := private.sell("--amount 5"), " --index "+private.index.URL
	refund := "refund --all --key KEY --from SHOP --timeout 2m " + sale.ID.String()
	for _, grant := range []string{"--may pay --to " + s.Address(0).String(), "--may refund --to " + s.Address(2).String()} {
		s.expect("key authorize "+s.key+" --key TILL NODE "+grant, 0, "")
		if err := run(t.Context(), s.args(refund+index), io.Discard); !isKeyRefused(err) {
			t.Errorf("with %s: %v", grant, err)
		}
	}
	s.expect("key authorize "+s.key+" --key TILL NODE --may refund --to "+s.Address(0).String(), 0, "")
	s.expectOf(s.args(refund+index), 0, `^Refunded 5.00`)
}

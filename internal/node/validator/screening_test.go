package validator

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/screen"
)

func TestADeniedPayerCannotUseALaneThroughAnyNode(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		list := filepath.Join(t.TempDir(), "denied.csv")
		save := func(text string) { must(0, os.WriteFile(list, []byte(text), 0o600)) }
		save("address\n")
		n := newNetworkIn(t, t.TempDir(), 3, func(v int, config *Config) {
			if v == 0 {
				config.Screen.Payers = must(access.OpenAccounts(list))
			}
		})
		n.pay(0, 0)
		early := n.sign(n.purchase(), 0)
		must(n.send(0, early))

		save("address\n" + n.Address(0).String() + "\n")
		time.Sleep(2 * time.Second)
		for via := range 2 {
			n.expectRefusal(via, 0, api.CodeScreened, func(*chain.Payment) {})
		}
		// Only the holder of a key learns of the list.
		n.expectRefusal(0, 0, api.CodeBadSignature, func(p *chain.Payment) { p.Nonce++ })
		if answer := must(n.send(0, early)); answer.State != api.StateFinal {
			t.Errorf("a repeat of a purchase that was paid earlier is %v", answer.State)
		}
		n.pay(0, 1)

		save("address\n")
		n.pay(1, 0)
		n.expectPaid(2, 4)
	})
}

func TestALaneWaitsForItsScreeningServiceOnlyUntilTheDeadline(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		var hangs atomic.Bool
		services := memnet.New()
		listener := must(services.Listen("127.0.0.1:0"))
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if hangs.Load() {
				time.Sleep(time.Second)
			}
			_ = json.NewEncoder(w).Encode(map[string][]chain.ID{"denied": {}})
		})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()
		n := newNetworkIn(t, t.TempDir(), 1, func(_ int, config *Config) {
			config.Screen.Service = must(screen.NewService("http://"+listener.Addr().String(), 50*time.Millisecond, nil, services.DialContext))
		})
		n.pay(0, 0)

		hangs.Store(true)
		began := time.Now()
		n.expectRefusal(0, 0, api.CodeScreeningFailed, func(*chain.Payment) {})
		if took := time.Since(began); took > 60*time.Millisecond {
			t.Errorf("the refusal took %v", took)
		}
		hangs.Store(false)
		n.pay(0, 0)
		time.Sleep(time.Second)
		n.expectPaid(0, 2)
	})
}

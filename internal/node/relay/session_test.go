package relay

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/state/replica"
)

func TestAFloodOfForgeriesStopsShortOfTheLane(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		v := r.validator()
		reader := r.reader(v.url)
		r.awaitCurrent(reader)
		good := r.network.Signed(r.network.Purchase(0, 1, 1))[0]
		forged := good
		forged.Nonce++
		var reached atomic.Int32
		v.lane.Store(new(rpctest.Interceptor(func(p *chain.Payment, reply func(api.Acceptance, *api.Error)) {
			if p.Nonce == good.Nonce {
				reply(api.Acceptance{}, nil)
			} else {
				reached.Add(1)
				reply(api.Acceptance{}, api.Refusef(api.CodeBadSignature, "no"))
			}
		})))
		// The sends overlap, or on a slow machine they would be no flood. There a send may also time out, which is no answer.
		send := func(payment *chain.Payment, times int) (accepted, refused int) {
			answers := make(chan *api.Error, times)
			for range times {
				reader.Submit(payment, func(_ api.Acceptance, err *api.Error) { answers <- err })
			}
			for range times {
				switch err := <-answers; {
				case err == nil:
					accepted++
				case err.Code == api.CodeBadSignature:
					refused++
				case err.Data.Retry != api.RetryElsewhere:
					t.Fatal(err)
				}
			}
			return accepted, refused
		}
		r.await("a hundred forgeries in a row stop short of the lane", true, func() bool {
			before := reached.Load()
			accepted, refused := send(&forged, 100)
			if accepted > 0 {
				t.Fatal("a forgery was accepted")
			}
			return refused == 100 && reached.Load() == before
		})
		r.await("a good payment get through", true, func() bool {
			accepted, refused := send(&good, 1)
			if refused > 0 {
				t.Fatal("a good payment was refused")
			}
			return accepted == 1
		})
	})
}

func TestOnlyAllowedAddressesMayLink(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		for allowed, links := range map[string]bool{"127.0.0.0/8": true, "192.0.2.0/24": false} {
			config := r.validator().config
			config.Allowed = []netip.Prefix{netip.MustParsePrefix(allowed)}
			url, _ := r.serve(r.server(), NewServer(config))
			link, _, err := (&dialler{net: r.net, chain: r.network.Network.ID}).dial(t.Context(), url, "", 0)
			if (link != nil) != links {
				t.Errorf("with %s allowed: linked is %v, %v", allowed, link != nil, err)
			}
		}
	})
}

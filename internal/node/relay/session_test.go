package relay

import (
	"net/netip"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/state/replica"
)

func TestAFloodOfForgeriesStopsShortOfTheLane(t *testing.T) {
	r := newRig(t, replica.Options{})
	v := r.validator()
	reader := r.reader(v.url)
	r.awaitCurrent(reader)
	good := r.network.Signed(r.network.Purchase(0, 1, 1))[0]
	forged, answers := good, make(chan *api.Error, 1)
	forged.Nonce++
	reply := func(_ api.Acceptance, err *api.Error) { answers <- err }

	for deadline, stopped := time.Now().Add(patience), 0; stopped < 100; {
		if time.Now().After(deadline) {
			t.Fatal("forgeries keep reaching the lane")
		}
		reader.Submit(&forged, reply)
		select {
		case refuse := <-v.submitted:
			refuse(api.Acceptance{}, api.Refusef(api.CodeBadSignature, "no"))
			if <-answers == nil {
				t.Fatal("a forgery was accepted")
			}
			stopped = 0
		case err := <-answers:
			if stopped++; err.Code != api.CodeBadSignature {
				t.Fatal(err)
			}
		}
	}
	reader.Submit(&good, reply)
	(<-v.submitted)(api.Acceptance{}, nil)
	if err := <-answers; err != nil {
		t.Fatal(err)
	}
}

func TestOnlyAllowedAddressesMayLink(t *testing.T) {
	r := newRig(t, replica.Options{})
	for allowed, links := range map[string]bool{"127.0.0.0/8": true, "192.0.2.0/24": false} {
		config := r.validator().config
		config.Allowed = []netip.Prefix{netip.MustParsePrefix(allowed)}
		url, _ := r.serve(r.server(), NewServer(config))
		link, _, err := (&dialler{chain: r.network.Network.ID}).dial(t.Context(), url, "", 0)
		if (link != nil) != links {
			t.Errorf("with %s allowed: linked is %v, %v", allowed, link != nil, err)
		}
	}
}

package relay

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/state/replica"
	"kestrel/internal/transport/socket"
)

// elsewhere makes every address of this machine a stranger's.
var elsewhere = Networks{netip.MustParsePrefix("192.0.2.0/24")}

// This is on real sockets, because only the operating system's network resolves names.
func TestANodeDialsOnlyItsSeedsAndTheTrustedNetworks(t *testing.T) {
	realclock.Need()
	r := newRig(t, replica.Options{})
	var requests atomic.Int32
	victim, _ := r.serve(httptest.NewUnstartedServer(nil), http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requests.Add(1) }))
	seed, _ := r.serve(httptest.NewUnstartedServer(nil), r.validator().Server)
	node := r.network.NewNode(replica.Options{})
	follower := NewFollower(FollowerConfig{
		Genesis: r.network.Genesis, Store: node.Store, Replica: node.Writer, Seeds: []string{seed}, Trusted: elsewhere, Log: quiet,
	})
	for _, url := range []string{victim, strings.Replace(victim, "127.0.0.1", "localhost", 1)} {
		if _, _, err := follower.dialler.dial(t.Context(), url, "link", 0); requests.Load() > 0 || !errors.As(err, new(mismatch)) {
			t.Errorf("%s got %d requests (%v)", url, requests.Load(), err)
		}
	}
	opened, _, err := follower.dialler.dial(t.Context(), seed, "link", 0)
	if err != nil {
		t.Fatal(err)
	}
	opened.Close()
}

func TestTheTokenGoesOnlyToHostsThatTheOperatorNamed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		var shown atomic.Int32
		url, _ := r.serve(r.server(), http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Authorization") == "Bearer secret" {
				shown.Add(1)
			}
			w.WriteHeader(http.StatusUnauthorized)
		}))
		for name, d := range map[string]dialler{
			"referred": {}, "a seed": {seeds: []string{url}}, "in a named network": {trusted: Networks{netip.MustParsePrefix("127.0.0.0/8")}},
		} {
			d.net, d.credentials.Token = r.net, socket.Fixed("secret")
			_, _, err := d.dial(t.Context(), url, "link", 0)
			_, _ = d.join(t.Context(), url, "link")
			if response, err := d.client(url).Get(url); err == nil {
				_ = response.Body.Close()
			}
			want := int32(3)
			if name == "referred" {
				want = 0
			}
			if got := shown.Swap(0); got != want || strings.Contains(err.Error(), "--trusted-networks") != (want == 0) {
				t.Errorf("a host that is %s was shown the token %d times (%v)", name, got, err)
			}
		}
	})
}

func TestAStrangersAddressIsNotPassedOn(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		r := newRig(t, replica.Options{})
		for want, trusted := range []Networks{elsewhere, nil} {
			server := NewServer(ServerConfig{Genesis: r.network.Genesis, Replica: r.source.Reader, Health: r.validator().config.Health, Trusted: trusted, Log: quiet})
			url, _ := r.serve(r.server(), server)
			// The address that it names is a trusted one, such as that of a database.
			stranger := dialler{net: r.net, chain: r.network.Network.ID, advertise: "http://192.0.2.7:5432"}
			opened, _, err := stranger.dial(t.Context(), url, "link", 0)
			if err != nil {
				t.Fatal(err)
			}
			if got := server.referrals(); len(got) != want {
				t.Errorf("trusting %v, the node refers to %v", trusted, got)
			}
			opened.Close()
		}
	})
}

func TestByDefaultOnlyLoopbackAndPrivateAddressesAreTrusted(t *testing.T) {
	for address, want := range map[string]bool{
		"127.0.0.1:1": true, "[::1]:1": true, "10.1.2.3:1": true, "[::ffff:192.168.0.1]:1": true, "[fd00::1]:1": true,
		"169.254.169.254:80": false, "0.0.0.0:1": false, "203.0.113.9:1": false, "[2001:db8::1]:1": false, "pipe": false,
	} {
		if Networks(nil).Contain(address) != want {
			t.Errorf("%s is trusted: %v", address, !want)
		}
	}
}

package validator

import (
	"net/http"
	"net/netip"
	"path/filepath"
	"testing"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/netem"
	"kestrel/internal/transport"
	"kestrel/internal/transport/datagram"
)

// withoutUDP is a network that carries no datagrams.
type withoutUDP struct{ transport.Net }

func (withoutUDP) ListenUDP(netip.AddrPort, int) (datagram.Socket, error) {
	return datagram.NoSocket(), nil
}

func TestRoundTripsAreMeasuredWithoutUDP(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		// The emulator puts these two validators 20 ms apart, there and back.
		path := filepath.Join(t.TempDir(), "network")
		must(netem.Create(path, 2, 0, geo.Regions()))
		n := newNetworkIn(t, t.TempDir(), 2, func(v int, config *Config) {
			config.Net = must(netem.Open(withoutUDP{config.Net}, path, netem.Validator(v)))
		})
		for _, series := range []string{`datagrams{peer="1"} 0`, `round_trip_seconds{peer="1"} 0.02`, `min_round_trip_seconds{peer="1"} 0.02`} {
			n.expectPage(n.members[0].url+"/metrics", http.StatusOK, "\nkestrel_peer_"+series)
		}
	})
}

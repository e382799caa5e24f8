package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

func TestASilentAddressCostsItsHeadStartOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections.remember("node.test:1", "")
		lookup := func(context.Context, string) ([]string, error) {
			return []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, nil
		}
		dial := through(lookup, func(ctx context.Context, _, address string) (net.Conn, error) {
			switch address {
			case "127.0.0.1:1":
				<-ctx.Done()
				return nil, ctx.Err()
			case "127.0.0.2:1":
				return nil, errors.New("refused")
			}
			conn, _ := net.Pipe()
			return conn, nil
		})
		for _, want := range []time.Duration{headStart, 0} {
			began := time.Now()
			if _, err := dial(t.Context(), "tcp", "node.test:1"); err != nil || time.Since(began) != want {
				t.Fatalf("got %v after %v, and wanted a connection after %v", err, time.Since(began), want)
			}
		}
	})
}

func TestARaceReleasesItsLosersAndReportsEveryFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		discarded := make(chan string, 2)
		race := Race[string]{HeadStart: time.Second, Discard: func(loser string) { discarded <- loser }}
		won, failures := race.First(t.Context(), "", []string{"slow", "quick"}, func(_ context.Context, server string) (string, error) {
			if server == "slow" {
				time.Sleep(time.Minute)
			}
			return server, nil
		})
		if lost := <-discarded; won != "quick" || lost != "slow" || failures != nil {
			t.Fatalf("%s won and %s lost, with %v", won, lost, failures)
		}
		_, failures = race.First(t.Context(), "", []string{"slow", "quick"}, func(_ context.Context, server string) (string, error) { return "", errors.New(server) })
		if got := errors.Join(failures...).Error(); got != "slow\nquick" {
			t.Fatalf("the failures are %q", got)
		}
	})
}

// nameServer returns the address of one that says 127.0.0.9 to every question, or nothing.
func nameServer(t *testing.T, silent bool) string {
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		for packet := make([]byte, 1500); !silent; {
			var m dnsmessage.Message
			n, from, err := socket.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.RecursionAvailable = true, true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 9}}}}
			}
			answer, _ := m.Pack()
			_, _ = socket.WriteTo(answer, from)
		}
	}()
	return socket.LocalAddr().String()
}

func TestASilentNameServerHoldsUpNoLookup(t *testing.T) {
	servers := []string{nameServer(t, true), nameServer(t, false)}
	r := resolver{servers: func() []string { return servers }, usual: func(ctx context.Context, _ string) ([]string, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if ips, err := r.lookup(ctx, "node.test."); !slices.Equal(ips, []string{"127.0.0.9"}) {
		t.Fatalf("got %v, %v", ips, err)
	}
}

func FuzzNameServers(f *testing.F) {
	const conf = "# nameserver 127.0.0.1\r\nsearch test\r\nnameserver\t127.0.0.53 # ours\r\nnameserver x\nnameserver\nnameserver ::1"
	if got := nameServers(conf); !slices.Equal(got, []string{"127.0.0.53:53", "[::1]:53"}) {
		f.Fatalf("got %v", got)
	}
	f.Add(conf)
	f.Fuzz(func(t *testing.T, conf string) {
		if got := nameServers(conf); len(got) > 3 {
			t.Fatalf("got %v", got)
		}
	})
}

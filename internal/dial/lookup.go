package dial

import (
	"context"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"
)

// Lookup returns a host's IP addresses, and at least one. If the system's resolver is slow, it also asks each name server of /etc/resolv.conf.
func Lookup(ctx context.Context, host string) ([]string, error) { return system.lookup(ctx, host) }

var system = resolver{
	usual: func(ctx context.Context, host string) ([]string, error) {
		return net.DefaultResolver.LookupHost(ctx, host)
	}, // A program may replace that.
	servers: func() []string {
		if net.DefaultResolver.Dial != nil { // The program has chosen whom to ask.
			return nil
		}
		text, _ := os.ReadFile("/etc/resolv.conf") // Without it there is nobody else to ask.
		return nameServers(string(text))
	},
}

type resolver struct {
	// usual alone may say that a name does not exist, since it may know sources other than the name servers.
	usual   func(ctx context.Context, host string) ([]string, error)
	servers func() []string
	// bypassed says that a name server gave the last answer, so the usual way has lost its head start.
	bypassed atomic.Bool
}

func (r *resolver) lookup(ctx context.Context, host string) ([]string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	wait := headStart
	if r.bypassed.Load() {
		wait /= 10
	}
	others := make(chan []string, 1)
	defer time.AfterFunc(wait, func() { r.askEach(ctx, host, others) }).Stop()
	var ips []string
	done := make(chan error, 1)
	go func() {
		var err error
		ips, err = r.usual(ctx, host)
		done <- err
	}()
	select {
	case err := <-done:
		r.bypassed.Store(false)
		return ips, err
	case found := <-others:
		r.bypassed.Store(true)
		return found, nil
	}
}

// askEach asks all name servers at once, if there are several, and offers what they find.
func (r *resolver) askEach(ctx context.Context, host string, found chan<- []string) {
	servers := r.servers()
	if len(servers) < 2 {
		return
	}
	for _, server := range servers {
		only := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, server)
			if err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() }) // The resolver would wait out its 5 s.
			}
			return conn, err
		}}
		go func() {
			if ips, err := only.LookupHost(ctx, host); err == nil {
				select {
				case found <- ips:
				default:
				}
			}
		}()
	}
}

// nameServers returns those that a resolv.conf names. Resolvers use only the first three.
func nameServers(conf string) (servers []string) {
	for line := range strings.Lines(conf) {
		if words := strings.Fields(line); len(words) > 1 && words[0] == "nameserver" && isIP(words[1]) && len(servers) < 3 {
			servers = append(servers, net.JoinHostPort(words[1], "53"))
		}
	}
	return servers
}

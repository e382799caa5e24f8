package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"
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

package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/node/rpc"
	"kestrel/internal/transport/socket"
)

func TestATillHearsOfADeclineAtOnceAndGoesOnWaiting(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		node, request, stranger := f.Nodes[0], f.request(1), chain.Address{7}
		due := time.Now().Add(time.Second)
		time.AfterFunc(time.Until(due), func() {
			node.Propose(request.Purchase(stranger))
			time.Sleep(time.Second)
			node.Finalize()
			time.Sleep(12 * time.Second) // longer than a node holds one question
			node.Finalize(request.Purchase(f.Address(0)))
		})
		var heard []client.Receipt
		for receipt, err := range f.TrackRequest(f.ctx, request, chain.Final) {
			must(t, err)
			if heard = append(heard, receipt); len(heard) == 1 && time.Since(due) > 10*time.Millisecond {
				t.Errorf("the decline took %v", time.Since(due))
			}
		}
		equal(t, len(heard), 2)
		equal(t, heard[0].Outcome, chain.Declined)
		equal(t, heard[0].Payer, stranger)
		equal(t, heard[1].Outcome, chain.Paid)
	})
}

// rewriting returns the URL of a way to the first node, on which one text in the client's calls is replaced by another.
func (f *fixture) rewriting(text, by string) string {
	limits := socket.Limits{Message: 1 << 20, Backlog: 1 << 20, ReadPatience: time.Minute, WritePatience: time.Minute}
	pump := func(to, from *socket.Socket, text string) {
		defer to.Close()
		for from.Read(func(message []byte, _ bool) { to.Send(nil, bytes.ReplaceAll(message, []byte(text), []byte(by))) }) == nil {
		}
	}
	server := f.net.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, dialErr := socket.Dial(f.ctx, f.DialContext, f.Nodes[0].URL, socket.Credentials{}, limits)
		near, err := socket.Accept(w, r, limits)
		if err := errors.Join(dialErr, err); err != nil {
			f.t.Error(err)
			return
		}
		go pump(near, far, by)
		pump(far, near, text)
	}))
	f.t.Cleanup(server.Close)
	return server.URL
}

func TestANodeCannotPassAnotherPaymentOffAsARequests(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startWithABlock(t)
		request, other := f.request(1), f.request(1)
		f.Nodes[0].Finalize(other.Purchase(f.Address(0)))
		f.reconnect(client.Config{URLs: []string{f.rewriting(request.Salt.String(), other.Salt.String())}})
		if _, err := f.AwaitRequest(f.ctx, request, chain.Final); !errors.Is(err, chain.ErrProof) {
			t.Errorf("got %v", err)
		}
	})
}

func TestATillAsksAnotherNodeAboutALinkThatOneCannotLookUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		link := f.sell(client.Sale{Amount: 10, Lifetime: 70 * time.Second})
		_, err := f.payRequest(0, link, 0)
		must(t, err)
		time.Sleep(80 * time.Second)
		old := f.rewriting(api.MethodRequest, "kestrel_unknown")
		f.reconnect(client.Config{URLs: []string{old}})
		_, err = f.AwaitRequest(f.ctx, link, chain.Final)
		if refusal, ok := errors.AsType[*api.Error](err); !ok || refusal.Code != api.CodeNoMethod {
			t.Errorf("that node alone gave %v", err)
		}
		f.reconnect(client.Config{URLs: []string{old, f.Nodes[0].URL}})
		_, err = f.AwaitRequest(f.ctx, link, chain.Final)
		must(t, err)
	})
}

func TestANodeThatPutsATillOffDoesNotKeepAnotherFromBeingHeard(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		f := startForgetful(t, 1000, rpc.Limits{})
		paid, unpaid := f.sell(client.Sale{Amount: 10}), f.sell(client.Sale{Amount: 10, Lifetime: time.Second})
		must(t, errorOf(f.payRequest(0, paid, 0)))
		after := func(delay time.Duration, alter func(any) any) string {
			return f.altering(api.MethodRequest, func(result any) any {
				time.Sleep(delay)
				return alter(result)
			})
		}
		f.connectTo(after(time.Millisecond, callingOpen), after(20*time.Millisecond, func(result any) any { return result }))
		ctx, cancel := context.WithTimeout(f.ctx, 15*time.Second)
		defer cancel()
		must(t, errorOf(f.AwaitRequest(ctx, paid, chain.Final)))
		f.connectTo(after(1100*time.Millisecond, callingOpen), f.Nodes[0].URL)
		equal(t, errorOf(f.AwaitRequest(ctx, unpaid, chain.Final)), client.ErrRequestExpired)
	})
}

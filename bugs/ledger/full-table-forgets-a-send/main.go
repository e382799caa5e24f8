// One client floods a read node with payments that expire in an hour, while the node's link to its validator keeps breaking. Then the link is
// well for five seconds. A till sends a payment, whose answer is lost, and sends it again. The control floods without the breaks.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// While flapping is set, a burst breaks the link. While deaf is set, nothing comes back through it.
var flapping, deaf atomic.Bool

func proxy(to *node) *node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	carry := func(from, to net.Conn, up bool) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			switch {
			case err != nil:
				return
			case up && n > 1500 && flapping.Load():
				time.AfterFunc(150*time.Millisecond, func() { from.Close() })
				io.Copy(io.Discard, from)
			case up || !deaf.Load():
				to.Write(buffer[:n])
			}
		}
	}
	go func() {
		for {
			near, err := listener.Accept()
			must(err)
			far, err := net.Dial("tcp", strings.TrimPrefix(to.url, "http://"))
			must(err)
			go carry(near, far, true)
			go carry(far, near, false)
		}
	}()
	return &node{url: "http://" + listener.Addr().String()}
}

// flood returns how many of its sends had an unknown outcome.
func flood(c *cluster, reader *node) int64 {
	conn, err := client.Dial(context.Background(), reader.url)
	must(err)
	defer conn.Close()
	var unknown atomic.Int64
	stranger, burst := newKey(), make([]chain.Payment, 16_000)
	for round, began := 0, time.Now(); time.Since(began) < 100*time.Second && unknown.Load() < 1_150_000 && !(control && round == 100); round++ {
		var all sync.WaitGroup
		for worker := range 4 {
			all.Go(func() {
				for i := worker; i < len(burst); i += 4 {
					purchase := chain.Purchase{Payee: chain.Address{1}, Amount: 1, Expiry: chain.ExpiryAt(began.Add(time.Hour))}
					binary.BigEndian.PutUint64(purchase.Salt[:], uint64(round*len(burst)+i))
					burst[i] = purchase.Sign(c.id, 0, 1, stranger)
				}
			})
		}
		all.Wait()
		reader.awaitReady(20 * time.Second)
		all.Add(len(burst))
		for _, payment := range burst {
			conn.Send(payment.ID, payment.Append(nil), func(_ *api.Payment, err error) {
				if refusal, ok := errors.AsType[*api.Error](err); ok && refusal.Code == api.CodeOutcomeUnknown {
					unknown.Add(1)
				}
				all.Done()
			})
		}
		all.Wait()
	}
	return unknown.Load()
}

func main() {
	alice, shop := newKey(), chain.Address{1}
	c := newCluster(1, map[chain.Address]chain.Amount{shop: chain.Unit, alice.Public().Address(): 100 * chain.Unit})
	c.startValidators()
	validator := c.validators[0]
	reader := c.reader([]*node{proxy(validator)}, "--trusted-networks", "192.0.2.0/24").start().awaitReady(20 * time.Second)
	flapping.Store(!control)
	unknown := flood(c, reader)
	if fmt.Println("unknown outcomes in the flood:", unknown); !control && unknown < 1_150_000 {
		finish(2, "the flood was too slow")
	}
	flapping.Store(false)
	time.Sleep(5 * time.Second)
	reader.awaitReady(20 * time.Second)

	payment := chain.Purchase{Payee: shop, Amount: 1, Expiry: validator.expiryIn(40)}.Sign(c.id, 0, 1, alice)
	deaf.Store(true)
	_, first := reader.send(&payment, 0)
	time.Sleep(3 * time.Second)
	_, repeat := reader.send(&payment, 0)
	var fate api.Payment
	must(validator.call(&fate, "kestrel_payment", map[string]any{"id": payment.ID, "wait": "final"}))
	refusal, ok := errors.AsType[*rpcError](repeat)
	if !ok || fate.State != api.StateFinal {
		finish(2, "the repeat got %v, and the purchase is %v", repeat, fate.State)
	}
	fmt.Printf("sent: %v\nsent again: %v, with the scope %q\nthe purchase is %v\n", first, repeat, refusal.scope(), fate.State)
	if refusal.scope() != "" {
		finish(1, "a node refused bytes that it had itself passed on, and they took effect")
	}
	finish(0, "nothing that was refused took effect")
}

// The shops' programs, their customers, and the receiver of webhooks.
package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

// lifetime is that of a request, in seconds. It is short, so that many expire.
const lifetime = 4

// A till runs an example shop, and notes what that tells its customers.
type till struct {
	name    string
	address chain.Address
	command []string

	mu      sync.Mutex
	process *exec.Cmd // nil while the shop is meant to be down
	ended   chan struct{}
	input   io.Writer
	answers map[string]chan string
	told
}

// told is what a shop and the index have said.
type told struct {
	requests    map[string][]chain.Request // by order
	paidAlready map[string]bool
	indexSaid   map[indexAnswer]bool
	exits       []string
	holds       int
}

type indexAnswer struct {
	request chain.Request
	paid    bool // or else expired
}

func openTill(name string, address chain.Address, program []string, id chain.Hash, nodes []string) *till {
	t := &till{name: name, address: address, answers: map[string]chan string{}}
	t.command = slices.Concat(program, []string{"--lifetime", fmt.Sprint(lifetime), "shop-" + name, id.String(), address.String()}, nodes)
	t.told = told{requests: map[string][]chain.Request{}, paidAlready: map[string]bool{}, indexSaid: map[indexAnswer]bool{}}
	t.start()
	procMu.Lock()
	defer procMu.Unlock()
	atExit = append(atExit, t.kill)
	return t
}

// start runs the shop, and notes it if that ends by itself.
func (t *till) start() {
	process, ended, complaint := exec.Command(t.command[0], t.command[1:]...), make(chan struct{}), new(bytes.Buffer)
	process.Stderr = complaint
	input, output := must1(process.StdinPipe()), must1(process.StdoutPipe())
	must(process.Start())
	t.mu.Lock()
	defer t.mu.Unlock()
	t.process, t.ended, t.input = process, ended, input
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			t.hear(lines.Text())
		}
		process.Wait()
		close(ended)
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.process == process {
			t.exits = append(t.exits, complaint.String()[max(complaint.Len()-2000, 0):])
			say("the shop in %s has exited: %s", t.name, complaint)
		}
	}()
}

func (t *till) kill() {
	t.mu.Lock()
	process, ended := t.process, t.ended
	t.process = nil
	t.mu.Unlock()
	if process != nil {
		process.Process.Kill()
		<-ended
	}
}

func (t *till) restart(seconds float64) { t.kill(); sleep(seconds); t.start() }

func (t *till) hear(line string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	order, answer, _ := strings.Cut(line, ": ")
	if uri, ok := strings.CutPrefix(answer, "please pay "); ok {
		if request := must1(chain.ParseRequest(uri)); !slices.Contains(t.requests[order], request) {
			t.requests[order] = append(t.requests[order], request)
		}
	} else if answer == "paid already" {
		t.paidAlready[order] = true
	} else if strings.HasPrefix(line, "holding ") {
		t.holds++
	}
	select {
	case t.answers[order] <- answer:
	default:
	}
}

// ringUp asks until it gets a request. It returns none if the order is paid already, or the shops have closed.
func (t *till) ringUp(open context.Context, order string) (request chain.Request, ok bool) {
	answers := make(chan string, 1)
	for ; open.Err() == nil; sleep(0.2) {
		t.mu.Lock()
		input, ended := t.input, t.ended
		t.answers[order] = answers
		t.mu.Unlock()
		fmt.Fprintln(input, order)
		select {
		case answer := <-answers:
			if uri, ok := strings.CutPrefix(answer, "please pay "); ok {
				return must1(chain.ParseRequest(uri)), true
			} else if answer == "paid already" {
				return request, false
			}
		case <-ended:
		case <-open.Done():
		}
	}
	return request, false
}

// A customer has two accounts.
type customer struct {
	*till
	wallets *client.Client
	index   *client.Index
	keys    []chain.PrivateKey
}

// visit pays whatever the shop asks for an order, on time, late, twice or wrongly, and may ask again or walk away.
func (c *customer) visit(open context.Context, order string) {
	for {
		request, ok := c.ringUp(open, order)
		if !ok {
			return
		}
		switch rand.IntN(20) {
		case 0:
			return
		case 1, 2:
			sleep(lifetime - 1 + 2*rand.Float64())
			c.pay(request, c.keys[0])
		case 3:
			c.pay(request, c.keys[0])
			c.pay(request, c.keys[1])
		case 4:
			cheaper := request
			cheaper.Amount--
			c.pay(cheaper, c.keys[0])
		default:
			c.pay(request, c.keys[0])
		}
		time.AfterFunc(rand.N(3*lifetime*time.Second), func() { c.askIndex(request) })
		if sleep(0.2 * rand.Float64()); rand.IntN(2) == 0 {
			return
		}
	}
}

// pay ignores the result, since the chain is the judge.
func (c *customer) pay(request chain.Request, key chain.PrivateKey) {
	ctx, cancel := context.WithTimeout(bg, lifetime*time.Second)
	defer cancel()
	if purchase, err := c.wallets.PurchaseFor(ctx, request, key.Public().Address()); err == nil {
		c.wallets.Pay(ctx, key, purchase, chain.Provisional)
	}
}

func (c *customer) askIndex(request chain.Request) {
	if status, err := c.index.RequestStatus(bg, request, chain.Locked); err == nil && status.State != api.RequestOpen {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.indexSaid[indexAnswer{request, status.State == api.RequestPaid}] = true
	}
}

// record gathers all that the checker needs about the shop.
func (t *till) record(receipts []api.Receipt, heard map[chain.Level][]Got) *record {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := &record{name: t.name, told: t.told, heard: heard}
	r.requests, r.paidAlready, r.indexSaid = maps.Clone(t.requests), maps.Clone(t.paidAlready), maps.Clone(t.indexSaid)
	for _, receipt := range receipts {
		if receipt.Payee == t.address && receipt.Outcome == chain.Paid {
			r.payments = append(r.payments, receipt)
		}
	}
	for line := range bytes.Lines(must1(os.ReadFile("shop-" + t.name + "/counter.jsonl"))) {
		if issued := (ticket{}); json.Unmarshal(line, &issued) == nil {
			r.tickets = append(r.tickets, issued)
		}
	}
	return r
}

// A receiver has an endpoint at each level for each shop. It fails one request in ten, before or after it has saved the message.
type receiver struct {
	mu  sync.Mutex
	got map[chain.Address]map[chain.Level][]Got
}

func newReceiver(index *Index) *receiver {
	r := &receiver{got: map[chain.Address]map[chain.Level][]Got{}}
	listener, routes := must1(net.Listen("tcp", "127.0.0.1:0")), http.NewServeMux()
	for _, shop := range []chain.Address{addrOf("shop0"), addrOf("shop1")} {
		r.got[shop] = map[chain.Level][]Got{}
		for _, level := range levels {
			path := fmt.Sprintf("/%v/%v", shop, level)
			secret := index.Hook("http://"+listener.Addr().String()+path, shop, level).Secret
			routes.HandleFunc(path, func(w http.ResponseWriter, request *http.Request) {
				body, _ := io.ReadAll(request.Body)
				hook, err := client.VerifyWebhook(secret, request.Header, body)
				luck := rand.IntN(20)
				if err == nil && luck != 0 {
					r.mu.Lock()
					r.got[shop][level] = append(r.got[shop][level], Got{ID: request.Header.Get("webhook-id"), Hook: hook})
					r.mu.Unlock()
				}
				if err != nil || luck < 2 {
					w.WriteHeader(http.StatusInternalServerError)
				}
			})
		}
	}
	go http.Serve(listener, routes)
	return r
}

func (r *receiver) heard(shop chain.Address) map[chain.Level][]Got {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.got[shop])
}

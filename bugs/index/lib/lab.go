// Shared by the index's repro scripts: real validators, read nodes, indexes and PostgreSQL as separate processes on loopback.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
)

var (
	K       = os.Getenv("KESTREL")
	control = os.Getenv("CONTROL") == "1"
	began   = time.Now()
	bg      = context.Background()
	procMu  sync.Mutex
	procs   []*Proc
	atExit  []func()
)

func init() {
	c := make(chan os.Signal, 1)
	signal.Notify(c, syscall.SIGINT, syscall.SIGTERM)
	go func() { <-c; verdict(2, "HARNESS: interrupted") }()
}

func say(f string, a ...any) {
	fmt.Printf("[%5.1fs] %s\n", time.Since(began).Seconds(), fmt.Sprintf(f, a...))
}

// verdict ends the run: 1 for the bug, 0 for none, 2 for a failure of the harness.
func verdict(code int, f string, a ...any) {
	procMu.Lock()
	for _, p := range procs {
		p.Kill()
	}
	for _, f := range atExit {
		f()
	}
	fmt.Printf(f+"\n", a...)
	os.Exit(code)
}
func must(err error) {
	if err != nil {
		verdict(2, "HARNESS: %v", err)
	}
}
func must1[T any](v T, err error) T { must(err); return v }
func until(limit time.Duration, ok func() bool) bool {
	for end := time.Now().Add(limit); !ok(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}
func need(what string, limit time.Duration, ok func() bool) {
	if !until(limit, ok) {
		verdict(2, "HARNESS: timed out waiting until %s", what)
	}
}
func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

type Proc struct {
	cmd  *exec.Cmd
	done chan struct{}
}

func startCmd(log string, c *exec.Cmd) *Proc {
	f := must1(os.OpenFile(log+".log", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644))
	defer f.Close()
	c.Stdout, c.Stderr = f, f
	if c.SysProcAttr == nil {
		c.SysProcAttr = &syscall.SysProcAttr{}
	}
	c.SysProcAttr.Setpgid = true
	must(c.Start())
	p := &Proc{c, make(chan struct{})}
	go func() { c.Wait(); close(p.done) }()
	procMu.Lock()
	procs = append(procs, p)
	procMu.Unlock()
	return p
}
func start(log string, args ...string) *Proc { return startCmd(log, exec.Command(K, args...)) }
func (p *Proc) Exited() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}
func (p *Proc) Signal(s syscall.Signal) {
	if !p.Exited() {
		p.cmd.Process.Signal(s)
	}
}
func (p *Proc) Kill() { p.Signal(syscall.SIGKILL); <-p.done }
func (p *Proc) Stop() { p.Signal(syscall.SIGTERM); <-p.done }

func try(program string, args ...string) (string, int) {
	c := exec.Command(program, args...)
	out, _ := c.CombinedOutput()
	return strings.TrimSpace(string(out)), c.ProcessState.ExitCode()
}
func run(program string, args ...string) string {
	out, code := try(program, args...)
	if code != 0 {
		verdict(2, "HARNESS: %s %v: exit %d: %s", program, args, code, out)
	}
	return out
}

func keyOf(name string) chain.PrivateKey { return chain.NewKey(sha256.Sum256([]byte(name))) }
func addrOf(name string) chain.Address   { return keyOf(name).Public().Address() }
func keyFile(name string) string {
	os.WriteFile(name+".key", []byte(chain.Hash(keyOf(name).Seed()).String()+"\n"), 0o600)
	return name + ".key"
}

// A Net has validators v0.. on the ports 24000.., and read nodes on 24050... The accounts payer0.. and shop0.. hold 1,000,000.00 each.
type Net struct {
	N      int
	ID     chain.Hash
	V, R   map[int]*Proc
	Client *client.Client
	Payers []chain.PrivateKey
	conns  []*client.Conn
	mu     sync.Mutex
	nonce  atomic.Uint64
}

func vURL(i int) string { return fmt.Sprint("http://127.0.0.1:", 24000+i) }
func rURL(i int) string { return vURL(50 + i) }

func newNet(n, shops int, extraAccounts ...string) *Net {
	net := &Net{N: n, V: map[int]*Proc{}, R: map[int]*Proc{}, conns: make([]*client.Conn, n)}
	csv := "address,balance\n" + strings.Join(extraAccounts, "")
	for i := range 200 {
		net.Payers = append(net.Payers, keyOf(fmt.Sprint("payer", i)))
		csv += fmt.Sprintf("%v,1000000.00\n", net.Payers[i].Public().Address())
	}
	for i := range shops {
		csv += fmt.Sprintf("%v,1000000.00\n", addrOf(fmt.Sprint("shop", i)))
	}
	must(os.WriteFile("accounts.csv", []byte(csv), 0o644))
	var keys []string
	for i := range n {
		text, _ := keyOf(fmt.Sprint("v", i)).Public().MarshalText()
		keys = append(keys, string(text))
	}
	op, _ := keyOf("op").Public().MarshalText()
	var g struct {
		ID chain.Hash `json:"chain_id"`
	}
	must(json.Unmarshal([]byte(run(K, "genesis", "genesis", "--name", "repro", "--accounts", "accounts.csv", "--operators", string(op), "--validators", strings.Join(keys, ","), "--json")), &g))
	net.ID = g.ID
	var urls []string
	for i := range n {
		run(K, "disk", "init", "--genesis", "genesis", "--data", fmt.Sprint("v", i))
		net.StartValidator(i)
		urls = append(urls, vURL(i))
	}
	for _, u := range urls {
		need("the validators are ready", 30*time.Second, func() bool { return isReady(u) })
	}
	net.Client = must1(client.Connect(bg, client.Config{URLs: urls, ChainID: net.ID}))
	return net
}
func (n *Net) StartValidator(i int, more ...string) {
	var peers []string
	for j := range n.N {
		peers = append(peers, fmt.Sprint("127.0.0.1:", 24100+j))
	}
	v := fmt.Sprint("v", i)
	n.V[i] = start(v, append([]string{"validator", "--genesis", "genesis", "--key", keyFile(v), "--data", v, "--runtime-dir", "run-" + v,
		"--peers", strings.Join(peers, ","), "--peer-listen", peers[i], "--listen", vURL(i)[7:]}, more...)...)
}
func (n *Net) StartReader(i int, seeds string, more ...string) {
	r := fmt.Sprint("r", i)
	n.R[i] = start(r, append([]string{"reader", "--genesis", "genesis", "--data", r, "--listen", rURL(i)[7:], "--seeds", seeds}, more...)...)
}

var web = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

func isReady(url string) bool {
	ctx, cancel := context.WithTimeout(bg, time.Second)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, "GET", url+"/readyz", nil)
	r, err := web.Do(request)
	if err == nil {
		r.Body.Close()
	}
	return err == nil && r.StatusCode == 200
}

// Pay makes one payment with the Go client, and waits until it is final.
func (n *Net) Pay(payer chain.PrivateKey, payee chain.Address, amount chain.Amount, reference string) (chain.Request, client.Receipt) {
	ctx, cancel := context.WithTimeout(bg, 20*time.Second)
	defer cancel()
	request := must1(n.Client.NewRequest(ctx, client.Sale{Payee: payee, Amount: amount, Reference: reference, Lifetime: 10 * time.Second}))
	purchase := must1(n.Client.PurchaseFor(ctx, request, payer.Public().Address()))
	return request, must1(n.Client.Pay(ctx, payer, purchase, chain.Final))
}

// Send hands a purchase to a validator, and does not wait for its receipt.
func (n *Net) Send(lane int, payer chain.PrivateKey, p chain.Purchase) chain.Payment {
	if p.Expiry == 0 {
		p.Expiry = chain.ExpiryAt(time.Now().Add(10 * time.Second))
	}
	if p.Salt == (chain.Salt{}) {
		if rand.Read(p.Salt[:]); p.IsRefund() {
			copy(p.Salt[:4], "\x00\x00\x00\x00")
		}
	}
	payment := p.Sign(n.ID, chain.Validator(lane), n.nonce.Add(1), payer)
	n.mu.Lock()
	if n.conns[lane] == nil || n.conns[lane].Err() != nil {
		ctx, cancel := context.WithTimeout(bg, 100*time.Millisecond)
		n.conns[lane], _ = client.Dial(ctx, vURL(lane))
		cancel()
	}
	c := n.conns[lane]
	n.mu.Unlock()
	if c != nil {
		c.Send(payment.ID, payment.Append(nil), func(*api.Payment, error) {})
	}
	return payment
}

// Load sends so many purchases a second, for at most ten minutes.
func (n *Net) Load(rate int, purchase func(i int) chain.Purchase) (stop func()) {
	ctx, cancel := context.WithTimeout(bg, 10*time.Minute)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for i, t := 0, time.Now(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for ; i < int(time.Since(t).Seconds()*float64(rate)) && ctx.Err() == nil; i++ {
				n.Send(i%n.N, n.Payers[i%len(n.Payers)], purchase(i))
			}
		}
	}()
	return func() { cancel(); <-done }
}

// Receipts returns the chain's settled receipts from the genesis to the latest final block, as a validator streams them.
func (n *Net) Receipts() (all []api.Receipt, final uint64) {
	ctx, cancel := context.WithTimeout(bg, 60*time.Second)
	defer cancel()
	final = must1(n.Client.Status(ctx)).Final.Seq
	for event, err := range n.Client.Follow(ctx, api.SubscribeParams{FromSeq: 1}) {
		must(err)
		if event.Type == api.EventPartial {
			for _, r := range event.Receipts {
				if r.Outcome.Settles() {
					all = append(all, r)
				}
			}
			if event.Position.Seq == final {
				break
			}
		}
	}
	return all, final
}

type Index struct {
	*client.Index
	*Proc
	name string
	args []string
}

func startIndex(i int, database, nodes string, more ...string) *Index {
	name, listen := fmt.Sprint("index", i), fmt.Sprint("127.0.0.1:", 24200+i)
	x := &Index{Index: &client.Index{URL: "http://" + listen, Token: "kestrel_OPERATOR", HTTP: web}, name: name}
	must(os.WriteFile("index.token", []byte(x.Token+"\n"), 0o600))
	x.args = append([]string{"index", "--database", database, "--node", nodes, "--listen", listen, "--token-file", "index.token", "--webhooks-allow", "127.0.0.0/8"}, more...)
	x.Start()
	return x
}
func (x *Index) Start() { x.Proc = start(x.name, x.args...) }
func (x *Index) Ready() *Index {
	need(x.name+" is ready", 60*time.Second, func() bool { return isReady(x.URL) })
	return x
}
func (x *Index) Hook(url string, account chain.Address, level chain.Level) api.WebhookEndpoint {
	return must1(x.CreateWebhook(bg, api.WebhookEndpoint{URL: url, Account: account, Level: level}))
}
func (x *Index) Call(ctx context.Context, method, path, body string) (int, string) {
	request, _ := http.NewRequestWithContext(ctx, method, x.URL+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+x.Token)
	r, err := web.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer r.Body.Close()
	text, _ := io.ReadAll(r.Body)
	return r.StatusCode, string(bytes.TrimSpace(text))
}

// A Shop records the webhooks that it accepts, by the URL's path.
type Shop struct {
	URL string
	// Handle, if set, may delay a request, and chooses its status.
	Handle atomic.Pointer[func(path string, w *api.Webhook) int]
	mu     sync.Mutex
	got    map[string][]Got
}
type Got struct {
	ID, Body string
	At       time.Time
	Hook     api.Webhook
}

func newShop() *Shop {
	l := must1(net.Listen("tcp", "127.0.0.1:0"))
	s := &Shop{URL: "http://" + l.Addr().String(), got: map[string][]Got{}}
	go http.Serve(l, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		g := Got{ID: r.Header.Get("webhook-id"), Body: string(body), At: time.Now()}
		if err != nil || g.Hook.UnmarshalJSON(body) != nil {
			w.WriteHeader(400)
			return
		}
		if h := s.Handle.Load(); h != nil {
			if status := (*h)(r.URL.Path, &g.Hook); status != 200 {
				w.WriteHeader(status)
				return
			}
		}
		s.mu.Lock()
		s.got[r.URL.Path] = append(s.got[r.URL.Path], g)
		s.mu.Unlock()
	}))
	return s
}
func (s *Shop) SetHandler(h func(path string, w *api.Webhook) int) { s.Handle.Store(&h) }
func (s *Shop) Got(path string) []Got {
	s.mu.Lock()
	defer s.mu.Unlock()
	return append([]Got(nil), s.got[path]...)
}
func (s *Shop) Heard(path string) map[chain.ID]bool {
	heard := map[chain.ID]bool{}
	for _, g := range s.Got(path) {
		heard[g.Hook.PaymentID()] = true
	}
	return heard
}

// A Proxy forwards TCP connections until it is cut.
type Proxy struct {
	Addr       string
	Cut, Black atomic.Bool
}

func newProxy(to string) *Proxy {
	l := must1(net.Listen("tcp", "127.0.0.1:0"))
	p := &Proxy{Addr: l.Addr().String()}
	pump := func(a, b net.Conn) {
		defer a.Close()
		defer b.Close()
		for buffer := make([]byte, 64<<10); ; {
			a.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
			n, err := a.Read(buffer)
			for p.Black.Load() {
				time.Sleep(20 * time.Millisecond)
			}
			if p.Cut.Load() || err != nil && !os.IsTimeout(err) {
				return
			}
			if _, err := b.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			a, err := l.Accept()
			if err != nil {
				return
			}
			if b, err := net.Dial("tcp", to); err != nil {
				a.Close()
			} else {
				go pump(a, b)
				go pump(b, a)
			}
		}
	}()
	return p
}

// A Postgres is a server of its own. $PGBIN names the folder of its programs.
type Postgres struct {
	Port int
	Dir  string
	*Proc
}

func pgBin(name string) string {
	folder := os.Getenv("PGBIN")
	if found, _ := filepath.Glob("/usr/lib/postgresql/*/bin"); folder == "" && len(found) > 0 {
		folder = found[len(found)-1]
	}
	return filepath.Join(folder, name)
}
func (p *Postgres) command(name string, args ...string) *exec.Cmd {
	c := exec.Command(pgBin(name), args...)
	if c.Dir = p.Dir; os.Geteuid() == 0 {
		c.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
	}
	return c
}
func emptyPostgres(dir string, port int) *Postgres {
	p := &Postgres{Port: port, Dir: must1(filepath.Abs(dir))}
	must(os.MkdirAll(p.Dir, 0o755))
	os.Chmod(".", 0o755)
	os.Chown(p.Dir, 65534, 65534)
	return p
}
func newPostgres(dir string, port int) *Postgres {
	p := emptyPostgres(dir, port)
	if out, err := p.command("initdb", "-D", "data", "-U", "kestrel", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		verdict(2, "HARNESS: initdb: %v %s", err, out)
	}
	p.Start()
	return p
}
func (p *Postgres) Start() {
	p.Proc = startCmd("postgres", p.command("postgres", "-D", "data", "-p", fmt.Sprint(p.Port), "-c", "listen_addresses=127.0.0.1", "-c", "unix_socket_directories=",
		"-c", "dynamic_shared_memory_type=mmap"))
	this := p.Proc
	procMu.Lock()
	procs = procs[:len(procs)-1] // SIGKILL would leave its children behind.
	atExit = append(atExit, func() { this.Signal(syscall.SIGQUIT); <-this.done })
	procMu.Unlock()
	need("PostgreSQL is up", 60*time.Second, func() bool { _, code := try(pgBin("pg_isready"), "-d", p.URL("postgres")); return code == 0 })
}

// Crash ends the server at once, without a checkpoint.
func (p *Postgres) Crash() { p.Signal(syscall.SIGQUIT); <-p.done }
func (p *Postgres) URL(name string) string {
	return fmt.Sprintf("postgres://kestrel@127.0.0.1:%d/%s?sslmode=disable", p.Port, name)
}
func (p *Postgres) SQL(name, text string) string {
	return run(pgBin("psql"), "-XAt", "-v", "ON_ERROR_STOP=1", "-d", p.URL(name), "-c", text)
}

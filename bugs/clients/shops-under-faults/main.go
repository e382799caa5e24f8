package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"kestrel/chain"
	"kestrel/client"
)

// Read node 0 is an archive, 1 keeps ten seconds, and 2 is wiped now and then. Validators 3 and 4 keep twenty seconds.
var (
	readerFlags    = [][]string{{"--archive"}, {"--retain", "10s"}, {"--retain", "30s"}}
	validatorFlags = map[int][]string{3: {"--retain", "20s"}, 4: {"--retain", "20s"}}
)

type world struct {
	*Net
	postgres *Postgres
	index    *Index
	tills    []*till
	// links are those of the shops and the index to their nodes.
	links    []*Proxy
	database *Proxy
}

func setting(name string, otherwise int) int {
	return must1(strconv.Atoi(cmp.Or(os.Getenv(name), fmt.Sprint(otherwise))))
}

func main() {
	duration, seed := time.Duration(setting("DURATION", 60))*time.Second, setting("SEED", rand.IntN(1e6))
	say("seed %d", seed)
	w := &world{Net: newNet(5, 2), postgres: newPostgres("pg", 24300)}
	for i := range validatorFlags {
		w.V[i].Stop()
		w.StartValidator(i, append([]string{"--confirm-retain", "20s"}, validatorFlags[i]...)...)
		need("it is back", 30*time.Second, func() bool { return isReady(vURL(i)) })
	}
	for i := range readerFlags {
		w.startReader(i)
	}
	w.postgres.SQL("postgres", "create database shop")
	w.database = newProxy("127.0.0.1:24300")
	w.index = startIndex(0, "postgres://kestrel@"+w.database.Addr+"/shop?sslmode=disable", strings.Join(w.linksTo(rURL(1), vURL(1), rURL(2), rURL(0)), ","),
		"--webhooks-backoff", "1s"+strings.Repeat(",2s", 40)).Ready()
	receiver := newReceiver(w.index)
	w.tills = []*till{
		openTill("go", addrOf("shop0"), []string{"./goshop"}, w.ID, w.linksTo(vURL(0), rURL(1), rURL(2), rURL(0))),
		openTill("typescript", addrOf("shop1"), []string{"node", "tsshop/dist/shop.js"}, w.ID, w.linksTo(rURL(1), vURL(0), rURL(2), rURL(0))),
	}
	w.dump()

	open, closeShops := context.WithTimeout(bg, duration)
	defer closeShops()
	var all sync.WaitGroup
	wallets := must1(client.Connect(bg, client.Config{ChainID: w.ID, URLs: []string{vURL(0), rURL(1), vURL(2), rURL(2), vURL(3), vURL(4)}}))
	for i := range 24 {
		c := &customer{till: w.tills[i%2], wallets: wallets, index: w.index.Index, keys: w.Payers[2*i : 2*i+2]}
		all.Go(func() {
			for n := 0; open.Err() == nil; n++ {
				c.visit(open, fmt.Sprintf("order %d.%d", i, n))
			}
		})
	}
	for i, faults := range [][]fault{w.chainFaults(), w.readerFaults(), w.linkFaults(), w.indexFaults(), w.shopFaults()} {
		if !control {
			all.Go(func() { inflict(open, rand.New(rand.NewPCG(uint64(seed), uint64(i))), faults) })
		}
	}
	all.Wait()
	w.judge(receiver)
}

func (w *world) startReader(i int) {
	w.StartReader(i, strings.Join([]string{vURL(i), vURL(i + 1), vURL((i + 3) % 5)}, ","), readerFlags[i]...)
}

func (w *world) linksTo(nodes ...string) (urls []string) {
	for _, node := range nodes {
		link := newProxy(strings.TrimPrefix(node, "http://"))
		w.links, urls = append(w.links, link), append(urls, "http://"+link.Addr)
	}
	return urls
}

// A fault has been mended when it returns.
type fault struct {
	name string
	run  func(r *rand.Rand)
}

// inflict goes through all the faults in a random order, again and again.
func inflict(ctx context.Context, r *rand.Rand, faults []fault) {
	for {
		for _, i := range r.Perm(len(faults)) {
			if sleep(0.5 + 3*r.Float64()); ctx.Err() != nil {
				return
			}
			say("%s", faults[i].name)
			faults[i].run(r)
		}
	}
}

func pause(seconds float64, procs ...*Proc) {
	for _, p := range procs {
		p.Signal(syscall.SIGSTOP)
	}
	sleep(seconds)
	for _, p := range procs {
		p.Signal(syscall.SIGCONT)
	}
}

func (w *world) chainFaults() []fault {
	restart := func(seconds float64, which ...int) {
		for _, i := range which {
			w.V[i].Kill()
		}
		sleep(seconds)
		for _, i := range which {
			w.StartValidator(i, validatorFlags[i]...)
		}
	}
	mended := func(name string, run func(r *rand.Rand)) fault {
		return fault{name, func(r *rand.Rand) {
			run(r)
			for i := range w.N {
				need(fmt.Sprint("validator ", i, " is current"), time.Minute, func() bool { return isReady(vURL(i)) })
			}
		}}
	}
	return []fault{
		mended("two validators are killed", func(r *rand.Rand) { restart(6*r.Float64(), r.Perm(5)[:2]...) }),
		mended("all validators are killed", func(r *rand.Rand) { restart(3*r.Float64(), 0, 1, 2, 3, 4) }),
		mended("some validators are paused", func(r *rand.Rand) { pause(5*r.Float64(), w.V[r.IntN(5)], w.V[r.IntN(5)], w.V[r.IntN(5)]) }),
		mended("the proposer is stranded, and what it shows is revoked", func(*rand.Rand) {
			w.Strand()
			sleep(0.4)
			w.V[0].Signal(syscall.SIGSTOP)
			w.V[1].Signal(syscall.SIGSTOP)
			restart(0, 2, 3, 4)
			until(5*time.Second, func() bool { return isReady(vURL(2)) })
			pause(0, w.V[0], w.V[1])
		}),
	}
}

func (w *world) readerFaults() []fault {
	return []fault{
		{"a read node is killed", func(r *rand.Rand) { i := r.IntN(3); w.R[i].Kill(); sleep(12 * r.Float64()); w.startReader(i) }},
		{"a read node is paused", func(r *rand.Rand) { pause(12*r.Float64(), w.R[r.IntN(3)]) }},
		{"a read node is wiped", func(*rand.Rand) { w.R[2].Kill(); must(os.RemoveAll("r2")); w.startReader(2) }},
	}
}

func (w *world) linkFaults() []fault {
	fail := func(share float64) func(r *rand.Rand) {
		return func(r *rand.Rand) {
			for _, link := range w.links {
				if r.Float64() < share {
					if r.IntN(2) == 0 {
						link.Cut.Store(true)
					} else {
						link.Black.Store(true)
					}
				}
			}
			sleep(8 * r.Float64())
			for _, link := range w.links {
				link.Cut.Store(false)
				link.Black.Store(false)
			}
		}
	}
	return []fault{{"some links fail", fail(0.3)}, {"most links fail", fail(0.7)}, {"all links fail", fail(1)}}
}

func (w *world) dump() { run(pgBin("pg_dump"), "-Fc", "-f", "shop.dump", w.postgres.URL("shop")) }

func (w *world) indexFaults() []fault {
	return []fault{
		{"the index is killed", func(r *rand.Rand) { w.index.Kill(); sleep(5 * r.Float64()); w.index.Start() }},
		{"the database crashes", func(r *rand.Rand) { w.postgres.Crash(); sleep(3 * r.Float64()); w.postgres.Start() }},
		{"the database is silent", func(r *rand.Rand) {
			w.database.Black.Store(true)
			sleep(6 * r.Float64())
			w.database.Black.Store(false)
		}},
		{"the database fails over to a copy that is behind", func(r *rand.Rand) {
			must(w.postgres.command("pg_basebackup", "-d", w.postgres.URL("postgres"), "-D", "copy", "--checkpoint", "fast", "--no-sync").Run())
			sleep(5 * r.Float64())
			w.postgres.Crash()
			must(errors.Join(os.RemoveAll("pg/data"), os.Rename("pg/copy", "pg/data")))
			w.postgres.Start()
		}},
		{"the database is dumped", func(*rand.Rand) { w.dump() }},
		{"the database is restored", func(*rand.Rand) {
			run(pgBin("pg_restore"), "--clean", "--if-exists", "--single-transaction", "-d", w.postgres.URL("shop"), "shop.dump")
		}},
	}
}

func (w *world) shopFaults() (faults []fault) {
	for _, t := range w.tills {
		faults = append(faults,
			fault{"the shop in " + t.name + " is killed", func(*rand.Rand) { t.restart(0) }},
			fault{"the shop in " + t.name + " is away", func(r *rand.Rand) { t.restart(20 * r.Float64()) }})
	}
	return faults
}

// judge waits until all is quiet, and compares what each shop did with the chain.
func (w *world) judge(receiver *receiver) {
	sleep(lifetime + 3)
	receipts, _ := w.Receipts()
	var records []*record
	var problems []string
	until(time.Minute, func() bool {
		records, problems = nil, nil
		for _, t := range w.tills {
			r := t.record(receipts, receiver.heard(t.address))
			records, problems = append(records, r), append(problems, r.problems()...)
		}
		sleep(0.5)
		return len(problems) == 0
	})
	if w.index.Exited() {
		problems = append(problems, "the index has exited")
	}
	if len(problems) > 0 {
		verdict(1, "%s\nBUG: %d problems, such as: %s", strings.Join(problems[:min(len(problems), 40)], "\n"), len(problems), problems[0])
	}
	var summaries []string
	for _, r := range records {
		must(r.checkTheChecker())
		summaries = append(summaries, r.summary())
	}
	verdict(0, "OK: %s", strings.Join(summaries, "; "))
}

var levels = []chain.Level{chain.Provisional, chain.Locked, chain.Final}

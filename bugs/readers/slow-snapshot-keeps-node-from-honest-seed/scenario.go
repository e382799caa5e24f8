package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// Ten new read nodes each have two seeds: an honest one that is 30 ms away, and a near one that passes on true data at 24 KiB a second.
// The near one first refers them to 12 addresses that do the same. In the control all those pass 8 KiB a second, which is worse.
func main() {
	genesis(3, 5000)
	startValidators()
	lifetime = func() int { return 55 }
	load(1500) // which makes a snapshot of about 3 MB
	honest, behind := newReader("honest", validators[0]).start(), newReader("behind", validators[1]).start()
	mustBeReady(20, honest, behind)
	speed := envInt("RATE", 24) << 10
	if control {
		speed = 8 << 10
	}
	var accomplices []string
	for i := range 12 {
		accomplices = append(accomplices, proxy(fmt.Sprint("127.0.2.", i+1), behind, time.Duration(i%2*8)*time.Millisecond, speed, nil))
	}
	far := proxy("127.0.3.1", honest, 30*time.Millisecond, 1<<30, nil)
	if !within(75, func() bool { return validators[0].status().Final.Seq > 620 }) { // Both have a snapshot by now.
		finish(2, "the chain is not running")
	}
	rate.Store(10)
	var group sync.WaitGroup
	var mutex sync.Mutex
	var took []int
	for i := range 10 {
		r := newNode(fmt.Sprint("r", i))
		seeds := proxy(fmt.Sprint("127.0.4.", i+1), behind, 0, speed, accomplices) + "," + far
		// The trusted networks stand for a liar that passes on no honest address.
		r.args = []string{"reader", "--genesis", "genesis", "--data", r.name, "--listen", r.ip + ":7400", "--seeds", seeds, "--trusted-networks", "127.0.2.0/24"}
		r.env = []string{"GOMAXPROCS=1"}
		r.start()
		group.Go(func() {
			start := time.Now()
			within(float64(envInt("WATCH", 60)), func() bool { sleep(0.2); return r.status().Upstream == far || r.current() })
			say("%s after %.0f s: upstream %s, at seq %d", r.name, time.Since(start).Seconds(), r.status().Upstream, r.status().AsOf.Seq)
			mutex.Lock()
			defer mutex.Unlock()
			took = append(took, int(time.Since(start).Seconds()))
		})
		sleep(0.3)
	}
	group.Wait()
	if slices.Sort(took); !honest.current() {
		finish(2, "the honest seed is stale")
	} else if took[len(took)-1] > 35 {
		finish(1, "seconds until each node followed its honest seed, or the watch ended: %v", took)
	}
	finish(0, "seconds until each node followed its honest seed: %v", took)
}

// proxy passes connections to a node, with a delay each way and at so many bytes a second. With referrals, it answers the first one with those.
func proxy(ip string, to *node, delay time.Duration, rate int, referrals []string) (url string) {
	listener, err := net.Listen("tcp", ip+":7400")
	must(err)
	go func() {
		for {
			near, err := listener.Accept()
			must(err)
			if referrals != nil {
				near.Read(make([]byte, 4096))
				response := http.Response{StatusCode: 503, ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{"Kestrel-Referral": referrals}, Body: io.NopCloser(strings.NewReader(""))}
				response.Write(near)
				near.Close()
				referrals = nil
				continue
			}
			far, err := net.Dial("tcp", to.ip+":7400")
			must(err)
			go pass(near, far, delay, 1<<30)
			go pass(far, near, delay, rate)
		}
	}()
	return "http://" + ip + ":7400"
}

func pass(from, to net.Conn, delay time.Duration, rate int) {
	type piece struct {
		data []byte
		due  time.Time
	}
	queue := make(chan piece, 4096)
	go func() {
		defer close(queue)
		for {
			data := make([]byte, 4096)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			queue <- piece{data[:n], time.Now().Add(delay)}
		}
	}()
	for p := range queue {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err == nil && len(p.data) > 1024 {
			time.Sleep(time.Duration(len(p.data)) * time.Second / time.Duration(rate))
		}
	}
	to.Close()
}

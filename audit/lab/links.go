package lab

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	longestQueue   = 100 * time.Millisecond // a datagram that would wait longer for a thin link is dropped
	retransmission = 200 * time.Millisecond // what a lost packet costs a stream
	packetBytes    = 1400
	headerBytes    = 40
)

// weather is what the links do to the traffic that no cut stops.
type weather struct {
	delay time.Duration // each way
	loss  float64
	mbit  float64 // what each thin node can send
	thin  []int
}

// links emulates delay, loss and thin uplinks.
type links struct {
	mu      sync.Mutex
	weather weather
	busy    map[int]time.Time // until when each thin uplink is taken
}

func (l *links) change(change func(*weather)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change(&l.weather)
	l.busy = map[int]time.Time{}
}

// carry says when bytes that a node sends now have left it, and when they arrive. Only a datagram can be lost.
func (l *links) carry(from, size int, datagram bool) (left, arrival time.Time, lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, left := l.weather, time.Now()
	if slices.Contains(w.thin, from) {
		queue := max(0, l.busy[from].Sub(left))
		if datagram && queue > longestQueue {
			return left, left, true
		}
		left = left.Add(queue + time.Duration(float64(8000*(size+headerBytes))/w.mbit))
		l.busy[from] = left
	}
	arrival = left.Add(w.delay)
	if rand.Float64() < w.loss*float64(1+size/packetBytes) {
		return left, arrival.Add(retransmission), datagram
	}
	return left, arrival, false
}

type parcel struct {
	arrival time.Time
	bytes   []byte
}

// delayLine delivers parcels in order, none before its time, and calls done after the last.
func delayLine(deliver func([]byte), done func()) chan<- parcel {
	line := make(chan parcel, 256)
	go func() {
		defer done()
		for p := range line {
			time.Sleep(time.Until(p.arrival))
			deliver(p.bytes)
		}
	}()
	return line
}

// datagrams passes UDP both ways between a proxy's address and its target. A cut loses them.
func (w *wires) datagrams(ctx context.Context, from, to int, address, target string) error {
	near, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = near.Close() })
	far, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = far.Close() })
	var dialler sync.Map // holds the dialler's latest address
	go w.forward(near, from, to, func(source netip.AddrPort) { dialler.Store(from, source) }, func(packet []byte) {
		_, _ = far.WriteToUDPAddrPort(packet, netip.MustParseAddrPort(target))
	})
	go w.forward(far, to, from, func(netip.AddrPort) {}, func(packet []byte) {
		if source, ok := dialler.Load(from); ok {
			_, _ = near.WriteToUDPAddrPort(packet, source.(netip.AddrPort))
		}
	})
	return nil
}

func (w *wires) forward(in *net.UDPConn, from, to int, heard func(netip.AddrPort), deliver func([]byte)) {
	line, buffer := delayLine(deliver, func() {}), make([]byte, 2048)
	defer close(line)
	for {
		n, source, err := in.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		heard(source)
		if _, arrival, lost := w.carry(from, n, true); !lost && !(*w.cut.Load())(from, to) {
			line <- parcel{arrival, slices.Clone(buffer[:n])}
		}
	}
}

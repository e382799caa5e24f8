package lab

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// wires carries all traffic between nodes. A cut holds bytes back, as a silent network does.
type wires struct {
	links
	host string // where the proxies listen
	cut  atomic.Pointer[func(from, to int) bool]
}

func (w *wires) set(cut func(from, to int) bool) { w.cut.Store(&cut) }

func (w *wires) heal() { w.set(func(int, int) bool { return false }) }

// proxy opens a way to node `to`, and returns its address. The caller function names the dialling node from its first bytes.
func (w *wires) proxy(ctx context.Context, to int, target string, caller func([]byte) int) (string, error) {
	listener, err := net.Listen("tcp", cmp.Or(w.host, "127.0.0.1")+":0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go w.serve(ctx, near, to, target, caller)
		}
	}()
	return listener.Addr().String(), nil
}

func (w *wires) serve(ctx context.Context, near net.Conn, to int, target string, caller func([]byte) int) {
	defer near.Close()
	first := make([]byte, 4096)
	n, err := near.Read(first)
	if err != nil {
		return
	}
	from := caller(first[:n])
	far, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer far.Close()
	go w.pump(ctx, far, io.MultiReader(bytes.NewReader(first[:n]), near), from, to)
	w.pump(ctx, near, far, to, from)
}

func (w *wires) pump(ctx context.Context, out net.Conn, in io.Reader, from, to int) {
	var broken atomic.Bool
	delivered := make(chan struct{})
	line := delayLine(func(chunk []byte) {
		if _, err := out.Write(chunk); err != nil {
			broken.Store(true)
		}
	}, func() { close(delivered) })
	defer func() { close(line); <-delivered; _ = out.Close() }()
	buffer := make([]byte, 8<<10)
	for {
		n, err := in.Read(buffer)
		for (*w.cut.Load())(from, to) && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		left, arrival, _ := w.carry(from, n, false)
		if line <- (parcel{arrival, bytes.Clone(buffer[:n])}); err != nil || broken.Load() {
			return
		}
		time.Sleep(time.Until(left) - longestQueue/2)
	}
}

package rpctest

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"

	"kestrel/internal/transport"
)

// A Cord is a way to a node on which connections can die as in a power loss: without being closed.
type Cord struct {
	URL      string
	silences atomic.Int64
	cut      atomic.Bool
}

// NewCord opens a way to an http URL, until the context ends.
func NewCord(ctx context.Context, on transport.Net, url string) *Cord {
	listener, err := on.Listen("127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	c := &Cord{URL: "http://" + listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go c.carry(ctx, on, near, strings.TrimPrefix(url, "http://"), c.silences.Load())
		}
	}()
	return c
}

// Silence makes the present connections carry nothing ever again, not even their end. Later ones work.
func (c *Cord) Silence() { c.silences.Add(1) }

// Cut is Silence for later connections too.
func (c *Cord) Cut() { c.cut.Store(true) }

func (c *Cord) carry(ctx context.Context, on transport.Net, near net.Conn, address string, silences int64) {
	defer near.Close()
	far, err := on.Dialer(nil)(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer far.Close()
	silent := func() bool { return c.silences.Load() > silences || c.cut.Load() }
	open, end := context.WithCancel(ctx)
	pump := func(to, from net.Conn) {
		defer end()
		_, _ = io.Copy(valve{to, silent}, from)
	}
	go pump(far, near)
	go pump(near, far)
	if <-open.Done(); silent() {
		<-ctx.Done()
	}
}

// A valve loses what is written while it is shut.
type valve struct {
	to   io.Writer
	shut func() bool
}

func (v valve) Write(b []byte) (int, error) {
	if v.shut() {
		return len(b), nil
	}
	return v.to.Write(b)
}

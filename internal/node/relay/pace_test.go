package relay

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/replica"
)

// A queued connection is on a link that other traffic fills. After its first few kilobytes, all that it reads has waited for 60 ms.
type queued struct {
	net.Conn
	late io.Reader
}

func (q queued) Read(data []byte) (int, error) { return q.late.Read(data) }

func newQueued(conn net.Conn) queued {
	type packet struct {
		data []byte
		due  time.Time
	}
	packets := make(chan packet, 1000)
	late, arrive := io.Pipe()
	go func() {
		defer close(packets)
		for total, wait := 0, time.Millisecond; ; {
			data := make([]byte, 64<<10)
			size, err := conn.Read(data)
			if err != nil {
				return
			}
			packets <- packet{data[:size], time.Now().Add(wait)}
			if total += size; total > 4<<10 {
				wait = 60 * time.Millisecond
			}
		}
	}()
	go func() {
		defer arrive.Close()
		for p := range packets {
			time.Sleep(time.Until(p.due))
			_, _ = arrive.Write(p.data) // It fails only once the reader has gone.
		}
	}()
	return queued{closer{conn, late}, late}
}

// A closer also closes the reading end of a pipe.
type closer struct {
	net.Conn
	pipe *io.PipeReader
}

func (c closer) Close() error {
	c.pipe.CloseWithError(net.ErrClosed)
	return c.Conn.Close()
}

// The other traffic may be that of the node's own shops, which ends only when the node is current.
func TestAReaderCatchesUpSoonOverALinkThatOthersFill(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		const length = 100
		r := newRig(t, replica.Options{})
		r.purchases = 500 // more than the least window in each partial block
		for range length {
			r.grow()
		}
		target, _ := url.Parse(r.validator().url)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := r.net.DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return newQueued(conn), nil
		}}
		address, _ := r.serve(r.server(), proxy)
		began, reader := time.Now(), r.reader(address)
		r.await("the latest lock", false, func() bool { return reader.node.Tips().Locked.Seq == length })
		if took := time.Since(began); took > 3*time.Second {
			t.Errorf("10 s of the chain took %v", took)
		}
	})
}

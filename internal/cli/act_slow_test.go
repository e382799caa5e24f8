package cli

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

func TestADraftWaitsForASlowNodeThatHoldsTheLatestLock(t *testing.T) {
	w := newWallet(t)
	behind, ahead := w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
	ahead.Finalize()
	behind.Follow(ahead)
	final := ahead.Finalize().Header
	nodes := w.Serve(behind, rpc.Limits{}).URL + "," + delayLock(t, w.Serve(ahead, rpc.Limits{}).URL, 1700*time.Millisecond)
	w.expectOf([]string{"act", "draft", "restart", "--after-epoch=0", "--out", filepath.Join(t.TempDir(), "restart.act"), "--node", nodes}, 0,
		fmt.Sprintf("RESTART THE CHAIN after partial block %d\\b", final.Seq))
}

func TestADraftWaitsForANodeThatIsReadingItsHistoryBack(t *testing.T) {
	w := newWallet(t)
	var questions atomic.Int32
	w.Checked = func() bool { return questions.Add(1) > 2 }
	node := w.NewNode(replica.Options{KeepBodies: true})
	for range 3 {
		node.LockAt(node.Seal(true, nil).Seq)
	}
	node.Store.Commit()
	w.expectOf([]string{"act", "draft", "restart", "--after-epoch=0", "--remove", "0", "--out", filepath.Join(t.TempDir(), "restart.act"), "--node", w.Serve(node, rpc.Limits{}).URL}, 0,
		"(?s)still reading its history back.*RESTART THE CHAIN")
}

// delayLock returns the URL of a proxy that holds back the first answer in which a node gives its lock.
func delayLock(t *testing.T, url string, delay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	pause := sync.OnceFunc(func() { time.Sleep(delay) })
	carry := func(caller net.Conn) {
		defer caller.Close()
		node, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(node, caller)
			node.Close()
		}()
		for buffer := make([]byte, 1<<16); err == nil; {
			var n int
			if n, err = node.Read(buffer); bytes.Contains(buffer[:n], []byte(`"lock":`)) {
				pause()
			}
			_, _ = caller.Write(buffer[:n])
		}
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go carry(caller)
		}
	}()
	return "http://" + listener.Addr().String()
}

package endtoend

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"time"

	"github.com/coder/websocket"

	"kestrel/api"
)

// A heldWallet is the previous release's `pay`, behind a proxy that stalls as soon as the wallet has sent its payment.
type heldWallet struct {
	*exec.Cmd
	output    strings.Builder
	arguments []string
	// delivers says that the proxy passes the payment on, and holds back only the answers.
	delivers          bool
	sent, released    context.Context
	noteSend, release context.CancelFunc
}

// holdWallets returns once each wallet has sent its payment. Those that deliver have been paid by then, and cannot know it.
func (n *releasedNetwork) holdWallets() (wallets []*heldWallet) {
	for _, delivers := range []bool{true, false} {
		request := strings.TrimSpace(n.mustRun(n.previous, "request", "--to", upgradeShop.String(), "--amount", salePrice.String(), "--node", n.urls("v0")))
		wallets = append(wallets, n.holdWallet(delivers, request))
		if delivers {
			saved := []string{"--purchase", "saved.json", "--to", upgradeShop.String(), "--amount", "5", "--split", "keys/account-2.key=2", "--reference", "saved-split"}
			wallets = append(wallets, n.holdWallet(delivers, saved...))
			n.await("", program, "receipt", request, "--node", n.urls("v0"))
			n.await("saved-split", program, "statement", upgradeShop.String(), "--index", n.urls("index"))
		}
	}
	return wallets
}

func (n *releasedNetwork) holdWallet(delivers bool, terms ...string) *heldWallet {
	w := &heldWallet{arguments: append([]string{"pay", "--key", "keys/account-0.key", "--timeout", "3m"}, terms...), delivers: delivers}
	w.sent, w.noteSend = context.WithCancel(n.t.Context())
	w.released, w.release = context.WithCancel(n.t.Context())
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) { w.serve(response, r, n.urls("v0")) }))
	n.t.Cleanup(proxy.Close)
	w.Cmd = n.command(n.previous, append(w.arguments, "--node", proxy.URL)...)
	w.Stdout, w.Stderr = &w.output, &w.output
	must(0, w.Start())
	select {
	case <-w.sent.Done():
	case <-time.After(90 * time.Second):
		n.t.Fatalf("%q has sent nothing", w.arguments)
	}
	return w
}

// serve agrees to no subprotocol, so every call is in JSON.
func (w *heldWallet) serve(response http.ResponseWriter, r *http.Request, url string) {
	node, _, err := websocket.Dial(r.Context(), url+r.URL.Path, nil) //nolint:bodyclose // The library closes it.
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	defer func() { _ = node.CloseNow() }()
	wallet, err := websocket.Accept(response, r, nil)
	if err != nil {
		return
	}
	go w.copy(r.Context(), node, wallet, !w.delivers)
	w.copy(r.Context(), wallet, node, true)
}

func (w *heldWallet) copy(ctx context.Context, to, from *websocket.Conn, stalls bool) {
	defer func() { _ = to.CloseNow() }()
	from.SetReadLimit(-1)
	for {
		kind, message, err := from.Read(ctx)
		if bytes.Contains(message, []byte(api.MethodSend)) {
			w.noteSend()
		}
		if stalls && w.sent.Err() != nil {
			<-w.released.Done()
		}
		if err != nil || to.Write(ctx, kind, message) != nil {
			return
		}
	}
}

// finishWallets demands that each says either that it has paid, or that it is too old to know. One whose payment
// arrives only now must say the latter. This build then repeats each payment.
func (n *releasedNetwork) finishWallets(wallets []*heldWallet) {
	for _, w := range wallets {
		w.release()
	}
	for _, w := range wallets {
		err := w.Wait()
		result := fmt.Sprintf("%q gives %v:\n%s", w.arguments, err, &w.output)
		if stopped := w.ProcessState.ExitCode() == 5 && strings.Contains(w.output.String(), tooOld); !stopped && (err != nil || !w.delivers) {
			n.t.Error(result)
		} else {
			n.t.Log(result)
		}
		n.mustRun(program, append(w.arguments, "--node", n.urls("v0"))...)
	}
}

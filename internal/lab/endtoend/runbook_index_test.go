package endtoend

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/ports"
)

// An indexHost is a second service on a read node's host.
type indexHost struct {
	host
	book *runbook
}

func startRunbookIndex(t *testing.T, book *runbook, reader *host, shop chain.Address) *indexHost {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	address := must(claims.Addresses(1))[0]
	// The test has only one read node.
	move := strings.NewReplacer("127.0.0.1:7700", address, `, "https://r1.example.com:7400"`, "", "$SHOP", shop.String())
	for name, step := range book.steps {
		book.steps[name] = move.Replace(step)
	}
	x := &indexHost{*reader, book}
	x.service, x.url = nil, "http://"+address
	write(t, x.dir, "index.toml", x.move.Replace(move.Replace(repositoryFile("deploy/index.toml"))))
	if err := os.Mkdir(x.dir+"/index", 0o700); err != nil { // as the unit's StateDirectory does
		t.Fatal(err)
	}
	t.Cleanup(x.stop)
	book.follow("Start the index", &x.host)
	return x
}

func (x *indexHost) scrape() string { return get(x.t, http.DefaultClient, x.url+"/metrics") }

// close ends with an index that is stopped.
func (x *indexHost) close(shop, other chain.Address) {
	if printed := x.book.follow("Close the index", &x.host)[0]; !strings.Contains(printed, "0.000001") {
		x.t.Errorf("the shop's history is %s", printed)
	}
	history := func(account chain.Address, flags string) string {
		return fmt.Sprintf("kestrel history %v --index %s %s", account, x.url, flags)
	}
	expectExit(x.t, x.book, &x.host, history(shop, ""), "1", "--index-token-file")
	expectExit(x.t, x.book, &x.host, history(other, "--index-token-file shop-index.token"), "1", "not for the account")
	expectExit(x.t, x.book, &x.host, history(other, "--index-token-file staff-index.token"), "0", "0.000001")
	x.book.follow("Give the index a token for the nodes", &x.host)
	x.run("until curl -sf " + x.url + "/readyz; do sleep 0.2; done")
	if printed := x.book.follow("When the index does not follow", &x.host)[0]; printed != "no problem\n" {
		x.t.Errorf("the index says %s", printed)
	}
	x.stop()
}

package endtoend

import (
	"fmt"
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

func startRunbookIndex(t *testing.T, book *runbook, reader *host) *indexHost {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	address := must(claims.Addresses(1))[0]
	// The test has only one read node, and a validator in place of the archives.
	move := strings.NewReplacer("127.0.0.1:7600", address, `, "https://r1.example.com:7400"`, "", `a0.example.com:7400", "https://a1`, "v0")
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

func (x *indexHost) scrape() string {
	return x.run(`curl -sf -H "Authorization: Bearer $(cat staff.token)" ` + x.url + "/metrics")
}

// checkPrivacy ends with an index that is stopped. It leaves the payer's key in payer.key.
func (x *indexHost) checkPrivacy(shop chain.Address, payer chain.PrivateKey) {
	write(x.t, x.clone, "payer.key", fmt.Sprintf("%#x\n", payer.Seed()))
	history := func(account any, flags string) string {
		return fmt.Sprintf("kestrel history %v --index %s %s", account, x.url, flags)
	}
	expectExit(x.t, x.book, &x.host, history(shop, ""), "1", "--index-token-file")
	expectExit(x.t, x.book, &x.host, history(shop, "--read-key payer.key"), "1", "may not read")
	expectExit(x.t, x.book, &x.host, history("payer.key", ""), "0", "0.01")
	expectExit(x.t, x.book, &x.host, history(payer.Account(), "--index-token-file shop.token"), "1", "not for the account")
	expectExit(x.t, x.book, &x.host, history(payer.Account(), "--index-token-file staff.token"), "0", "0.01")
	if printed := x.book.follow("When the index does not follow", &x.host)[0]; printed != "no problem\n" {
		x.t.Errorf("the index says %s", printed)
	}
	x.stop()
}

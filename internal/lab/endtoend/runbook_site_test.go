package endtoend

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
)

// tillFunds is what the payer of keepPaying begins with. At a million payments a second it lasts for a day.
const tillFunds = 1_000_000_000*chain.Unit + chain.Unit/2

// A site is a network that was installed by the runbook, and takes payments.
type site struct {
	book           *runbook
	validators     []*host
	reader, joiner *host
	roots          *x509.CertPool
	web            *http.Client
	payer          chain.PrivateKey
	shop           chain.Address
	stopPaying     func() chain.Amount
}

// install leaves validator 2 without an anchor.
func install(t *testing.T, book *runbook) *site {
	s, clone := &site{book: book, payer: chain.NewKey([32]byte{1}), shop: chain.Address{2}}, t.TempDir()
	write(t, clone, "accounts.csv", fmt.Sprintf("address,balance\n%v,%v\n%v,0\n", s.payer.Public().Address(), tillFunds, s.shop))
	hosts, roots := newHosts(t, clone, "v0.example.com", "v1.example.com", "v2.example.com", "v3.example.com", "r0.example.com", "v4.example.com")
	s.validators, s.reader, s.joiner, s.roots = hosts[:4:4], hosts[4], hosts[5], roots
	trust := &tls.Config{RootCAs: roots}
	s.web = &http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}

	book.follow("Make a key", s.validators...)
	book.follow("Make an operator's key", s.validators...)
	if printed := slices.Compact(book.follow("Assemble the genesis", s.hosts()...)); len(printed) != 1 {
		t.Fatalf("the hosts disagree on the genesis: %q", printed)
	}
	book.follow("Make the first tokens", s.reader)
	s.validators[2].run("sed -i /^anchor/d deploy/validator.toml; rm /mnt/anchor/anchor")
	book.follow("Start the validators", s.validators...)
	book.follow("Begin the chain", s.validators[0])
	book.follow("Start a read node", s.reader)
	book.follow("Wait for the network", s.reader)
	s.stopPaying = keepPaying(t, s.hosts(), trust, s.payer, s.shop)
	return s
}

func (s *site) hosts() []*host { return append(s.validators, s.reader) }

func (s *site) checkLogsAreCalm(t *testing.T) {
	for _, h := range s.validators {
		if log := h.log(); strings.Contains(log, "cannot link") {
			t.Errorf("%s complained of ordinary changes:\n%s", h.name, log)
		}
	}
}

// checkBooks finds the payments in the shop's balance, and in an index that it starts.
func (s *site) checkBooks(t *testing.T, paid chain.Amount) *indexHost {
	balance := s.reader.run(fmt.Sprintf("%skestrel balance %v --prove --node $SELF,$VALIDATORS", s.book.steps[variables], s.shop))
	if t.Logf("%v paid", paid); !strings.HasPrefix(balance, paid.String()+" ") {
		t.Errorf("the shop has %s, after payments of %v", balance, paid)
	}
	s.book.steps[variables] += "SHOP=" + s.shop.String() + "\n"
	s.book.follow("Give out tokens", s.reader)
	index := startRunbookIndex(t, s.book, s.reader)
	if printed := s.book.follow("Read a shop's history", &index.host)[0]; !strings.Contains(printed, "0.01") {
		t.Errorf("the shop's history is %s", printed)
	}
	return index
}

func (s *site) shutDown(t *testing.T) {
	for _, h := range s.hosts() {
		get(t, s.web, h.url+"/livez")
		get(t, s.web, "http://"+h.debug+"/debug/pprof/heap")
		h.stop()
		checkLog(t, h)
	}
}

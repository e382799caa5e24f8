package endtoend

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"kestrel/chain"
	"kestrel/client"
)

// A runbook holds the shell commands of the operators' pages in docs/, by heading.
type runbook struct {
	steps    map[string]string
	followed map[string]bool
}

// variables is the step whose commands come before every other's.
const variables = "Prepare each host"

func readRunbook() *runbook {
	r := &runbook{steps: map[string]string{}, followed: map[string]bool{variables: true, switchStep: true}}
	r.steps["Assemble the genesis"] = "BEGIN_BY=" + time.Now().AddDate(0, 0, 3).Format(time.DateOnly) + "\n"
	heading, pages := "", ""
	for _, page := range []string{"docs/install.md", "docs/operating.md", "docs/recovery.md", "docs/history.md", "docs/anchors.md", "docs/upgrading.md"} {
		pages += repositoryFile(page)
	}
	for _, match := range regexp.MustCompile("(?m)^#+ (.*)$|^```sh\n([^`]*)^```").FindAllStringSubmatch(pages, -1) {
		if match[1] != "" {
			heading = match[1]
		} else {
			r.steps[heading] += match[2]
		}
	}
	return r
}

// follow takes a step on each host in turn, and returns what each printed.
func (r *runbook) follow(step string, hosts ...*host) (outputs []string) {
	r.followed[step] = true
	for _, h := range hosts {
		h.t.Helper()
		if r.steps[step] == "" {
			h.t.Fatalf("the runbook has no commands under %q", step)
		}
		outputs = append(outputs, h.run(r.steps[variables]+r.steps[step]))
	}
	return outputs
}

// TestRunbook takes every step of the manual, on three networks side by side.
func TestRunbook(t *testing.T) {
	for _, tool := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip(err)
		}
	}
	stories := map[string]func(*testing.T, *site){"money": moneyAndPrivacy, "disks": disksAndPowerCuts, "validators": validatorsComeAndGo}
	var books []*runbook
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			book := readRunbook()
			books = append(books, book)
			takeTurn(t)
			s := install(t, book)
			story(t, s)
			s.shutDown(t)
		})
	}
	t.Cleanup(func() {
		if t.Failed() || len(books) < len(stories) {
			return
		}
		for step := range books[0].steps {
			followed := func(book *runbook) bool { return book.followed[step] }
			if !slices.ContainsFunc(books, followed) && !slices.Contains(slices.Concat(successorSteps, archiveSteps), step) {
				t.Errorf("nothing tests the commands under %q", step)
			}
		}
	})
}

func moneyAndPrivacy(t *testing.T, s *site) {
	book, reader := s.book, s.reader
	manageMoney(t, book, s.validators, reader)
	book.follow("Restart a validator", s.validators...)
	book.follow("Restart a read node", reader)
	index := s.checkBooks(t, s.stopPaying())
	checkAlerts(t, get(t, s.web, "http://"+s.validators[0].metrics+"/metrics"), get(t, s.web, "http://"+reader.metrics+"/metrics"), index.scrape())
	index.checkPrivacy(s.shop, s.payer)
	if status := reader.run(book.steps[variables] + `curl -s -o /dev/null -w '%{http_code}' --cacert "$KESTREL_CA" "$SELF/metrics"`); status != "404\n" {
		t.Errorf("the public port answers %s about the metrics", status)
	}
	keepStrangersOut(t, book, s.validators[0], reader)
	replaceNodeToken(book, s.validators, reader)
	renewCertificate(t, book, reader, s.roots)
	s.checkLogsAreCalm(t)
}

// disksAndPowerCuts also changes the validators once, which needs the replaced disks to seal and to hold the history.
func disksAndPowerCuts(t *testing.T, s *site) {
	book, validators := s.book, s.validators
	book.follow("Adopt an anchor", validators[2])
	book.follow("Restart a validator", validators[2])
	book.follow("Replace a disk", validators[1])
	book.follow("Retire a disk", validators[3])
	backUpTwice(t, book, validators[2])
	book.follow("Restore a backup", validators[2])
	replaceKey(t, book, validators, s.reader)
	s.checkLogsAreCalm(t)
	paid := s.stopPaying()
	rebuildAfterTheft(book, validators, s.reader)
	resumeAfterPowerCut(t, book, validators, s.reader)
	s.checkBooks(t, paid).stop()
}

func validatorsComeAndGo(t *testing.T, s *site) {
	s.book.follow("Replace the operators", s.reader)
	approve(s.book, s.validators[1:]...)
	changeValidators(s.book, s.validators, s.joiner, s.reader)
	s.checkLogsAreCalm(t)
	for _, h := range s.validators {
		if log := h.log(); !strings.Contains(log, `"new_addresses":"3 at `) {
			t.Errorf("%s did not log a new address:\n%s", h.name, log)
		}
	}
	s.checkBooks(t, s.stopPaying()).stop()
}

// renewCertificate first gives the node a key that does not match, which it must survive.
func renewCertificate(t *testing.T, book *runbook, h *host, roots *x509.CertPool) {
	awaitLog := func(text string) {
		h.run(fmt.Sprintf("until grep -q '%s' /var/lib/kestrel/log; do sleep 0.1; done", text))
	}
	certificate, key := selfSigned()
	write(t, h.dir, "etc/tls.key", key)
	book.follow("Renew a certificate", h)
	awaitLog("cannot load the TLS certificate")
	get(t, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}}, h.url+"/livez")
	write(t, h.dir, "etc/tls.crt", certificate)
	book.follow("Renew a certificate", h)
	awaitLog("loaded the TLS certificate again")
	renewed := x509.NewCertPool()
	renewed.AppendCertsFromPEM([]byte(certificate))
	roots.AppendCertsFromPEM([]byte(certificate))
	get(t, &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: renewed}, DisableKeepAlives: true}}, h.url+"/livez")
}

// backUpTwice takes two backups of a validator. Each must be a data folder of its own, and the one that was verified.
func backUpTwice(t *testing.T, book *runbook, h *host) {
	summary := regexp.MustCompile(`verified (\d+) blocks.*\n.*\n.*\n`)
	var printed []string
	var blocks uint64
	for range 2 {
		book.follow("Wait for the network", h)
		h.run(fmt.Sprintf(`%suntil curl -sf http://127.0.0.1:9740/metrics | awk '$1 == "kestrel_final_block" { n = $2 } END { exit n <= %d }'; do sleep 0.2; done`,
			book.steps[variables], blocks))
		match := summary.FindStringSubmatch(book.follow("Back up a node", h)[0])
		if match == nil {
			t.Fatal("the archive was not verified")
		}
		verified := must(strconv.ParseUint(match[1], 10, 64))
		if verified <= blocks {
			t.Fatalf("the validator had more than %d blocks, but the archive that was verified has %d", blocks, verified)
		}
		printed, blocks = append(printed, match[0]), verified
	}
	var kept []string
	for _, archive := range must(filepath.Glob(h.dir + "/backup-*")) {
		kept = append(kept, h.run("kestrel verify --genesis /etc/kestrel/genesis --data "+archive))
	}
	if !slices.Equal(kept, printed) {
		t.Errorf("the procedure printed %q, but the archives hold %q", printed, kept)
	}
}

// keepPaying runs wallets that each prefer another node. The function that it returns
// stops them, and says how much they paid. Any payment that does not become final fails the test.
func keepPaying(t *testing.T, hosts []*host, trust *tls.Config, payer chain.PrivateKey, shop chain.Address) func() chain.Amount {
	const tillsPerHost = 20
	going, stop := context.WithCancel(t.Context())
	var tills sync.WaitGroup
	var paid atomic.Uint64
	for first := range hosts {
		var urls []string
		for _, h := range slices.Concat(hosts[first:], hosts[:first]) {
			urls = append(urls, h.url)
		}
		wallet := must(client.Connect(t.Context(), client.Config{URLs: urls, TLS: trust}))
		t.Cleanup(wallet.Close)
		order := client.Order{Payer: payer.Public().Address(), Payee: shop, Amount: chain.Unit / 100}
		for range tillsPerHost {
			tills.Go(func() {
				for going.Err() == nil {
					ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
					_, err := wallet.Pay(ctx, payer, must(wallet.Prepare(order)), chain.Final)
					if cancel(); err != nil {
						t.Errorf("a payment failed: %v", err)
						return
					}
					paid.Add(1)
				}
			})
		}
	}
	t.Cleanup(tills.Wait)
	return func() chain.Amount {
		stop()
		tills.Wait()
		return chain.Amount(paid.Load()) * chain.Unit / 100
	}
}

func get(t *testing.T, web *http.Client, url string) string {
	t.Helper()
	response, err := web.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		t.Errorf("%s: %s", url, response.Status)
	}
	return string(must(io.ReadAll(response.Body)))
}

// checkAlerts checks that some node has each series that the rules name, with its label if they give one.
func checkAlerts(t *testing.T, validator, reader, index string) {
	var file struct {
		Groups []struct {
			Rules []struct{ Alert, Expr string }
		}
	}
	if err := yaml.Unmarshal([]byte(repositoryFile("deploy/alerts.yml")), &file); err != nil || len(file.Groups) == 0 {
		t.Fatalf("no rules: %v", err)
	}
	series := regexp.MustCompile(`\b(?:(?:kestrel|process|go)_\w+|up)\b(?:\{(?:level|reason|state)="\w+")?`)
	for _, group := range file.Groups {
		for _, rule := range group.Rules {
			names := series.FindAllString(rule.Expr, -1)
			if len(names) == 0 {
				t.Errorf("%s names no metric", rule.Alert)
			}
			for _, name := range names {
				if name != "up" && !strings.HasPrefix(name, bucketSeries) && !regexp.MustCompile(`(?m)^`+regexp.QuoteMeta(name)+`[ {,}]`).MatchString(validator+reader+index) {
					t.Errorf("%s names %s, which no node has", rule.Alert, name)
				}
			}
		}
	}
	for _, name := range []string{"go_goroutines", "process_cpu_seconds_total"} {
		if !strings.Contains(validator, name) || !strings.Contains(reader, name) {
			t.Errorf("a role lacks %s", name)
		}
	}
}

func checkLog(t *testing.T, h *host) {
	log := h.log()
	for line := range strings.Lines(log) {
		if !json.Valid([]byte(line)) {
			t.Errorf("%s logged something other than JSON: %s", h.name, line)
		}
	}
	if key, err := os.ReadFile(h.dir + "/etc/validator.key"); err == nil && strings.Contains(log, string(key[2:66])) {
		t.Errorf("%s logged its key", h.name)
	}
}

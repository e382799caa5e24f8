package endtoend

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
)

var archiveSteps = []string{"Start an archive", "Replace an archive's disk"}

// bucketSeries begins the names of the metrics that only an archive with a bucket has.
const bucketSeries = "kestrel_bucket_"

func TestAnArchiveOnSeaweedFSOutlastsAnOutageAndItsDisk(t *testing.T) {
	takeTurn(t)
	store := buckettest.StartSeaweed(t)
	clone, book, payer, shop := t.TempDir(), readRunbook(), chain.NewKey([32]byte{1}), chain.Address{2}
	write(t, clone, "accounts.csv", fmt.Sprintf("address,balance\n%v,%v\n%v,0\n", payer.Public().Address(), tillFunds, shop))
	write(t, clone, "bucket-credentials", string(must(os.ReadFile(store.CredentialsFile))))
	hosts, roots := newHosts(t, clone, "v0.example.com", "v1.example.com", "v2.example.com", "v3.example.com", "a0.example.com")
	validators, archive := hosts[:4], hosts[4]
	for _, h := range validators {
		h.run(`sed -i -E 's/^(retain|retain-bodies) = .*/\1 = "5s"/' deploy/validator.toml`)
		h.run(`sed -i '1i prune-copies = 1' deploy/validator.toml`) // The only archive and its bucket are one copy.
	}
	archive.run(`sed -i -E 's|^bucket = .*|bucket = "` + store.URL + `"\nbucket-save-every = "2s"|; s/"100GB"/"1KB"/' deploy/archive.toml`)
	await := func(condition string) {
		archive.run(book.steps[variables] + "until " + condition + "; do sleep 0.2; done")
	}
	awaitCount := func(name string) {
		await(`curl -sf http://127.0.0.1:9740/metrics | grep '^` + bucketSeries + name + ` [1-9]'`)
	}

	book.follow("Make a key", validators...)
	book.follow("Make an operator's key", validators...)
	book.follow("Assemble the genesis", hosts...)
	book.follow("Make the first tokens", archive)
	book.follow("Start the validators", validators...)
	book.follow("Begin the chain", validators[0])
	book.follow(archiveSteps[0], archive)
	stopPaying := keepPaying(t, validators[:2], &tls.Config{RootCAs: roots}, payer, shop)
	store.Kill()
	awaitCount("failures_total")
	store.Start()
	for range 3 { // Each stop closes the volumes, however slow the payments are.
		await(`curl -sf http://127.0.0.1:9740/metrics | grep -x 'kestrel_missing_blocks 0'`)
		archive.run("systemctl restart kestrel@reader")
	}
	await(`kestrel status --json --node "$VALIDATORS" | jq -se '[.. | .oldest? // empty] | length == 4 and min > 20'`)
	await("! ls /var/lib/kestrel/reader/volumes/*-00000001")

	must(0, archive.service.Process.Kill())
	_ = archive.service.Wait() // That only repeats the signal.
	archive.service = nil
	if printed := book.follow(archiveSteps[1], archive)[0]; !strings.Contains(printed, "from the genesis") {
		t.Errorf("the new disk has not verified:\n%s", printed)
	}
	t.Logf("%v paid", stopPaying())

	metrics := get(t, &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+archive.metrics+"/metrics")
	for _, name := range regexp.MustCompile(bucketSeries+`\w+`).FindAllString(repositoryFile("deploy/alerts.yml"), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") {
			t.Errorf("an alert names %s, which the archive lacks", name)
		}
	}
	archive.run(`kestreld backup --data /var/lib/kestrel/reader --out /var/lib/kestrel/copy
		kestreld verify --genesis /etc/kestrel/genesis --data /var/lib/kestrel/copy --bucket-credentials /etc/kestrel/bucket-credentials --bucket ` + store.URL)
	if log := archive.log(); strings.Contains(log, buckettest.AccessKey) || strings.Contains(log, buckettest.SecretKey) {
		t.Errorf("the archive has logged its keys:\n%s", log)
	}
	checkLog(t, archive)
}

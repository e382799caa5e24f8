package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/realclock"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// An operator runs commands in a folder with a genesis, a validator's key and settings, and a chain of one block.
type operator struct {
	*chaintest.Network
	t *testing.T
}

func newOperator(t *testing.T) *operator {
	t.Chdir(t.TempDir())
	o := &operator{Network: chaintest.NewNetwork(1, 2, 1000), t: t}
	node := o.NewNodeIn("data", replica.Options{})
	node.LockAt(node.Seal(true, nil, o.Signed(o.Purchase(0, 1, 1))...).Seq)
	if err := errors.Join(node.Store.Close(), o.Save("genesis"), keyfile.Save("key", o.ValidatorKeys[0])); err != nil {
		t.Fatal(err)
	}
	o.write("node.toml", `genesis = "genesis"
		key = "key"
		data = "data"
		listen = "127.0.0.1:0"
		peer-listen = "127.0.0.1:0"
		peers = ["127.0.0.1:1"]
		relay-to = ["127.0.0.0/8", "::1/128"]
		log-level = "error"`)
	return o
}

func (o *operator) write(name, text string) {
	if err := os.WriteFile(name, []byte(text), 0o644); err != nil {
		o.t.Fatal(err)
	}
}

// expect runs a command line, and returns its output and error, in which it expects some text.
func (o *operator) expect(line, want string) string {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), time.Minute) // in case a node does start
	defer cancel()
	var out strings.Builder
	if err := run(ctx, strings.Fields(line), &out); err != nil {
		fmt.Fprint(&out, err)
	}
	if !strings.Contains(out.String(), want) {
		o.t.Errorf("kestrel %s gave %q, want %q", line, &out, want)
	}
	return out.String()
}

// editRow changes a row of the data folder, which is in use meanwhile.
func (o *operator) editRow(table store.Table, n uint64, edit func(row []byte)) {
	s, err := store.Open("data", o.Genesis.Network.ID)
	if err != nil {
		o.t.Fatal(err)
	}
	row, err := s.Get(table, n)
	edit(row)
	s.Put(table, n, row)
	s.Commit()
	if err := errors.Join(err, s.Close()); err != nil {
		o.t.Fatal(err)
	}
}

func TestAWrongSetUpIsExplainedAndLosesNothing(t *testing.T) {
	o := newOperator(t)
	o.write("accounts.csv", fmt.Sprintf("address,balance\n%v,1\n", o.Address(0)))
	o.expect(fmt.Sprintf("genesis other --name other --accounts accounts.csv --validators %#x", o.ValidatorKeys[0].Public()), "chain id")
	for _, node := range []string{"validator --config node.toml", "reader --genesis genesis --data data --listen 127.0.0.1:0 --seeds http://127.0.0.1:1"} {
		o.expect(node+" --genesis other", "belongs to another chain")
		o.editRow(store.Headers, 1, func([]byte) { o.expect(node, "another node is using the data folder") })
		marker := filepath.Join("data", "rows", "marker.format-version.999999.999")
		o.write(marker, "")
		o.expect(node, "written by a newer version")
		if err := os.Remove(marker); err != nil {
			t.Fatal(err)
		}
		o.expect(node+" --data new --tls-cert node.toml --tls-key node.toml", "open to other users")
		o.expect(node+" --limit-waits=-1", "negative")
	}
	o.expect("verify --genesis genesis --data data", "verified 1 blocks: 1 payments")

	o.editRow(store.Wholes, 1, func(row []byte) { row[len(row)-1] ^= 1 })
	err := run(t.Context(), strings.Fields("verify --genesis genesis --data data"), io.Discard)
	if exit, _ := errors.AsType[exitError](err); exit.code != exitFalseChain {
		t.Errorf("a false chain gave %v", err)
	}
}

// Go exits with 2 after a panic or a fatal error.
func TestAValidatorDoesNotStartWithoutAPlaceForItsRecord(t *testing.T) {
	newOperator(t).expect("validator --config node.toml --record-dir node.toml/record", "set --record-dir")
}

func TestTheUnitRestartsAServiceAfterAnythingButAMistakeInItsSettings(t *testing.T) {
	realclock.Need()
	unit, err := os.ReadFile("../../deploy/kestrel@.service")
	if err != nil {
		t.Fatal(err)
	}
	givesUp := strings.Fields(regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)$`).FindStringSubmatch(string(unit))[1])
	if slices.Contains(givesUp, "2") {
		t.Error("the unit gives up after a panic")
	}
	o := newOperator(t)
	o.write("accounts.csv", fmt.Sprintf("address,balance\n%v,1\n", o.Address(0)))
	o.expect(fmt.Sprintf("genesis other --name other --accounts accounts.csv --validators %#x", o.ValidatorKeys[0].Public()), "chain id")
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	const validator, reader = "validator --config node.toml ", "reader --genesis genesis --data data --listen 127.0.0.1:0 --seeds http://127.0.0.1:1 "
	for line, mistake := range map[string]bool{
		"validator --config missing.toml":                      true,
		"index --no-such-flag":                                 true,
		validator + "--key missing":                            true,
		validator + "--key node.toml":                          true,
		validator + "--genesis missing":                        true,
		validator + "--genesis other":                          true,
		validator + "--peers 127.0.0.1:1,127.0.0.1:2":          true,
		validator + "--peer-listen 7500":                       true,
		validator + "--peer-listen 127.0.0.1:port":             true,
		validator + "--peers v0.example.com":                   true,
		validator + "--debug-listen 6060":                      true,
		validator + "--metrics-listen 9740":                    true,
		validator + "--peer-listen " + taken.Addr().String():   false,
		validator + "--listen 7400":                            true,
		reader + "--seeds nowhere":                             true,
		reader + "--retain=-1h":                                true,
		reader + "--limit-waits=-1":                            true,
		reader + "--data new --tls-cert missing --tls-key key": true,
		reader + "--listen " + taken.Addr().String():           false,
		validator + "--listen " + taken.Addr().String():        false,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second) // in case a node does start
		err, status := run(ctx, strings.Fields(line), io.Discard), exitFailure
		cancel()
		if exit, ok := errors.AsType[exitError](err); ok {
			status = exit.code
		}
		if slices.Contains(givesUp, strconv.Itoa(status)) != mistake {
			t.Errorf("kestrel %s exits with %d: %v", line, status, err)
		}
	}
}

func TestAMistakeIsToldWhatToDoInstead(t *testing.T) {
	o := newOperator(t)
	for line, want := range map[string]string{
		"act draft validators --out a.act --rekey 0x12":              `--rekey: "0x12" must be N=KEY, where N is a validator's number`,
		"act draft validators --out a.act --rekey 1=0x12":            "--rekey: validator 1: ",
		"act draft validators --out a.act --move one=host:7500":      `--move: "one=host:7500" must be N=HOST:PORT`,
		"act draft validators --out a.act --move 1=a:1 --move 1=b:1": "--move: validator 1 is named twice",
		"validator --config node.toml --clock-drift 50001":           "--clock-drift must be at most",
		"status --node-token kestrel_" + strings.Repeat("A", 26):     "name the file that holds the key or token",
	} {
		o.expect(line, want)
	}
}

func TestAMisplacedKeyIsNotRepeated(t *testing.T) {
	o := newOperator(t)
	secret := chain.Hash(o.ValidatorKeys[0].Seed()).String()
	for line, want := range map[string]string{
		"validator --config node.toml --key " + secret: "never the secret itself",
		"validator --config key":                       "not TOML",
	} {
		if out := o.expect(line, want); strings.Contains(out, secret[2:10]) {
			t.Errorf("got %q", out)
		}
	}
}

func TestATokenInAURLIsNotRepeated(t *testing.T) {
	o := newOperator(t)
	const url = " http://x:kestrel_SECRET@127.0.0.1:1"
	for _, line := range []string{"status --node", "status --json --node", "reader --genesis genesis --data r --listen 127.0.0.1:0 --seeds"} {
		if out := o.expect(line+url, "127.0.0.1:1"); strings.Contains(out, "SECRET") {
			t.Errorf("got %q", out)
		}
	}
}

func TestAFlagWinsOverTheEnvironmentAndThatOverTheFile(t *testing.T) {
	o := newOperator(t)
	o.write("reader.toml", `genesis = "file"
		data = "file"
		advertise = "file"
		seeds = ["a", "b"]
		limit-source-rate = 7
		limit-read-patience = "3s"`)
	t.Setenv("KESTREL_CONFIG", "reader.toml")
	t.Setenv("KESTREL_GENESIS", "environment")
	t.Setenv("KESTREL_DATA", "environment")
	t.Setenv("KESTREL_LIMIT_WAITS", "9")
	var parsed commands
	if _, err := kong.Must(&parsed, kong.PostBuild(nameVariables)).Parse([]string{"reader", "--genesis", "flag"}); err != nil {
		t.Fatal(err)
	}
	r := parsed.Reader
	got := fmt.Sprintln(r.Genesis, r.Data, r.Advertise, r.Seeds, r.Limits.SourceRate, r.Limits.ReadPatience, r.Limits.Waits, r.Retain)
	if want := "flag environment file [a b] 7 3s 9 1h0m0s\n"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	for text, want := range map[string]string{`sedes = ["a"]`: `no setting "sedes"`, "retain = 24": "missing unit", "retain = 720.0": "missing unit",
		`config = "other.toml"`: "cannot name another"} {
		o.write("reader.toml", text)
		o.expect("reader", want)
	}
	o.write("reader.toml", "")
	o.expect("reader --config reader.toml --config reader.toml", "given twice")
}

func TestAnEmptyVariableClearsNoSetting(t *testing.T) {
	o := newOperator(t)
	var parsed commands
	parse := func(text string, args ...string) error {
		o.write("index.toml", text)
		_, err := kong.Must(&parsed, kong.PostBuild(nameVariables)).Parse(append([]string{"index", "--config", "index.toml"}, args...))
		return err
	}
	for _, name := range []string{"ACCESS", "LISTEN", "DATABASE"} {
		t.Setenv("KESTREL_"+name, "")
	}
	if err := parse(`access = "file"`); err == nil || !strings.Contains(err.Error(), "KESTREL_ACCESS is empty") {
		t.Errorf("against the file it gives %v, and access is %q", err, parsed.Index.Access)
	}
	if err := parse(`access = "file"`, "--access", "flag"); err != nil || parsed.Index.Access != "flag" {
		t.Errorf("under a flag it gives %v, and access is %q", err, parsed.Index.Access)
	}
	if err := parse(`access = ""`); err != nil || parsed.Index.Listen != "127.0.0.1:7600" || parsed.Index.Database != "kestrel-index.db" {
		t.Errorf("against the defaults it gives %v, the address %q and the database %q", err, parsed.Index.Listen, parsed.Index.Database)
	}
}

func TestListsMayHaveSpacesAndNumbers(t *testing.T) {
	o := newOperator(t)
	parse := func(text string, args ...string) *commands {
		parsed := new(commands)
		o.write("list.toml", "genesis = 'genesis'\ndata = 'data'\n"+text)
		if _, err := kong.Must(parsed, kong.PostBuild(nameVariables), kong.PostBuild(trimLists)).Parse(append(args, "--config", "list.toml")); err != nil {
			t.Errorf("%q with %q: %v", args, text, err)
		}
		return parsed
	}
	for _, parsed := range []*commands{parse("peer-listen = ':1'\nkey = 'key'\npeers = 'a:1, b:2'", "validator"), parse("peer-listen = ':1'\nkey = 'key'", "validator", "--peers", "a:1 , b:2 ")} {
		if got := parsed.Validator.Peers; !slices.Equal(got, []string{"a:1", "b:2"}) {
			t.Errorf("the peers are %q", got)
		}
	}
	if got := parse("parents = ['http://a']\nslices = [0, 1, '2']", "sliced").Sliced.Slices; !slices.Equal(got, []string{"0", "1", "2"}) {
		t.Errorf("the slices are %q", got)
	}
}

func TestAGenesisRefusesAnEmptyListOfOperators(t *testing.T) {
	o := newOperator(t)
	o.write("accounts.csv", fmt.Sprintf("address,balance\n%v,1\n", o.Address(0)))
	line := fmt.Sprintf("genesis other --name other --accounts accounts.csv --validators %#x", o.ValidatorKeys[0].Public())
	o.expect(line+" --operators=", "--operators is empty")
	o.expect(line, "operators   0")
}

func TestAGenesisIsAssembledFromPublicFacts(t *testing.T) {
	o := newOperator(t)
	line := fmt.Sprintf("genesis again --name test --accounts accounts.csv --validators %#x", o.ValidatorKeys[0].Public())
	line += " --currency XTS --reserve 0 --free-accounts-per-day 0"
	for _, key := range o.OperatorKeys {
		line += fmt.Sprintf(" --operators %#x", key.Public())
	}
	accounts := strings.NewReplacer("A", o.Address(0).String(), "B", o.Address(1).String()).Replace
	for text, want := range map[string]string{
		"A,100\n":                        "no column is named address or balance",
		"address,balance\n":              "no accounts",
		"address,balance\nA,1\nB,-1\n":   "line 3",
		"address,balance\nA,1\nA,2\n":    "repeated",
		"address,balance\nA,1\n0x12,2\n": "line 3",
	} {
		o.write("accounts.csv", accounts(text))
		o.expect(line, want)
	}
	o.write("accounts.csv", accounts("address,balance\nB, 100\nA,100.00\n"))
	o.expect(strings.Replace(line, "again", "first", 1)+" --protocol 1", o.Genesis.Network.ID.String())
	latest := chaintest.NewNetworkIn(chain.LatestProtocol, len(o.ValidatorKeys), len(o.AccountKeys), 0)
	terms := latest.Genesis.Network.Genesis
	terms.BeginBy = 1893456000
	dated, err := chain.NewNetwork(terms.WithFile(terms.FileHash))
	succeed(t, err)
	o.expect(line+" --begin-by 2030-01-01 --protocol 3", "no last day")
	o.expect(line+" --begin-by 2030-01-01", dated.ID.String())
	o.expect(line, "exists")
}

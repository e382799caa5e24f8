// These tests hold the structure that README.md describes. They read
// the source, for every platform, and leave out test files.
package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "kestrel/"

// layers lists, for each layer, the others that it may import.
var layers = map[string][]string{
	"chain":                {},
	"api":                  {"chain"},
	"internal/apischema":   {"chain", "api"},
	"internal/table":       {"chain"},
	"internal/state":       {"chain", "api", "internal/textfile", "internal/table", "internal/dial"},
	"internal/protocol":    {"chain", "api", "internal/state"},
	"internal/textfile":    {},
	"internal/apdu":        {},
	"internal/wait":        {},
	"internal/dial":        {},
	"internal/hsm":         {},
	"internal/redact":      {},
	"internal/suspend":     {},
	"internal/version":     {"chain"},
	"internal/access":      {"chain", "api", "internal/table", "internal/textfile", "internal/wait"},
	"internal/limit":       {"internal/wait"},
	"internal/retry":       {"chain", "api"},
	"internal/verdict":     {"chain"},
	"internal/clienttrace": {"chain", "api"},
	"internal/transport":   {"chain", "internal/wait", "internal/limit", "internal/dial"},
	"client":               {"chain", "api", "internal/wait", "internal/redact", "internal/retry", "internal/verdict", "internal/clienttrace", "internal/transport", "internal/dial", "internal/state/keyfile", "internal/state/fsync", "internal/apdu"},
	"internal/node":        {"chain", "api", "internal/apischema", "internal/state", "internal/protocol", "internal/wait", "internal/limit", "internal/redact", "internal/access", "internal/suspend", "internal/version", "internal/transport", "client", "internal/dial"},
	"internal/index":       {"chain", "api", "internal/apischema", "internal/wait", "internal/limit", "internal/redact", "internal/access", "internal/suspend", "internal/version", "internal/retry", "client", "internal/dial"},
	"internal/lab":         {"chain", "api", "internal/textfile", "internal/state", "internal/protocol", "internal/wait", "internal/access", "internal/transport", "internal/retry", "internal/clienttrace", "client", "internal/node", "internal/index", "web", "maps", "scenarios"},
	"internal/cli":         {"chain", "api", "internal/textfile", "internal/table", "internal/state", "internal/protocol", "internal/wait", "internal/redact", "internal/access", "internal/version", "internal/transport", "internal/retry", "client", "internal/hsm", "internal/node", "internal/index", "web", "internal/dial"},
	"cmd":                  {"chain", "api", "internal", "client", "web"},
	"examples":             {"chain", "api", "client"},
	"sdk":                  {"chain", "api", "client"},
	"release":              {},
	"maps":                 {},
	"scenarios":            {},
	"web":                  {},
}

// pure code gets the time, its messages and its disk from its caller, so a simulation can run it.
var pure = []string{"chain", "api", "internal/state/ancestry", "internal/state/indexrow", "internal/state/ledger", "internal/state/prints", "internal/state/receiptblock", "internal/state/replica", "internal/state/slicing", "internal/state/spare", "internal/protocol", "internal/retry", "internal/verdict", "internal/apdu"}

var (
	impureImports = []string{"net", "os", "syscall", "io/fs", "io/ioutil", "context", "crypto/rand", "crypto/tls", "golang.org/x/sys", "golang.org/x/sync"}
	clockReadings = []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	seededRandom  = []string{"Rand", "New", "NewPCG", "ChaCha8", "NewChaCha8"}
)

func TestLayersPointOneWay(t *testing.T) {
	for _, f := range sources(t) {
		own := ""
		for layer := range layers {
			if within(f.path, layer) {
				own = layer
			}
		}
		if own == "" {
			t.Errorf("%s is in no layer", f.path)
		}
		for _, target := range f.ours() {
			if !within(target, own) && !within(target, layers[own]...) {
				t.Errorf("%s imports %s, which %s may not", f.path, target, own)
			}
		}
	}
}

func TestPureCodeHasNoSocketsFilesClocksGoroutinesOrGlobalRandomness(t *testing.T) {
	for _, f := range sources(t, pure...) {
		for _, target := range f.imports {
			if within(target, impureImports...) && !isForSignatures(f.path, target) {
				t.Errorf("%s imports %s", f.path, target)
			}
		}
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			if _, ok := node.(*ast.GoStmt); ok {
				t.Errorf("%s starts a goroutine", f.path)
			}
			switch from, name := f.reference(node); {
			case from == "time" && slices.Contains(clockReadings, name),
				from == "sync" && name == "WaitGroup",
				within(from, "math/rand") && !slices.Contains(seededRandom, name):
				t.Errorf("%s uses %s.%s", f.path, from, name)
			}
			return true
		})
	}
}

// A batch of signatures needs secret weights and the processor's features. Neither changes a verdict.
func isForSignatures(path, target string) bool {
	return within(path, "chain/internal/wide") && within(target, "crypto/rand", "golang.org/x/sys/cpu")
}

// A node reads the wall clock only through daemon.Settings.Now, so that a devnet can set it wrong. Everywhere
// else, time.Now is for measuring intervals on the monotonic clock. This finds the usual ways to mix them up.
func TestNodesReadTheWallClockInOnePlace(t *testing.T) {
	for _, f := range sources(t, "internal/node", "internal/state") {
		callsTime := func(node ast.Node, names ...string) bool {
			call, ok := node.(*ast.CallExpr)
			if !ok {
				return false
			}
			from, name := f.reference(call.Fun)
			return from == "time" && slices.Contains(names, name)
		}
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			call, ok := node.(*ast.CallExpr)
			if !ok || len(call.Args) > 1 {
				return true
			}
			from, name := f.reference(call.Fun)
			method, _ := call.Fun.(*ast.SelectorExpr)
			switch {
			case method != nil && strings.HasPrefix(method.Sel.Name, "Unix") && callsTime(method.X, "Now"):
				t.Errorf("%s calls time.Now().%s", f.path, method.Sel.Name)
			case len(call.Args) == 0:
			case from == module+"chain" && callsTime(call.Args[0], "Now"):
				t.Errorf("%s calls chain.%s(time.Now())", f.path, name)
			case callsTime(call, "Since", "Until"):
				// A time that was computed, from a slot or a number, has no monotonic reading.
				if _, computed := call.Args[0].(*ast.CallExpr); computed {
					t.Errorf("%s calls time.%s on a computed time, and not on a saved time.Now()", f.path, name)
				}
			}
			return true
		})
	}
}

// A checker that ran the ledger would agree with the ledger's mistakes.
func TestTheCheckerSharesNoCodeWithTheNodes(t *testing.T) {
	judges := []string{"internal/lab/check", "internal/lab/history", "internal/lab/reference"}
	for _, f := range sources(t, judges...) {
		for _, target := range f.ours() {
			if !within(target, "chain", "api") && !within(target, judges...) {
				t.Errorf("%s imports %s", f.path, target)
			}
		}
	}
}

// A program that knew the tests' kind of payment would accept blocks that the protocol does not.
func TestOnlyTestsAddKindsOfPayment(t *testing.T) {
	for _, f := range sources(t, "cmd", "client", "internal") {
		if slices.Contains(f.ours(), "internal/lab/kindtest") {
			t.Errorf("%s imports kindtest", f.path)
		}
	}
}

// Another module cannot name an internal type.
func TestTheClientExposesNothingInternal(t *testing.T) {
	for _, f := range sources(t, "client") {
		ast.FileExports(f.syntax)
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			if from, name := f.reference(node); within(from, module+"internal") {
				t.Errorf("%s exposes %s.%s", f.path, from, name)
			}
			_, isBody := node.(*ast.BlockStmt)
			return !isBody
		})
	}
}

func TestTheMapNamesEveryInternalPackage(t *testing.T) {
	page, err := os.ReadFile("README.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range sources(t, "internal") {
		if name := f.syntax.Name.Name; !regexp.MustCompile(`(?m)^\| [^|]*[/\x60]` + name + `\x60`).Match(page) {
			t.Errorf("no table in internal/README.md has the package of %s", f.path)
		}
	}
}

type source struct {
	path    string // from the repository's root
	syntax  *ast.File
	imports map[string]string // by the name that the file uses
}

// sources parses the Go files below some folders, or all of them.
func sources(t *testing.T, folders ...string) (files []source) {
	t.Helper()
	if len(folders) == 0 {
		folders = []string{"."}
	}
	for _, folder := range folders {
		err := fs.WalkDir(os.DirFS(".."), folder, func(name string, entry fs.DirEntry, err error) error {
			switch {
			case err != nil:
				return err
			case entry.IsDir() && name != "." && (entry.Name() == "node_modules" || entry.Name() == "testdata" || entry.Name()[0] == '.'):
				return fs.SkipDir
			case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
				return nil
			}
			f, err := parse(name)
			files = append(files, f)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func parse(name string) (source, error) {
	syntax, err := parser.ParseFile(token.NewFileSet(), path.Join("..", name), nil, parser.SkipObjectResolution)
	if err != nil {
		return source{}, err
	}
	f := source{path: name, syntax: syntax, imports: map[string]string{}}
	for _, spec := range syntax.Imports {
		target, _ := strconv.Unquote(spec.Path.Value)
		local := path.Base(strings.TrimSuffix(target, "/v2"))
		if spec.Name != nil && spec.Name.Name != "_" {
			local = spec.Name.Name
		}
		f.imports[local] = target
	}
	return f, nil
}

// ours returns the file's imports from this repository, as folders.
func (f source) ours() (folders []string) {
	for _, target := range f.imports {
		if folder, ok := strings.CutPrefix(target, module); ok {
			folders = append(folders, folder)
		}
	}
	return folders
}

// reference returns the package and name in an expression such as time.Now, or nothing.
func (f source) reference(node ast.Node) (from, name string) {
	if selector, ok := node.(*ast.SelectorExpr); ok {
		if local, ok := selector.X.(*ast.Ident); ok {
			return f.imports[local.Name], selector.Sel.Name
		}
	}
	return "", ""
}

func within(name string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(name+"/", folder+"/") })
}

package validator

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/state/store"
)

var saveLayout = flag.Bool("save-layout", false, "list the layout of the present format in testdata/layouts")

// A stored folder shows that old rows are still read. It cannot show that a build writes rows which an older one would misread, or hold every kind of row.
// So each format has a list of its tables, its special rows and its decoders, which is taken from the source.
//
// If this fails, raise the store's formatVersion, and add its list with: go test -run TestTheLayout -save-layout
// Edit the present list only after a renaming, for a type that never reaches a disk, or for a new row that older builds never read and can do without.
func TestTheLayoutChangesOnlyWithTheFormat(t *testing.T) {
	const root = "../../../"
	layout := []string{"tables: " + constantsFrom(root+"internal/state/store/engine.go", "identity"), "tables of the folder: " + constantsFrom(root+"internal/state/store/engine.go", "uploads"),
		"rows of Purpose: " + constantsFrom(root+"internal/state/replica/purpose.go", "purposeRow")}
	for _, dir := range []string{"chain", "internal/state/ledger", "internal/state/receiptblock", "internal/state/replica", "internal/protocol/chainlog"} {
		layout = append(layout, decodersIn(root+dir)...)
	}
	path := fmt.Sprintf("testdata/layouts/%d.txt", store.Format())
	if *saveLayout {
		if err := os.WriteFile(path, []byte(strings.Join(layout, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	// A new type can reach a disk only through a line that is listed.
	for line := range strings.Lines(string(must(os.ReadFile(path)))) {
		if !slices.Contains(layout, strings.TrimSpace(line)) {
			t.Errorf("the format is still %d, but this has changed: %s", store.Format(), line)
		}
	}
}

func parseSource(path string) *ast.File {
	return must(parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution))
}

// constantsFrom lists the group of constants that begins with a name.
func constantsFrom(path, first string) string {
	var names []string
	for _, declaration := range parseSource(path).Decls {
		if group, ok := declaration.(*ast.GenDecl); ok && group.Tok == token.CONST && group.Specs[0].(*ast.ValueSpec).Names[0].Name == first {
			for _, spec := range group.Specs {
				names = append(names, spec.(*ast.ValueSpec).Names[0].Name)
			}
		}
	}
	return strings.Join(names, " ")
}

// decodersIn has a line for each of a package's functions that take a Decoder, which says what that reads, in order.
func decodersIn(dir string) (lines []string) {
	for _, path := range must(filepath.Glob(dir + "/*.go")) {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		for _, declaration := range parseSource(path).Decls {
			f, ok := declaration.(*ast.FuncDecl)
			if !ok || f.Type.Params.NumFields() == 0 || !strings.HasSuffix(types.ExprString(f.Type.Params.List[0].Type), "Decoder") || f.Type.Params.List[0].Names == nil {
				continue
			}
			name := f.Name.Name
			if f.Recv != nil {
				name = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*") + "." + name
			}
			lines = append(lines, strings.Join(append([]string{filepath.Base(dir) + "." + name + ":"}, readsOf(f.Body, f.Type.Params.List[0].Names[0].Name)...), " "))
		}
	}
	slices.Sort(lines)
	return lines
}

// readsOf names the decoder's methods that a function calls, and the functions that it hands the decoder to.
func readsOf(body *ast.BlockStmt, decoder string) (reads []string) {
	ast.Inspect(body, func(node ast.Node) bool {
		if call, ok := node.(*ast.CallExpr); ok {
			callee := types.ExprString(call.Fun)
			name := callee[strings.LastIndex(callee, ".")+1:]
			handed := len(call.Args) > 0 && types.ExprString(call.Args[0]) == decoder
			if handed || callee == decoder+"."+name && name != "Require" && name != "Failed" {
				reads = append(reads, name)
			}
		}
		return true
	})
	return reads
}

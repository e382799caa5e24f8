package replica

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"testing"
)

// A read node that follows only some accounts has no ledger, so nothing in a Chain may reach for one.
func TestNoMethodOfTheChainTouchesALedger(t *testing.T) {
	halfWithoutLedger := []string{"Chain", "chainWriter", "Epochs", "Forks", "Ending", "Seals", "Handovers", "view"}
	files, _ := filepath.Glob("*.go")
	checked := 0
	for _, path := range files {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for _, declaration := range file.Decls {
			if method, ok := declaration.(*ast.FuncDecl); ok && slices.Contains(halfWithoutLedger, receiverOf(method)) {
				checked++
				for node := range ast.Preorder(method) {
					if name, ok := node.(*ast.Ident); ok && slices.Contains([]string{"ledger", "layer", "parties", "Reader", "Writer"}, name.Name) {
						t.Errorf("%s.%s uses %s", receiverOf(method), method.Name, name)
					}
				}
			}
		}
	}
	if checked < 50 {
		t.Fatalf("only %d methods were found", checked)
	}
}

func receiverOf(function *ast.FuncDecl) string {
	if function.Recv != nil {
		if pointer, ok := function.Recv.List[0].Type.(*ast.StarExpr); ok {
			if name, ok := pointer.X.(*ast.Ident); ok {
				return name.Name
			}
		}
	}
	return ""
}

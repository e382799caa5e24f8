package internal_test

import (
	"go/ast"
	"slices"
	"testing"
)

// Package net waits for the first of several name servers or addresses, and package dial does not.
func TestProgramsResolveNamesInOnePlace(t *testing.T) {
	resolving := []string{"Dial", "DialTimeout", "DefaultResolver", "Resolver", "LookupHost", "LookupIP"}
	for _, f := range sources(t, "client", "internal") {
		if within(f.path, "internal/dial", "internal/lab") {
			continue
		}
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			if from, name := f.reference(node); from == "net" && slices.Contains(resolving, name) || from == "crypto/tls" && (name == "Dial" || name == "Dialer") {
				t.Errorf("%s uses %s.%s", f.path, from, name)
			}
			if from, name := f.reference(node); from == "net/http" && slices.Contains([]string{"DefaultClient", "Get", "Head", "Post", "PostForm"}, name) {
				t.Errorf("%s uses http.%s", f.path, name)
			}
			literal, ok := node.(*ast.CompositeLit)
			if !ok {
				return true
			}
			if from, name := f.reference(literal.Type); from == "net/http" && name == "Transport" && !slices.ContainsFunc(literal.Elts, func(field ast.Expr) bool {
				return field.(*ast.KeyValueExpr).Key.(*ast.Ident).Name == "DialContext"
			}) {
				t.Errorf("%s has an http.Transport without a DialContext", f.path)
			}
			return true
		})
	}
}

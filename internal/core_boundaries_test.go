// These tests hold the diagram in README.md, of which part of a validator's core may influence which.
package internal_test

import (
	"go/ast"
	"path"
	"slices"
	"strings"
	"testing"
)

const protocol = "internal/protocol/"

// parts lists, for each part of the core, the packages of internal/protocol that it may import. Only consensus may import them all.
var parts = map[string][]string{
	"wire":      {},
	"chaintime": {},
	"raftlog":   {},
	"lane":      {},
	"spread":    {},
	"env":       {"wire", "chaintime"},
	"chainlog":  {"env", "wire", "raftlog", "lane"},
	"health":    {"env", "wire", "chaintime"},
	"recovery":  {"wire", "raftlog", "chainlog"},
	"election":  {"env", "wire", "raftlog", "chainlog", "health", "recovery"},
	"mempool":   {"env", "wire", "lane", "spread", "chainlog", "health"},
	"catchup":   {"env", "chainlog", "health"},
	"admission": {"health"},
}

func TestThePartsOfTheCoreImportOnlyWhatMayInfluenceThem(t *testing.T) {
	for part, allowed := range parts {
		for _, f := range sources(t, protocol+part) {
			for _, target := range f.ours() {
				if name, ok := strings.CutPrefix(target, protocol); ok && !slices.Contains(allowed, name) {
					t.Errorf("%s imports %s, which %s may not", f.path, name, part)
				}
			}
		}
	}
}

// detectorFiles hold the failure detector. The rest of package health measures and judges the load.
var detectorFiles = []string{"detector.go", "peer.go", "route.go", "silence.go", "stalls.go", "credit.go"}

func TestLoadDoesNotReachFailureDetection(t *testing.T) {
	var detector []source
	aboutLoad := map[string]bool{}
	for _, f := range sources(t, protocol+"health") {
		if slices.Contains(detectorFiles, path.Base(f.path)) {
			detector = append(detector, f)
			continue
		}
		for _, name := range declaredNames(f.syntax) {
			aboutLoad[name] = true
		}
	}
	if len(detector) != len(detectorFiles) || !aboutLoad["Monitor"] {
		t.Fatal("package health has been rearranged: bring this test up to date")
	}
	for _, f := range detector {
		var inspect func(ast.Node) bool
		inspect = func(node ast.Node) bool {
			switch node := node.(type) {
			case *ast.SelectorExpr: // a field, a method or another package's name
				ast.Inspect(node.X, inspect)
				return false
			case *ast.KeyValueExpr:
				ast.Inspect(node.Value, inspect)
				return false
			case *ast.Ident:
				if aboutLoad[node.Name] {
					t.Errorf("%s uses %s, which is about load", f.path, node.Name)
				}
			}
			return true
		}
		ast.Inspect(f.syntax, inspect)
	}
	for _, f := range sources(t, protocol+"election") {
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			if from, name := f.reference(node); from == module+protocol+"health" && aboutLoad[name] {
				t.Errorf("%s uses health.%s, which is about load", f.path, name)
			}
			if field, ok := node.(*ast.StructType); ok && slices.ContainsFunc(field.Fields.List, holdsFunction) {
				t.Errorf("%s has a struct with a function in it, through which anything could be passed in", f.path)
			}
			return true
		})
	}
}

func holdsFunction(field *ast.Field) bool {
	_, ok := field.Type.(*ast.FuncType)
	return ok
}

// delays are the measurements that package health exports, for its messages, for admission and for the metrics.
var delays = []string{"Backlog", "Lateness", "SharedLateness", "LaneDelay", "Unconfirmed", "Queued", "Held"}

func TestOnlyHealthReadsDelays(t *testing.T) {
	for _, f := range sources(t, strings.TrimSuffix(protocol, "/")) {
		if within(f.path, protocol+"health", protocol+"admission") {
			continue
		}
		ast.Inspect(f.syntax, func(node ast.Node) bool {
			selector, ok := node.(*ast.SelectorExpr)
			if ok && (slices.Contains(delays, selector.Sel.Name) || selector.Sel.Name == "Figures" && path.Base(f.path) != "view.go") {
				t.Errorf("%s reads %s: ask package health for a verdict instead", f.path, selector.Sel.Name)
			}
			return true
		})
	}
}

// A type with more has several jobs, and the boundaries between its files hide nothing.
func TestNoTypeOfTheProtocolHasOverSixtyMethods(t *testing.T) {
	methods := map[string]int{}
	for _, f := range sources(t, strings.TrimSuffix(protocol, "/")) {
		for _, declaration := range f.syntax.Decls {
			if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv != nil {
				receiver := function.Recv.List[0].Type
				if pointer, ok := receiver.(*ast.StarExpr); ok {
					receiver = pointer.X
				}
				if name, ok := receiver.(*ast.Ident); ok {
					methods[f.syntax.Name.Name+"."+name.Name]++
				}
			}
		}
	}
	for name, count := range methods {
		if count > 60 {
			t.Errorf("%s has %d methods", name, count)
		}
	}
}

// declaredNames returns a file's types, functions, constants and variables, but not its methods.
func declaredNames(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		if function, ok := declaration.(*ast.FuncDecl); ok && function.Recv == nil {
			names = append(names, function.Name.Name)
		}
		if group, ok := declaration.(*ast.GenDecl); ok {
			for _, spec := range group.Specs {
				switch spec := spec.(type) {
				case *ast.TypeSpec:
					names = append(names, spec.Name.Name)
				case *ast.ValueSpec:
					for _, name := range spec.Names {
						names = append(names, name.Name)
					}
				}
			}
		}
	}
	return names
}

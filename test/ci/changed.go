package main

import (
	"bytes"
	"errors"
	"go/ast"
	"go/parser"
	"go/printer"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// changedTests returns the tests that are new or changed since a commit, each as "package Test". It reads the working tree.
// A test has changed if it, or something in its own file that it reaches, differs in more than comments and layout.
// Helpers in other files do not count, since a change to one of those would select its whole package.
func changedTests(commit string) (map[string]bool, error) {
	changed, err := output("git", "diff", "-z", "--name-only", "--no-renames", "--diff-filter=a", commit, "--", "*_test.go")
	if err != nil {
		return nil, err
	}
	added, err1 := output("git", "diff", "-z", "--name-only", "--no-renames", "--diff-filter=A", commit, "--", "*_test.go")
	untracked, err2 := output("git", "ls-files", "-z", "--others", "--exclude-standard", "*_test.go")
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	paths := func(list ...[]byte) []string {
		return strings.FieldsFunc(string(bytes.Join(list, nil)), func(r rune) bool { return r == 0 })
	}
	before := map[string]bool{} // By package, so that a test which has only moved to another file is not new.
	for _, path := range paths(changed) {
		source, err := output("git", "show", commit+":"+path)
		if err != nil {
			return nil, err
		}
		decls, _ := declarations(path, source) // If it did not parse, all of it is new.
		for _, d := range decls {
			before[filepath.Dir(path)+" "+d.text] = true
		}
	}
	tests := map[string]bool{}
	for _, path := range paths(changed, added, untracked) {
		source, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		decls, unparsed := declarations(path, source)
		if err := errors.Join(err, unparsed); err != nil {
			return nil, err
		}
		mentions, found := mentionedBy{}, map[string]bool{}
		for _, d := range decls {
			mentions.note(d.name, d.node)
		}
		for _, d := range decls {
			if !before[filepath.Dir(path)+" "+d.text] {
				mentions.reaching(d.name, found)
			}
		}
		for name := range found {
			tests[filepath.Dir(path)+" "+name] = true
		}
	}
	return tests, nil
}

// A declaration is a function, a type, a variable or a constant of a file.
type declaration struct {
	name string
	node ast.Node
	text string // Without comments and layout.
}

func declarations(path string, source []byte) (all []declaration, err error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	add := func(node ast.Node, names ...*ast.Ident) {
		var text strings.Builder
		err = errors.Join(err, printer.Fprint(&text, token.NewFileSet(), node))
		for _, name := range names {
			all = append(all, declaration{name.Name, node, text.String()})
		}
	}
	for _, decl := range file.Decls {
		switch decl := decl.(type) {
		case *ast.FuncDecl:
			add(decl, decl.Name)
		case *ast.GenDecl:
			for _, spec := range decl.Specs {
				switch spec := spec.(type) {
				case *ast.TypeSpec:
					add(spec, spec.Name)
				case *ast.ValueSpec:
					add(spec, spec.Names...)
				}
			}
		}
	}
	return all, err
}

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const module = "github.com/terntables/tern"

// A goPackage is read from its source, so that the whole queue is known before anything is compiled.
type goPackage struct {
	dir     string // From the module's root.
	tests   []goTest
	imports map[string]bool // Of its tests, named like dir.
	uses    map[string]bool // The names of testkit that its tests mention.
}

type goTest struct {
	name  string
	calls map[string]bool // The names of testkit that its own body mentions.
	slow  bool
	// fakeClock says that it uses synctest, itself or through the functions of its package's test files.
	fakeClock bool
	clockless bool // It has no use for the real clock, so it loses nothing by waiting for a core.
	random    bool // In the same way, it uses a seed of testkit.
}

// computing has the packages whose code has no deadlines of its own.
var computing = []string{"internal/lsm/", "internal/model/", "internal/storage/storefmt", "internal/tabletserver/backpressure"}

// testName is go test's rule.
var testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

func listPackages() (packages []goPackage, err error) {
	listing, err := output("go", "list", "-e", "-find", "-json=ImportPath,TestGoFiles,XTestGoFiles", "./...")
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(bytes.NewReader(listing)); decoder.More(); {
		var listed struct {
			ImportPath                string
			TestGoFiles, XTestGoFiles []string
		}
		if err := decoder.Decode(&listed); err != nil {
			return nil, err
		}
		pkg, err := readPackage(dirOf(listed.ImportPath), slices.Concat(listed.TestGoFiles, listed.XTestGoFiles))
		if err != nil {
			return nil, err
		}
		packages = append(packages, pkg)
	}
	return packages, nil
}

func dirOf(importPath string) string {
	if importPath == module {
		return "."
	}
	return strings.TrimPrefix(importPath, module+"/")
}

func readPackage(dir string, files []string) (goPackage, error) {
	pkg := goPackage{dir: dir, imports: map[string]bool{}, uses: map[string]bool{}}
	mentions := mentionedBy{}
	for _, name := range files {
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(dir, name), nil, parser.ParseComments)
		if err != nil {
			return pkg, err
		}
		for _, spec := range file.Imports {
			pkg.imports[dirOf(strings.Trim(spec.Path.Value, `"`))] = true
		}
		noteTestkit(file, pkg.uses)
		mentions.add(file)
		for _, decl := range file.Decls {
			if f, ok := decl.(*ast.FuncDecl); ok && f.Recv == nil && testName.MatchString(f.Name.Name) && f.Name.Name != "TestMain" {
				t := goTest{name: f.Name.Name, calls: map[string]bool{}}
				noteTestkit(f, t.calls)
				t.slow = t.calls["Slow"]
				pkg.tests = append(pkg.tests, t)
			}
		}
		for _, example := range doc.Examples(file) {
			if example.Output != "" || example.EmptyOutput {
				pkg.tests = append(pkg.tests, goTest{name: "Example" + example.Name})
			}
		}
	}
	fake := mentions.reaching("synctest", map[string]bool{})
	random := map[string]bool{}
	for _, name := range []string{"FirstSeed", "Seed", "Rand", "Dice", "N"} {
		if pkg.uses[name] {
			mentions.reaching(name, random)
		}
	}
	timing := map[string]bool{}
	for _, name := range []string{"Sleep", "After", "AfterFunc", "Since", "WithTimeout", "WithDeadline", "NewTimer", "Tick"} {
		mentions.reaching(name, timing)
	}
	computes := slices.ContainsFunc(computing, func(prefix string) bool { return strings.HasPrefix(dir, prefix) })
	for i, t := range pkg.tests {
		pkg.tests[i].clockless = slices.Contains(mentions["synctest"], t.name) || computes && !timing[t.name]
		pkg.tests[i].fakeClock, pkg.tests[i].random = fake[t.name], random[t.name]
	}
	return pkg, nil
}

// mentionedBy has, for each identifier, the functions and methods in which it stands.
type mentionedBy map[string][]string

func (m mentionedBy) add(file *ast.File) {
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok {
			m.note(f.Name.Name, f)
		}
	}
}

func (m mentionedBy) note(name string, code ast.Node) {
	for node := range ast.Preorder(code) {
		if id, ok := node.(*ast.Ident); ok {
			m[id.Name] = append(m[id.Name], name)
		}
	}
}

// reaching adds the functions that mention a name, or that mention one which does.
func (m mentionedBy) reaching(name string, found map[string]bool) map[string]bool {
	for _, f := range m[name] {
		if !found[f] {
			found[f] = true
			m.reaching(f, found)
		}
	}
	return found
}

func noteTestkit(code ast.Node, names map[string]bool) {
	for node := range ast.Preorder(code) {
		if selector, ok := node.(*ast.SelectorExpr); ok {
			if from, ok := selector.X.(*ast.Ident); ok && from.Name == "testkit" {
				names[selector.Sel.Name] = true
			}
		}
	}
}

func output(argv ...string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, &stderr)
	}
	return out, nil
}

// Package docs has no code, only tests that what the documents name exists.
// Package cli does the same for their commands and flags.
package docs

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("..")

func read(t *testing.T, file string) string {
	text, err := fs.ReadFile(repository, file)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func exists(file string) bool {
	_, err := fs.Stat(repository, path.Clean(file))
	return err == nil
}

func glob(patterns ...string) (files []string) {
	for _, pattern := range patterns {
		found, _ := fs.Glob(repository, pattern)
		files = append(files, found...)
	}
	return files
}

// pages leaves out the journal, which speaks of the code as it once was.
func pages() []string {
	return glob("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "docs/*.md", "docs/*/*.md", "examples/*.md", "bench/*.md", "bench/*/README.md", "test/*/README.md", "test/sim/failures.md")
}

var (
	link     = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)]*))?\)`) // Not those with a scheme.
	heading  = regexp.MustCompile(`(?m)^#+ (.*)`)
	unspoken = regexp.MustCompile(`[^\w -]`) // What an anchor leaves out.

	namedFile = regexp.MustCompile("`((?:internal|test|cmd|deploy|docs|journal|examples|bench|tools|\\.ci)/[\\w./@-]*)[` ]")
	qualified = regexp.MustCompile("`([a-z]\\w*)((?:\\.\\w+)+)`")
	bareTest  = regexp.MustCompile("`((?:Test|Benchmark|Fuzz)[A-Z]\\w*)`")
)

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range append(pages(), glob("journal/*.md", "journal/bugs/*.md")...) {
		for _, l := range link.FindAllStringSubmatch(read(t, page), -1) {
			target, anchor := page, l[2]
			if l[1] != "" {
				target = path.Join(path.Dir(page), l[1])
			}
			if !exists(target) {
				t.Errorf("%s links to %s, and there is no such file", page, target)
			} else if anchor != "" && !slices.ContainsFunc(heading.FindAllStringSubmatch(read(t, target), -1), func(h []string) bool {
				return anchor == strings.ReplaceAll(unspoken.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-")
			}) {
				t.Errorf("%s links to %s#%s, and there is no such heading", page, target, anchor)
			}
		}
	}
}

func TestNamedFilesExist(t *testing.T) {
	for _, page := range pages() {
		for _, name := range namedFile.FindAllStringSubmatch(read(t, page), -1) {
			if !exists(name[1]) {
				t.Errorf("%s names %s, and there is no such file", page, name[1])
			}
		}
	}
}

// declared returns every package, every "package.Name" of a function, type, variable
// or field, and every function as ".Name".
func declared(t *testing.T) map[string]bool {
	names := map[string]bool{}
	for _, file := range glob("*.go", "test/*/*.go", "test/*/*/*.go", "internal/*/*.go", "internal/*/*/*.go", "internal/*/*/*/*.go", "internal/*/*/*/*/*.go") {
		parsed, err := parser.ParseFile(token.NewFileSet(), file, read(t, file), parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		pkg := strings.TrimSuffix(parsed.Name.Name, "_test")
		names[pkg] = true
		for node := range ast.Preorder(parsed) {
			var idents []*ast.Ident
			switch n := node.(type) {
			case *ast.FuncDecl:
				idents, names["."+n.Name.Name] = []*ast.Ident{n.Name}, true
			case *ast.TypeSpec:
				idents = []*ast.Ident{n.Name}
			case *ast.ValueSpec:
				idents = n.Names
			case *ast.Field:
				idents = n.Names
			}
			for _, ident := range idents {
				names[pkg+"."+ident.Name] = true
			}
		}
	}
	return names
}

func TestNamedTestsAndIdentifiersExist(t *testing.T) {
	names := declared(t)
	extensions := strings.Fields("go md json jsonl env pem")
	for _, page := range pages() {
		text := read(t, page)
		for _, name := range bareTest.FindAllStringSubmatch(text, -1) {
			if !names["."+name[1]] && name[1] != "TestIamPermissions" { // Which is a call of Bigtable's.
				t.Errorf("%s names %s, and there is no such test", page, name[0])
			}
		}
		for _, name := range qualified.FindAllStringSubmatch(text, -1) {
			pkg := name[1]
			for part := range strings.SplitSeq(name[2][1:], ".") {
				ours := names[pkg] && !slices.Contains(extensions, part) || strings.HasPrefix(part, "Test")
				if ours && !names[pkg+"."+part] {
					t.Errorf("%s names %s, and package %s has no %s", page, name[0], pkg, part)
				}
			}
		}
	}
}

func TestTheKnownIssuesAreTheExpectedFailures(t *testing.T) {
	_, issues, _ := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	listed, tested := map[string]bool{}, map[string]bool{}
	for _, line := range regexp.MustCompile(`(?m)^- B(\d+): `).FindAllStringSubmatch(issues, -1) {
		listed[line[1]] = true
	}
	marked := regexp.MustCompile(`testkit\.KnownBug\([\w.]+, (\d+)\)`)
	for _, file := range glob("*_test.go", "*/*_test.go", "*/*/*_test.go", "*/*/*/*_test.go", "*/*/*/*/*_test.go", "*/*/*/*/*/*_test.go") {
		for _, mark := range marked.FindAllStringSubmatch(read(t, file), -1) {
			if tested[mark[1]] = true; !listed[mark[1]] {
				t.Errorf("%s expects B%s, which the README's known issues lack", file, mark[1])
			}
		}
	}
	for bug := range listed {
		if !tested[bug] {
			t.Errorf("B%s is a known issue, and no test is expected to fail for it", bug)
		}
	}
}

func TestEveryKnownFailureHasATest(t *testing.T) {
	const known = 35
	text := read(t, "test/sim/failures.md")
	for n := 1; n <= known; n++ {
		if !regexp.MustCompile(fmt.Sprintf("(?m)^\\| %d \\|.*`\\w+\\.Test\\w+`", n)).MatchString(text) {
			t.Errorf("test/sim/failures.md names no test for failure %d", n)
		}
	}
}

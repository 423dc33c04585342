package sim

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// namedTest is how documents name a test: `package.TestName`.
var namedTest = regexp.MustCompile("`(\\w+)\\.(Test\\w+)`")

func read(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestTheTestsThatDocumentsNameExist(t *testing.T) {
	for _, page := range []string{"docs/failures.md", "docs/guarantees.md"} {
		for _, name := range namedTest.FindAllStringSubmatch(string(read(t, "../../"+page)), -1) {
			folder := map[string]string{"tern": "../..", "e2e": "../../e2e"}[name[1]]
			if folder == "" {
				folder = "../" + name[1]
			}
			files, _ := filepath.Glob(folder + "/*_test.go")
			if !slices.ContainsFunc(files, func(file string) bool { return bytes.Contains(read(t, file), []byte("\nfunc "+name[2]+"(")) }) {
				t.Errorf("%s names %s, and there is no such test", page, name[0])
			}
		}
	}
}

func TestEveryKnownFailureHasATest(t *testing.T) {
	const known = 35
	lines := strings.Split(string(read(t, "../../docs/failures.md")), "\n")
	for n := 1; n <= known; n++ {
		if !slices.ContainsFunc(lines, func(line string) bool {
			return strings.HasPrefix(line, fmt.Sprintf("| %d |", n)) && namedTest.MatchString(line)
		}) {
			t.Errorf("docs/failures.md names no test for failure %d", n)
		}
	}
}

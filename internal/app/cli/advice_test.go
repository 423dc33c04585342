package cli

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

var advisedFlag = regexp.MustCompile(`"[^"\n]*\btern ([a-z-]+(?: [a-z-]+)?) --([a-z-]+)( [^ "]*)?`)

// Messages give commands within sentences, where a word such as "says" can take the place of a value.
func TestBugMessagesAdviseFlagsWithoutTheirValues(t *testing.T) {
	root := newRoot()
	testkit.Check(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, advice := range advisedFlag.FindAllStringSubmatch(string(source), -1) {
			cmd, _, unknown := root.Find(strings.Fields(advice[1]))
			if unknown != nil {
				continue
			}
			flag, value := cmd.Flag(advice[2]), strings.TrimRight(strings.TrimSpace(advice[3]), "'.,")
			if flag != nil && flag.Value.Type() == "duration" && !strings.HasPrefix(value, "%") && flag.Value.Set(value) != nil {
				t.Errorf("%s advises 'tern %s --%s', which needs a time", path, advice[1], advice[2])
			}
		}
		return err
	}))
}

func TestBugReplacingAMasterRewritesOtherAddresses(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the page is for GNU sed")
	}
	page, err := os.ReadFile("../../../docs/operating/operations.md")
	testkit.Check(t, err)
	shown := regexp.MustCompile(`(?m)^sed -i (.*) /etc/tern/tern.env$`).FindSubmatch(page)
	if shown == nil {
		t.Fatal("the page no longer has the command")
	}
	const file = "PEERS=master-10.0.0.11=10.0.0.11:7031,master-@=@:7031,master-110.0.0.1=110.0.0.1:7031\nHOST=@\n"
	cmd := exec.CommandContext(t.Context(), "bash", "-c", "C=10.0.0.1 D=10.0.0.9; sed "+string(shown[1]))
	cmd.Stdin = strings.NewReader(strings.ReplaceAll(file, "@", "10.0.0.1"))
	if got, err := cmd.Output(); err != nil || string(got) != strings.ReplaceAll(file, "@", "10.0.0.9") {
		t.Errorf("got %s, %v", got, err)
	}
}

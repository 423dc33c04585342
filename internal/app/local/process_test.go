package local

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestANodesEndIsExplained(t *testing.T) {
	for script, want := range map[string]string{
		"echo starting; echo tern: bad flag; exit 1":                "ended: bad flag (",
		"echo no space left on device; printf %9000s trace; exit 2": "disk full",
		"echo tern: of an earlier life; kill -9 $$":                 "killed",
	} {
		p, err := spawn(Node{Name: "n", Argv: []string{"/bin/sh", "-c", script}, Log: filepath.Join(t.TempDir(), "log")}, nil, nil)
		if err != nil {
			t.Fatal(err)
		}
		if <-p.done; !strings.Contains(p.failure().Error(), want) {
			t.Errorf("after %q: %v, want %q", script, p.failure(), want)
		}
	}
}

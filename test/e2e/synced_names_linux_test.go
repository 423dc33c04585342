package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/terntables/tern/internal/app/local"
)

// A name survives a power cut only if its folder was synced after it was made.
func TestBugTheNamesOfCertificatesAndExportsAreNotSynced(t *testing.T) {
	if err := exec.Command("strace", "-o/dev/null", "true").Run(); err != nil {
		t.Skip(err)
	}
	r := newRig(t, local.Options{})
	dir, err := filepath.EvalSymlinks(t.TempDir())
	r.must(err)
	certs, export := filepath.Join(dir, "certs"), filepath.Join(dir, "t.jsonl")
	for name, args := range map[string][]string{
		certs:  {"certs", "--dir", certs, "db1"},
		export: {"--cluster", r.ManifestPath(), "export", rigTable, export},
	} {
		trace := filepath.Join(t.TempDir(), "trace")
		strace := append([]string{"-fqqy", "-s4096", "-o" + trace, "-etrace=/^(mkdir|rename|fsync)", binary(t)}, args...)
		if output, err := exec.CommandContext(r.ctx, "strace", strace...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		calls, err := os.ReadFile(trace)
		r.must(err)
		if !regexp.MustCompile(`(?s)"` + regexp.QuoteMeta(name) + `".*fsync\(\d+<` + regexp.QuoteMeta(dir) + `>`).Match(calls) {
			t.Errorf("a power cut could lose the name %s:\n%s", name, calls)
		}
	}
}

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestTheReportEndsWithEachComplaintAndSeed(t *testing.T) {
	log := filepath.Join(t.TempDir(), "log")
	testkit.Check(t, os.WriteFile(log, []byte(`=== RUN   TestX
    x_test.go:7: a write waited for 3s
    trial_test.go:161: the diary:
           9.5271 master-1: "moving a volume"
    trial_test.go:162: repeat with: TERN_SEED=5 go test
--- FAIL: TestX (0.00s)
`), 0o600))
	testkit.Equal(t, "the last words", lastWords(log),
		"     x_test.go:7: a write waited for 3s\n     trial_test.go:162: repeat with: TERN_SEED=5 go test\n")
}

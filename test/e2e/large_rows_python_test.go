package e2e

import (
	"os"
	"testing"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

// B233.
func TestGooglesPythonClientScansPastARowThatIsCut(t *testing.T) {
	python := os.Getenv("PYTHON_WITH_BIGTABLE")
	if python == "" {
		t.Skip("run '.ci/run python', which installs the clients")
	}
	r := newRig(t, local.Options{Servers: 1})
	r.must(r.client.CreateTable(r.ctx, api.Schema{Name: "wide", Families: []api.Family{{Name: "f"}}}))
	for key, size := range map[string]int{"a": 1, "m": 5_000_000, "z": 1} {
		r.must(r.client.Table("wide").Put(r.ctx, []byte(key), "f", nil, make([]byte, size)))
	}
	env := []string{"BIGTABLE_EMULATOR_HOST=" + r.node("server-1").Bigtable}
	contains(t, "the scan", start(t, ".", env, python, "testdata/large_rows.py").succeeds(), "a 1 m 5000000 z 1")
}

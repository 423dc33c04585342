package testkit

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// QuotaDivisor is how much smaller etcd's quota is in ProgramWithSmallQuota.
const QuotaDivisor = 16

// ProgramWithSmallQuota builds a tern whose etcd fills in seconds and not in minutes. The source is changed only for the compiler.
func ProgramWithSmallQuota(t testing.TB) string {
	t.Helper()
	const file, usual = "internal/meta/etcd/embedded/space.go", "defaultQuota = 4 << 30"
	root, err := moduleRoot()
	Check(t, err)
	source, err := os.ReadFile(filepath.Join(root, file))
	Check(t, err)
	before, after, found := strings.Cut(string(source), usual)
	if !found {
		t.Fatalf("%s no longer has %q", file, usual)
	}
	dir := t.TempDir()
	changed, overlay, path := filepath.Join(dir, "space.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "tern")
	replacements, err := json.Marshal(map[string]any{"Replace": map[string]string{file: changed}})
	Check(t, err)
	Check(t, os.WriteFile(overlay, replacements, 0o600))
	Check(t, os.WriteFile(changed, fmt.Appendf(nil, "%s%s / %d%s", before, usual, QuotaDivisor, after), 0o600))
	Check(t, run(root, "go", "build", "-ldflags=-w", "-overlay", overlay, "-o", path, "./cmd/tern"))
	return path
}

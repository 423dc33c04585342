package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestUpServesWhereverItsFirstStartWasKilled(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, masters := range []string{"1", "3"} {
		for _, delay := range []int{0, 10, 40, 150, 400, 800} {
			dir := t.TempDir()
			keepPorts(t, dir)
			first := tern(t, "up", "--dir", dir, "--port", "0", "--servers", "1", "--masters", masters)
			eventually(t, "a master has begun its log", func() bool {
				logs, _ := filepath.Glob(filepath.Join(dir, "master-*", "etcd", "member", "wal"))
				return len(logs) > 0
			})
			time.Sleep(time.Duration(delay) * time.Millisecond)
			first.Kill()

			c := up(t, dir)
			c.run("table create t f")
			c.up.stops(os.Interrupt)
		}
	}
}

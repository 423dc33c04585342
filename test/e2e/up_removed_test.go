package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestUpComesBackWithItsLastMaster(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	dir := t.TempDir()
	c := up(t, dir, "--masters", "3", "--servers", "1")
	c.run("table create t f")
	c.run("put t k f:v=1")
	for _, name := range []string{"master-1", "master-2"} {
		eventually(t, name+" is removed", func() bool {
			return c.tern("remove-master", name).exitCode() == 0 || !strings.Contains(c.run("status --all"), name)
		})
		c.up.stops(os.Interrupt)
		c = up(t, dir)
		equal(t, "the rows without "+name, c.cells("scan t"), "k/f:v=1")
	}
}

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestCommandsRefuseCellsThatHaveAlreadyExpired(t *testing.T) {
	t.Parallel()
	c, now := up(t, t.TempDir(), "--servers", "1"), time.Now().Format(time.RFC3339)
	c.run("table create t f:age=1d n=sum:age=90d top=max")
	c.tern("add", "t", "a", "top:q=1", "n:q=1").fails("--timestamp")
	c.tern("add", "t", "a", "n:q=1", "--timestamp", "0").fails("could never be read")
	c.tern("put", "t", "a", "f:q=1", "--timestamp", "2020-01-01T00:00:00Z").fails("could never be read")
	old := filepath.Join(t.TempDir(), "old.csv")
	testkit.Check(t, os.WriteFile(old, []byte("key,timestamp,f:q\na,2020-01-01T00:00:00Z,1\n"), 0o600))
	c.tern("import", "t", old).fails("1 cell cannot be read")
	equal(t, "the rows", c.cells("scan t"), "")

	c.run("add t a top:q=65")
	c.run("add t a n:q=66 --timestamp %s", now)
	c.run("put t a f:q=1 --timestamp %s", now)
	const zeros = `\x00\x00\x00\x00\x00\x00\x00`
	equal(t, "the rows", c.cells("scan t"), "a/f:q=1 a/n:q="+zeros+"B a/top:q="+zeros+"A")
}

// B181.
func TestCommandsTakeNoCellThatTheClusterKeepsForExpired(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create t f:age=1h")
	c = c.restartAfterANightOff()
	evening, file := time.Now().Add(-12*time.Hour).Format(time.RFC3339), filepath.Join(t.TempDir(), "evening.csv")
	testkit.Check(t, os.WriteFile(file, []byte("key,timestamp,f:q\na,"+evening+",1\n"), 0o600))
	imported := c.tern("import", "t", file).exitCode()
	equal(t, "the rows", c.cells("scan t"), "a/f:q=1")
	put := c.tern("put", "t", "b", "f:q=1", "--timestamp", evening).exitCode()
	equal(t, "the exit codes of import and put", [2]int{imported, put}, [2]int{})
}

package e2e

import (
	"os"
	"testing"

	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// B663.
func TestSeaweedFSHoldsFilesABackupAndAnOffsiteCopy(t *testing.T) {
	t.Parallel()
	store, dir := s3test.StartSeaweedFS(t), t.TempDir()
	flags := []string{"--servers", "1", "--bucket", store.URL + "/files"}
	c := upWith(t, s3test.Env(), dir, flags...)
	c.run("table create t f --cut m")
	c.run("put t a f:q=flushed")
	c.run("put t y f:q=flushed")
	c.run("compact t")
	want := c.run("scan t")
	c.up.stops(os.Interrupt)
	c = upWith(t, s3test.Env(), dir, flags...)
	equal(t, "the rows in the bucket", c.run("scan t"), want)

	c.run("backup create t monday")
	for _, args := range [][]string{{"copy-out", "monday", store.URL + "/monday"}, {"copy-in", store.URL + "/monday", "again"}} {
		start(t, t.TempDir(), s3test.Env(), append([]string{binary(t), "--cluster", c.file(), "backup"}, args...)...).succeeds()
	}
	equal(t, "the rows of the backup", c.run("scan again"), want)

	c.run("offsite start %s/far", store.URL)
	c.run("put t z f:q=logged")
	c.run("offsite sync")
	want, url := c.run("scan t"), c.offsite().URL
	c.up.stops(os.Interrupt)
	equal(t, "the rows of the off-site copy", upWith(t, s3test.Env(), t.TempDir(), "--servers", "1", "--from", url).run("scan t"), want)
}

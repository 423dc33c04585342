package accidents

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// scans returns an error if no scan of a table is answered in the promised time. A wrong answer ends the test.
func (c *cluster) scans(table string) error {
	c.t.Helper()
	return c.within(timeout, func() error {
		err := c.verifyTable(table, c.acked[table])
		if errors.Is(err, errWrongAnswer) {
			c.must("a read", err)
		}
		return err
	})
}

func TestBugAServerThatMissesTheBucketKeepsItsTablets(t *testing.T) {
	testkit.Slow(t)
	c, bucket := newBucketCluster(t, setup{})
	client := connectClient(c)
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	settings, err := client.Settings(ctx)
	c.must("reading the settings", err)
	settings.Automatic = false
	c.must("ending automatic moves", client.SetSettings(ctx, settings))
	c.env = append(c.env, "AWS_SESSION_TOKEN=server2") // It tells that server's requests from the others.
	c.start("server2")
	c.must("moving the tablet", c.within(timeout, func() error { return client.Move(ctx, "t", []byte("row"), "server2") }))
	bucket.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if r.Header.Get("X-Amz-Security-Token") == "server2" {
			s3test.Drop(w, r, pass)
		} else {
			pass(w)
		}
	})
	c.must("a scan", c.scans("t"))
}

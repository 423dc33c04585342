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

func fromServer2(r *http.Request) bool { return r.Header.Get("X-Amz-Security-Token") == "server2" }

// withTheTabletOnServer2 returns a cluster with a bucket and two servers.
func withTheTabletOnServer2(t *testing.T) (*cluster, *s3test.Server) {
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
	return c, bucket
}

// onlyIf is a fault for some requests.
func onlyIf(fault s3test.Fault, strikes func(*http.Request) bool) s3test.Fault {
	return func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if strikes(r) {
			fault(w, r, pass)
		} else {
			pass(w)
		}
	}
}

func TestBugAServerThatMissesTheBucketKeepsItsTablets(t *testing.T) {
	testkit.Slow(t)
	c, bucket := withTheTabletOnServer2(t)
	bucket.Set(onlyIf(s3test.Drop, fromServer2))
	c.must("a scan", c.scans("t"))
}

func TestBugABucketThatTakesNoWritesHidesAServerThatMissesIt(t *testing.T) {
	testkit.Slow(t)
	c, bucket := withTheTabletOnServer2(t)
	bucket.Set(onlyIf(s3test.Drop, func(r *http.Request) bool { return fromServer2(r) || r.Method == http.MethodPut }))
	c.must("a scan", c.scans("t"))
}

func TestBugAServerWhoseLargeRequestsMissTheBucketKeepsItsTablets(t *testing.T) {
	testkit.Slow(t)
	c, bucket := withTheTabletOnServer2(t)
	bucket.Set(onlyIf(bucket.Hang, func(r *http.Request) bool { return fromServer2(r) && r.ContentLength > 100 }))
	defer bucket.Set(nil)
	c.write("t", 10)
	c.must("a flush", c.within(timeout, func() error { return c.tern("flush", "t") }))
	c.must("a scan", c.scans("t"))
}

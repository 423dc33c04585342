package e2e

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

// bucketProxyWithin repeats an attempt of 3 s until it succeeds, and returns the last error if it has not within a limit.
func bucketProxyWithin(r *rig, limit time.Duration, try func(context.Context) error) (err error) {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(100 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
		err = try(ctx)
		cancel()
		if err == nil {
			break
		}
	}
	return err
}

// The store is away, and the proxy in front of it has no route for the host: it answers "404 page not found".
// docs/operating/bucket.md says that a recovery goes on, and puts its files on the storage nodes.
func TestBugBucketThatAnswers404StopsRecovery(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 2})
	r.write(100)
	r.must(r.client.Flush(r.ctx, rigTable)) // Both servers have now used the bucket.
	r.write(100)
	store.Set(func(w http.ResponseWriter, request *http.Request, _ func(http.ResponseWriter)) {
		_, _ = io.Copy(io.Discard, request.Body)
		http.NotFound(w, request)
	})
	r.kill("server-1")
	if err := bucketProxyWithin(r, time.Minute, func(ctx context.Context) error { return r.writeRows(ctx, 0, 10) }); err != nil {
		t.Fatalf("a minute after the crash its tablets take no write: %v; the status says %q", err, r.status().Notes)
	}
}

// For a moment the proxy in front of the store answers every request with 200 and a maintenance page.
func TestBugAnyAnswer200CountsAsStored(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(100)
	store.Set(func(w http.ResponseWriter, request *http.Request, _ func(http.ResponseWriter)) {
		_, _ = io.Copy(io.Discard, request.Body)
		w.Header().Set("Content-Type", "text/html")
		_, _ = fmt.Fprint(w, "<html><body>We will be back soon.</body></html>")
	})
	_ = bucketProxyWithin(r, time.Second, func(ctx context.Context) error { return r.client.Flush(ctx, rigTable) }) // It should fail.
	store.Set(nil)

	r.kill("server-1") // Its cache has the rows.
	r.restart("server-1")
	if err := bucketProxyWithin(r, 20*time.Second, r.readAll); err != nil {
		t.Fatalf("the store is back, and acknowledged rows cannot be read: %v", err)
	}
}

// The link to the store carries 64 KiB a second for each request. docs/operating/bucket.md says that a store
// slower than 4 s for each MiB counts as away, and that a recovery then goes on.
func TestBugBucketThatCrawlsStopsRecovery(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(10_000) // 10 MB, all in the log.
	store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		select {
		case <-time.After(time.Duration(request.ContentLength) * time.Second / (64 << 10)):
			pass(w)
		case <-r.ctx.Done():
		}
	})
	r.kill("server-1")
	r.restart("server-1")
	if err := bucketProxyWithin(r, 90*time.Second, r.readAll); err != nil {
		t.Fatalf("no row was ever in the bucket, and 90 s after the crash they cannot be read: %v; the status says %q", err, r.status().Notes)
	}
}

// B60. Tablets have grown deep while a file in the bucket could not be read. Their server dies, and each request to the bucket then takes 2 s, which
// does not count as a failure. A recovery worker compacts such tablets before it serves them, and must not wait for the bucket for each in turn.
func TestBugDeepTabletsWaitForASlowBucketInTurn(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 1})
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic, settings.Pushback = false, false
	r.must(r.client.SetSettings(r.ctx, settings))
	for _, from := range []int{50, 100, 150} {
		for i := range 10 {
			r.must(r.client.Split(r.ctx, rigTable, rowKey(from+i)))
		}
	}
	r.write(200)
	flush := func() {
		r.await("the rows are written again", func() error { return r.writeRows(r.ctx, 0, 200) })
		r.must(r.client.Flush(r.ctx, rigTable))
	}
	flush()
	first := slices.Collect(maps.Keys(store.Files(".sorted")))
	store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		if slices.ContainsFunc(first, func(name string) bool { return path.Base(name) == path.Base(request.URL.Path) }) {
			http.NotFound(w, request)
		} else {
			pass(w)
		}
	})
	r.kill("server-1") // So that no cache has those files. Every compaction now fails.
	r.restart("server-1")
	for range 24 {
		flush()
	}
	r.kill("server-1")
	store.Set(s3test.Slow(2 * time.Second))
	r.restart("server-1")
	began := time.Now()
	if err := bucketProxyWithin(r, time.Minute, func(ctx context.Context) error { return r.writeRows(ctx, 0, 200) }); err != nil {
		t.Fatalf("a minute after the crash its tablets take no write: %v", err)
	}
	t.Logf("all took writes after %v", time.Since(began))
	store.Set(nil)
	r.verify()
}

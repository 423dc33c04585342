package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	api "github.com/terntables/tern"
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

// A cluster is stopped, and its folder is copied to try something out. The copy is only compacted.
// It may refuse to start, or refuse the compaction. But the original must keep every row.
func TestBugACopyOfAClusterDeletesTheOriginalsFilesFromTheBucket(t *testing.T) {
	testkit.Slow(t)
	store := s3test.Start(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*timeout)
	defer cancel()
	up := func(dir string) (*rig, error) {
		cluster, err := local.Start(ctx, local.Options{
			Binary: binary(t), Dir: dir, Servers: 1, Bucket: store.URL + "/a/prefix", MasterArgs: []string{"--collect-every=500ms"},
		})
		if err != nil {
			return nil, err
		}
		t.Cleanup(cluster.Stop)
		r := &rig{TB: t, ctx: ctx, Cluster: cluster}
		r.client, err = r.Connect(ctx)
		must(t, err)
		t.Cleanup(r.client.Close)
		return r, nil
	}
	original, trial := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "trial")
	first, err := up(original)
	must(t, err)
	first.createTable()
	first.store(2)
	first.Stop()
	needed := store.Files(".sorted")
	must(t, os.CopyFS(trial, os.DirFS(original)))

	if copied, err := up(trial); err != nil {
		t.Log("the copy does not start:", err)
	} else {
		t.Log("compacting the copy:", copied.client.Compact(ctx, rigTable))
		time.Sleep(5 * time.Second) // Several rounds of collection.
		copied.Stop()
	}
	for path := range needed {
		if _, err := os.Stat(path); err != nil {
			t.Errorf("the original's only copy of %s has been deleted", filepath.Base(path))
		}
	}

	again, err := up(original)
	if err != nil {
		t.Errorf("the original does not start: %.400v", err)
		for mark := range store.Files("mark") { // As that message says.
			must(t, os.Remove(mark))
		}
		again, err = up(original)
		must(t, err)
	}
	again.rows = first.rows
	reading, stop := context.WithTimeout(ctx, 10*time.Second)
	defer stop()
	if err := again.readAll(reading); err != nil {
		t.Errorf("the original cannot read its %d acknowledged rows: %.400v", first.rows, err)
	}
}

// docs/operating/tiering.md, "While the bucket is down": drops of ranges go on.
func TestBugDropsWaitForTheBucket(t *testing.T) {
	testkit.Slow(t)
	for name, fault := range map[string]s3test.Fault{"the bucket is up": nil, "the bucket is down": s3test.Drop} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, local.Options{Servers: 1}, " --tier-after 1d")
			h.fill(3)
			h.awaitTiered(3)
			h.store.Set(fault)

			// Each range holds one old row. Its bounds are long only so that the test is short:
			// what counts is their bytes, and keys of 20 bytes stop after about 600 drops.
			old := slices.DeleteFunc(slices.Sorted(maps.Keys(h.want)), func(key string) bool { return time.Since(h.want[key]) < 2*oneDay })
			for i := range 100 {
				key := old[i*len(old)/100]
				ctx, cancel := context.WithTimeout(h.ctx, 20*time.Second)
				err := h.client.DropRows(ctx, h.name, api.Range([]byte(key), fmt.Appendf(nil, "%s%0500d", key, 0)))
				if cancel(); err != nil {
					t.Fatalf("drop %d was not done in 20 s: %v", i+1, err)
				}
				delete(h.want, key)
			}
			h.store.Set(nil)
			h.verifyTable(h.name)
		})
	}
}

func TestBugStatusIsBlindToTheBucket(t *testing.T) {
	testkit.Slow(t)
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(100)
	r.must(r.client.Flush(r.ctx, rigTable))
	awaitNeed := func(what string, wanted bool) {
		r.await(what, func() error {
			if needs := strings.Join(r.status().Needs, "\n"); strings.Contains(needs, "no sound copy") != wanted {
				return errors.New("the status needs: " + needs)
			}
			return nil
		})
	}
	objects := map[string][]byte{}
	for path := range store.Files(".sorted") {
		data, err := os.ReadFile(path)
		r.must(errors.Join(err, os.Remove(path)))
		objects[path] = data
	}
	awaitNeed("a missing object is reported unasked", true)
	for path, data := range objects {
		r.must(os.WriteFile(path, data, 0o600))
	}
	awaitNeed("it is seen to be back", false)
	for path, data := range objects {
		r.must(os.WriteFile(path, flipBits(data), 0o600))
	}
	r.awaitProblem("no sound copy")
	awaitNeed("what the check found is remembered", true)
}

// B1230.
func TestBugStatusIsBlindToADamagedRead(t *testing.T) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	r.write(100)
	r.must(r.client.Flush(r.ctx, rigTable))
	objects := map[string][]byte{}
	for path := range store.Files(".sorted") {
		data, err := os.ReadFile(path)
		r.must(errors.Join(err, os.WriteFile(path, bytes.Repeat([]byte{0xff}, len(data)), 0o600)))
		objects[path] = data
	}
	r.kill("server-1") // Its cache has the files.
	r.restart("server-1")
	named := func() bool {
		return strings.Contains(strings.Join(r.status().Needs, "\n"), "a read has found a file in the bucket damaged")
	}
	r.await("the status tells of a read that has failed", func() error {
		reading, stop := context.WithTimeout(r.ctx, time.Second)
		defer stop()
		if err := r.readAll(reading); !named() {
			return errors.Join(errors.New("the status does not"), err)
		}
		return nil
	})
	for path, data := range objects {
		r.must(os.WriteFile(path, data, 0o600))
	}
	r.await("a check ends the note", func() error {
		if _, err := r.client.Check(r.ctx); err != nil || named() {
			return errors.Join(errors.New("the note may stay"), err)
		}
		return nil
	})
}

package e2e

import (
	"net/http"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// B60. The storage nodes fail one save of a recovery, and are sound again when the bucket has its turn.
func TestBugARecoveryThatFailedOnceWaitsForABucketThatCrawls(t *testing.T) {
	testkit.Slow(t)
	r, mendNodes := recoverIntoSlowBucket(t, 25_000) // 25 MB.
	mendNodes()
	if err := bucketProxyWithin(r, time.Minute, r.readAll); err != nil {
		t.Fatalf("the storage nodes have been sound for a minute, and the rows cannot be read: %v; the status says %q", err, r.status().Notes)
	}
}

// The upload takes about 18 s. The storage nodes are tried again meanwhile, and their failure must not end it.
func TestARecoveryEndsInASlowBucketIfTheStorageNodesNeverMend(t *testing.T) {
	testkit.Slow(t)
	r, _ := recoverIntoSlowBucket(t, 5_000)
	if err := bucketProxyWithin(r, time.Minute, r.readAll); err != nil {
		t.Fatalf("the rows cannot be read: %v; the status says %q", err, r.status().Notes)
	}
}

// recoverIntoSlowBucket returns once the storage nodes have failed a save of so many rows, and its upload has begun.
func recoverIntoSlowBucket(t *testing.T, rows int) (_ *rig, mendNodes func()) {
	r, store := newBucketRig(t, local.Options{Servers: 1})
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	for range 4 { // Leaves one tablet, so there is one save.
		r.await("two tablets merge", func() error { return r.client.Merge(r.ctx, rigTable, rowKey(0)) })
	}
	r.write(rows) // All in the log.
	r.kill("server-1")
	limitFiles := func(bytes uint64) {
		for _, n := range r.WithRole(local.Store) {
			r.must(unix.Prlimit(n.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	tried := make(chan struct{})
	noteTry := sync.OnceFunc(func() { close(tried) })
	store.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		if request.ContentLength > 256<<10 {
			noteTry()
		}
		select {
		case <-time.After(time.Duration(request.ContentLength) * time.Second / (280 << 10)): // Just fast enough for no request to run out of time.
			pass(w)
		case <-r.ctx.Done():
		}
	})
	limitFiles(256 << 10)
	r.restart("server-1")
	select {
	case <-tried:
	case <-time.After(30 * time.Second):
		t.Fatal("the bucket was not tried")
	}
	return r, func() { limitFiles(unix.RLIM_INFINITY) }
}

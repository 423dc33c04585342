package clustertest_test

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/clustertest"
	"github.com/terntables/tern/internal/files"
	"github.com/terntables/tern/internal/registry"
	"github.com/terntables/tern/internal/s3"
	"github.com/terntables/tern/internal/s3/s3test"
	"github.com/terntables/tern/internal/testkit"
)

// startWithBucket returns a cluster whose table "t" has files in a bucket, which has been marked.
func startWithBucket(t *testing.T) (*rig, *s3test.Server) {
	t.Parallel()
	bucket := s3test.Start(t)
	r := startAlone(t, clustertest.Options{Servers: 1, CollectEvery: 100 * time.Millisecond})
	r.must(files.AdoptBucket(r.ctx, r.Registry, bucket.URL))
	table := r.create("t")
	r.eventually(func() error {
		if len(bucket.Files(".sorted")) > 0 {
			return nil
		}
		return errors.Join(table.Apply(r.ctx, key(1), tern.Put("f", nil, 1000, nil)), r.client.Flush(r.ctx, "t"), errors.New("no file yet"))
	})
	r.eventually(func() error {
		if len(bucket.Files("/mark")) == 0 {
			return errors.New("no mark yet")
		}
		return nil
	})
	return r, bucket
}

func TestBugACloneThatMarksFirstDeletesTheFilesOfARunningOriginal(t *testing.T) {
	cloneBesideARunningOriginal(t, false)
}

// Neither a mark nor an objection arrives, and a bucket that is full must still be collected.
func TestBugACloneDeletesTheFilesOfARunningOriginalFromAFullBucket(t *testing.T) {
	if testkit.KnownBug(t, 11) {
		return
	}
	cloneBesideARunningOriginal(t, true)
}

// The cluster is cloned with its memory, just before a mark. It plays the clone, which marks first and finds
// garbage in the same round. The original is a copy of its records, and looks at the bucket only after that round.
func cloneBesideARunningOriginal(t *testing.T, full bool) {
	r, bucket := startWithBucket(t)
	arrived, cloned := make(chan struct{}), make(chan struct{})
	arrive, release := sync.OnceFunc(func() { close(arrived) }), sync.OnceFunc(func() { close(cloned) })
	defer release()
	var original atomic.Pointer[files.Client]
	var rounds atomic.Int32
	bucket.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		if request.Method == http.MethodGet && path.Base(request.URL.Path) == "copy" { // Each round asks that before it marks.
			arrive()
			<-cloned
			if c := original.Load(); c != nil {
				c.WatchBucket(r.ctx)
			}
			rounds.Add(1)
		}
		if full && request.Method == http.MethodPut && original.Load() != nil {
			http.Error(w, "over the quota", http.StatusForbidden)
			return
		}
		pass(w)
	})
	<-arrived
	needed := bucket.Files(".sorted")
	c, err := files.NewClient(r.ctx, registry.New(r.Etcd.Clone()), r.pool, slog.New(slog.DiscardHandler))
	r.must(err)
	original.Store(c)
	r.must(r.client.DropTable(r.ctx, "t"))
	release()
	r.eventually(func() error {
		if rounds.Load() < 8 {
			return errors.New("too few rounds")
		}
		return nil
	})
	for file := range needed {
		if _, err := os.Stat(file); err != nil {
			t.Fatal("a file of the original has been deleted:", err)
		}
	}
	r.eventually(func() error {
		status, err := r.client.Status(r.ctx)
		if err == nil && !strings.Contains(strings.Join(status.Needs, "\n"), "One of the two is a clone") {
			err = fmt.Errorf("the status needs %q", status.Needs)
		}
		return err
	})

	original.Store(nil) // It is stopped for good, though a last look may be under way.
	r.eventually(func() error {
		if len(bucket.Files(".sorted")) == 0 {
			return nil
		}
		return errors.Join(r.client.ClaimBucket(r.ctx), errors.New("the garbage is still there"))
	})
}

// Here the cluster plays the original, and its collector is held up. A person then gives it the bucket back.
func TestARunningClusterObjectsToAnothersMark(t *testing.T) {
	r, bucket := startWithBucket(t)
	url, err := r.Registry.Bucket(r.ctx)
	r.must(err)
	objects, err := s3.Open(url)
	r.must(err)
	bucket.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		if request.URL.Query().Has("uploads") {
			http.Error(w, "no listing", http.StatusForbidden)
		} else {
			pass(w)
		}
	})
	r.eventually(func() error {
		if len(bucket.Files("/rival")) > 0 {
			return nil
		}
		return errors.Join(objects.Put(r.ctx, "mark", []byte("tern-mark 1 1000000 ANOTHER\n")), errors.New("no objection yet"))
	})
	bucket.Set(nil)
	r.must(r.client.DropTable(r.ctx, "t"))
	r.eventually(func() error { // An objection that was on its way may outlive the mark.
		if len(bucket.Files(".sorted")) == 0 {
			return nil
		}
		return errors.Join(objects.Delete(r.ctx, []string{"mark"}), errors.New("the garbage is still there"))
	})
}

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
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
	"github.com/terntables/tern/test/clustertest"
)

// startWithBucket returns a cluster whose table "t" has files in a bucket, which has been marked.
func startWithBucket(t *testing.T) (*rig, *s3test.Server) { return startWithHold(t, 0) }

func startWithHold(t *testing.T, hold time.Duration) (*rig, *s3test.Server) {
	t.Parallel()
	bucket := s3test.Start(t)
	r := startAlone(t, clustertest.Options{Servers: 1, CollectEvery: 100 * time.Millisecond, BucketHold: hold})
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
	cloneBesideARunningOriginal(t, "One of the two is a clone", func(string) bool { return false })
}

// Neither a mark nor an objection arrives.
func TestBugACloneDeletesTheFilesOfARunningOriginalFromAFullBucket(t *testing.T) {
	cloneBesideARunningOriginal(t, "while it takes no writes", func(string) bool { return true })
}

// A mark could arrive, since it replaces another. An objection could not.
func TestBugACloneDeletesTheFilesOfARunningOriginalFromABucketThatTakesNoNewObject(t *testing.T) {
	cloneBesideARunningOriginal(t, "while it takes no writes", func(object string) bool { return object != "mark" && object != "probe" })
}

// A claim frees a bucket that stays full, and does not outlast the next mark. Room needs no claim.
func TestAFullBucketIsCollectedAfterAClaimOrOnceItHasRoom(t *testing.T) {
	r, bucket := startWithBucket(t)
	var full atomic.Bool
	var rounds atomic.Int32
	bucket.Set(func(w http.ResponseWriter, request *http.Request, pass func(http.ResponseWriter)) {
		if request.Method == http.MethodGet && path.Base(request.URL.Path) == "copy" {
			rounds.Add(1)
		}
		if request.Method == http.MethodPut && full.Load() {
			http.Error(w, "over the quota", http.StatusForbidden)
			return
		}
		pass(w)
	})
	awaitRounds := func(n int32) {
		end := rounds.Load() + n
		r.eventually(func() error {
			if rounds.Load() < end {
				return errors.New("too few rounds")
			}
			return nil
		})
	}
	awaitStatus := func(held bool) {
		r.eventually(func() error {
			status, err := r.client.Status(r.ctx)
			if err == nil && strings.Contains(strings.Join(status.Needs, "\n"), "while it takes no writes") != held {
				err = fmt.Errorf("the status needs %q", status.Needs)
			}
			return err
		})
	}
	dropWhileFullAnd := func(release func()) {
		full.Store(true)
		awaitStatus(true)
		garbage := len(bucket.Files(".sorted"))
		r.must(r.client.DropTable(r.ctx, "t"))
		awaitRounds(8)
		if left := len(bucket.Files(".sorted")); garbage == 0 || left < garbage {
			t.Fatalf("%d of %d files are left", left, garbage)
		}
		release()
		r.eventually(func() error {
			if len(bucket.Files(".sorted")) > 0 {
				return errors.New("the garbage is still there")
			}
			return nil
		})
		awaitStatus(false)
	}
	dropWhileFullAnd(func() { r.must(r.client.ClaimBucket(r.ctx)) })

	marks := func() uint64 {
		var count uint64
		for file := range bucket.Files("/mark") {
			text, _ := os.ReadFile(file)
			_, _ = fmt.Sscanf(string(text), "tern-mark 1 %d", &count)
		}
		return count
	}
	before := marks()
	full.Store(false)
	r.eventually(func() error {
		if marks() <= before {
			return errors.New("no new mark yet")
		}
		return nil
	})
	awaitRounds(1)
	r.must(r.create("t").Apply(r.ctx, key(1), tern.Put("f", nil, 1000, nil)))
	r.must(r.client.Flush(r.ctx, "t"))
	dropWhileFullAnd(func() { full.Store(false) })
}

// The cluster is cloned with its memory, just before a mark. It plays the clone, which marks first and finds
// garbage in the same round. The original is a copy of its records, and looks at the bucket only after that round.
func cloneBesideARunningOriginal(t *testing.T, reason string, refuses func(object string) bool) {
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
		if refuses(path.Base(request.URL.Path)) && request.Method == http.MethodPut && original.Load() != nil {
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
		if err == nil && !strings.Contains(strings.Join(status.Needs, "\n"), reason) {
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

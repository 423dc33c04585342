package clustertest_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/s3/s3test"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Each master that a rig starts is in a boot of its own.

func (r *rig) awaitEmpty(bucket *s3test.Server) {
	r.t.Helper()
	r.eventually(func() error {
		if len(bucket.Files(".sorted")) > 0 {
			return errors.New("the garbage is still there")
		}
		return nil
	})
}

// B11
func TestAHoldOnTheBucketCountsOnlyWhileAMasterLeads(t *testing.T) {
	const hold = 4 * time.Second
	r, bucket := startWithHold(t, hold)
	r.kill(r.Masters[0])
	r.StartMaster()
	r.connect()
	r.must(r.client.DropTable(r.ctx, "t"))
	var seen registry.Hold
	look := func() (err error) {
		if seen, err = r.Registry.ShortenHold(r.ctx, registry.Hold{}, 0); err == nil && seen.Left == 0 {
			err = errors.New("there is no hold")
		}
		return err
	}
	r.eventually(look)
	r.kill(r.Masters[1])
	time.Sleep(hold)
	if r.must(look()); len(bucket.Files(".sorted")) == 0 {
		t.Fatal("the older files have been deleted")
	}

	began := time.Now()
	r.StartMaster()
	r.awaitEmpty(bucket)
	if took := time.Since(began); took < hold {
		t.Errorf("the older files went %v after the reboot", took)
	}
}

func TestMastersThatRebootInTurnHoldNothing(t *testing.T) {
	r, bucket := startWithBucket(t)
	for i := range 2 {
		next := r.StartMaster()
		r.eventually(func() error {
			stored, err := r.Etcd.Get(r.ctx, "/tern/boots")
			var boots struct{ Known map[string]string }
			if err = errors.Join(err, json.Unmarshal(stored.Value, &boots)); err == nil && boots.Known[next.Name] == "" {
				err = errors.New("nobody has vouched for it")
			}
			return err
		})
		r.kill(r.Masters[i])
	}
	r.connect()
	r.must(r.client.DropTable(r.ctx, "t"))
	r.awaitEmpty(bucket)
}

// reboot replaces the only master, and returns the hold that the new one begins.
func (r *rig) reboot() (hold registry.Hold) {
	r.t.Helper()
	r.kill(r.Masters[len(r.Masters)-1])
	next := r.StartMaster()
	r.connect()
	r.eventually(func() error {
		stored, err := r.Etcd.Get(r.ctx, "/tern/boots")
		var boots struct {
			Known map[string]string
			Hold  registry.Hold
		}
		if err = errors.Join(err, json.Unmarshal(stored.Value, &boots)); err == nil && boots.Known[next.Name] == "" {
			err = errors.New("there is no new hold")
		}
		hold = boots.Hold
		return err
	})
	return hold
}

// B11. The original started servers after it was cloned, and fell silent before its next mark. One has the ID of a server of the clone.
func TestACloneKeepsTheFilesOfServersThatItsOriginalStartedLater(t *testing.T) {
	r, bucket := startWithBucket(t)
	hold := r.reboot()
	r.StartServer()
	r.kill(r.Servers[0])
	var own ids.Incarnation
	r.eventually(func() error {
		servers, err := r.Registry.Servers(r.ctx)
		if err != nil || len(servers) != 1 || servers[0].Incarnation <= hold.Through {
			return fmt.Errorf("the servers are %v: %w", servers, err)
		}
		own = servers[0].Incarnation
		return nil
	})
	url, err := r.Registry.Bucket(r.ctx)
	r.must(err)
	objects, err := s3.Open(url)
	r.must(err)
	var originals []string
	for _, writer := range []ids.Incarnation{own, own + 1000} {
		name := storefmt.Sorted(ids.File{Volume: ids.FirstInBucket, Writer: writer, Seq: 1}).String()
		r.must(objects.Put(r.ctx, name, []byte("the original's")))
		originals = append(originals, name)
	}

	// What the clone writes and drops afterwards is collected.
	older := bucket.Files(".sorted")
	r.must(r.create("u").Apply(r.ctx, key(1), tern.Put("f", nil, 1000, nil)))
	r.must(r.client.Flush(r.ctx, "u"))
	newer := bucket.Files(".sorted")
	if maps.DeleteFunc(newer, func(name string, _ int64) bool { _, old := older[name]; return old }); len(newer) == 0 {
		t.Fatal("the clone has written no file")
	}
	for name := range newer { // B384: the original's server began at a Seq near this one's.
		near, _ := storefmt.ParseName(filepath.Base(name))
		near.File.Seq -= 1000
		r.must(objects.Put(r.ctx, near.String(), []byte("the original's")))
		originals = append(originals, near.String())
	}
	r.must(r.client.DropTable(r.ctx, "u"))
	r.eventually(func() error {
		for name := range bucket.Files(".sorted") {
			if _, found := newer[name]; found {
				return fmt.Errorf("%s is still there", name)
			}
		}
		return nil
	})
	for _, name := range originals {
		if _, err := objects.Get(r.ctx, name, 0, 1); err != nil {
			t.Errorf("the original has lost %s: %v", name, err)
		}
	}
}

// Garbage waits for the hold under which it was found, and no later one. A file that was in use at the last boot waits for that boot's.
func TestGarbageGoesThoughTheMasterRebootsDuringEachHold(t *testing.T) {
	const length = 10 * time.Hour
	r, bucket := startWithHold(t, length)
	garbage := bucket.Files(".sorted")
	r.must(r.create("u").Apply(r.ctx, key(1), tern.Put("f", nil, 1000, nil)))
	r.must(r.client.Flush(r.ctx, "u"))
	all := len(bucket.Files(".sorted"))
	pass := func(d time.Duration) {
		seen, err := r.Registry.ShortenHold(r.ctx, registry.Hold{}, 0)
		r.must(err)
		_, err = r.Registry.ShortenHold(r.ctx, seen, d)
		r.must(err)
	}
	awaitHeld := func(want map[string]int64) {
		var bytes int64
		for _, size := range want {
			bytes += size
		}
		r.eventually(func() error {
			status, err := r.client.Status(r.ctx)
			if err == nil && (status.Collection.HeldBytes != bytes || len(bucket.Files(".sorted")) != all) {
				err = fmt.Errorf("%d bytes are held and not %d, and the bucket has %v", status.Collection.HeldBytes, bytes, bucket.Files(".sorted"))
			}
			return err
		})
	}
	awaitList := func(after time.Duration) {
		r.eventually(func() error {
			due, err := r.Registry.Due(r.ctx)
			if err == nil && due.At <= after {
				err = errors.New("the garbage is not listed")
			}
			return err
		})
	}

	r.reboot()
	r.must(r.client.DropTable(r.ctx, "t"))
	awaitList(0)
	pass(length * 6 / 10)
	r.reboot()
	r.must(r.client.DropTable(r.ctx, "u"))
	pass(length * 3 / 10)
	inUseAtBoot := bucket.Files(".sorted")
	awaitHeld(inUseAtBoot)
	time.Sleep(time.Second) // Ten pauses between rounds.
	awaitHeld(inUseAtBoot)

	pass(length * 3 / 10)
	maps.DeleteFunc(inUseAtBoot, func(name string, _ int64) bool { _, gone := garbage[name]; return gone })
	all -= len(garbage)
	awaitHeld(inUseAtBoot)
	awaitList(length)
	r.reboot()
	pass(length * 5 / 10)
	r.awaitEmpty(bucket)
}

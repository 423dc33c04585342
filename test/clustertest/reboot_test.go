package clustertest_test

import (
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/storage/s3/s3test"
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

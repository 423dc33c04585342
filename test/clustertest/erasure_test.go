package clustertest_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/s3/s3test"
	"github.com/terntables/tern/test/clustertest"
)

// The simulation has no bucket for a cluster's own files. Both tablets are on one server, and keep the halves of each file after their split.
func TestErasedRowsHaveLeftTheBucket(t *testing.T) {
	const day, devices, days, readings = 24 * time.Hour, 10, 4, 20
	for name, tierAfter := range map[string]time.Duration{"all files there": 0, "tiered": day} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bucket, random := s3test.Start(t), testkit.Rand(t)
			r := startAlone(t, clustertest.Options{Servers: 1, CollectEvery: 100 * time.Millisecond})
			r.must(files.AdoptBucket(r.ctx, r.Registry, bucket.URL))
			r.eventually(func() error {
				if len(bucket.Files("/mark")) == 0 {
					return errors.New("the bucket has no mark yet")
				}
				return nil
			})
			r.must(r.client.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: 60 * day}}}, TierAfter: tierAfter}))
			table, secrets := r.client.Table("t"), [devices][][]byte{}
			for ago := days; ago > 0; ago-- {
				var b tern.Batch
				for i := range devices * readings {
					at, value := time.Now().Add(time.Duration(i/devices)*time.Second-5*day*time.Duration(ago)).UnixMilli(), make([]byte, 200)
					for i := range value {
						value[i] = byte(random.Uint32()) // So it is stored as it is.
					}
					b.Put(fmt.Appendf(nil, "d%d#%d", i%devices, at), "f", nil, tern.Timestamp(at*1000), value)
					secrets[i%devices] = append(secrets[i%devices], value[80:104])
				}
				r.must(table.Write(r.ctx, &b))
				r.must(r.client.Flush(r.ctx, "t"))
			}
			inBucket := func(device int) (n int) {
				var all []byte
				for path := range bucket.Files("") {
					data, _ := os.ReadFile(path) // Or it has just been deleted.
					all = append(all, data...)
				}
				for _, secret := range secrets[device] {
					if bytes.Contains(all, secret) {
						n++
					}
				}
				return n
			}
			awaitInBucket := func(device int) {
				r.eventually(func() error {
					if n := inBucket(device); n < (days-1)*readings {
						return fmt.Errorf("only %d readings of device %d are in the bucket", n, device)
					}
					return nil
				})
			}
			awaitInBucket(2)
			r.must(r.client.Split(r.ctx, "t", []byte("d5")))

			r.must(r.client.DropRows(r.ctx, "t", tern.Prefix([]byte("d2#"))))
			r.must(r.client.CompactRows(r.ctx, "t", tern.Prefix([]byte("d2#"))))
			r.eventually(func() error {
				drops, err := r.client.Drops(r.ctx, "t")
				if err == nil && drops[0].Erased.IsZero() {
					err = fmt.Errorf("not erased: %s", drops[0].WaitsFor)
				}
				return err
			})
			testkit.Equal(t, "its readings in the bucket", inBucket(2), 0)
			testkit.Equal(t, "the rows", r.count(table), (devices-1)*days*readings)
			awaitInBucket(3)
			awaitInBucket(7)
		})
	}
}

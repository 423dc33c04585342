package embedded

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

// B83. Leases with and without a checksum are kept, revoked and replaced. None passes for damage, and they work after a restart.
func TestSoundLeasesAreAcceptedAndDamagedOnesFound(t *testing.T) {
	ctx, config := t.Context(), loneConfig(t)
	m, err := StartMember(ctx, config)
	must(t, err)
	store, err := etcd.Dial([]string{config.ListenClient}, nil)
	must(t, err)
	defer store.Close()
	take := func(from kv.Store, key string, ttl time.Duration) kv.Lease {
		lease, err := from.Grant(ctx, ttl)
		must(t, err)
		_, err = from.Txn(ctx, nil, kv.Op{Key: key, Value: []byte("v"), Lease: lease})
		must(t, err)
		return lease
	}
	kept := take(store, "kept", time.Minute)
	earlier := take(m.inProcess(), "earlier", time.Minute) // etcd chooses its ID, as for an earlier version.
	must(t, store.Revoke(ctx, take(store, "revoked", time.Minute)))
	replaced := take(store, "replaced", time.Minute)
	take(store, "replaced", time.Minute)
	must(t, store.Revoke(ctx, replaced))
	for _, ttl := range []time.Duration{0, time.Millisecond, 1000 * time.Hour} {
		take(store, fmt.Sprint(ttl), ttl)
	}
	m.Close()
	must(t, offline.Inspect(config.Dir))

	db := filepath.Join(config.dataDir(), "snap", "db")
	sound, err := os.ReadFile(db)
	must(t, err)
	for _, part := range []proto.Message{&leasepb.Lease{ID: int64(kept), TTL: 60 + graceSeconds}, &leasepb.Lease{ID: int64(earlier)}, &mvccpb.KeyValue{Lease: int64(kept)}} {
		encoded, err := proto.Marshal(part)
		must(t, err)
		for i := range encoded {
			flipped := bytes.Clone(encoded)
			flipped[i] ^= 1
			must(t, os.WriteFile(db, bytes.ReplaceAll(sound, encoded, flipped), 0o600))
			if offline.Inspect(config.Dir) == nil {
				t.Errorf("damage to byte %d of %v is not found", i, part)
			}
		}
	}
	must(t, os.WriteFile(db, sound, 0o600))

	m, err = StartMember(ctx, config)
	must(t, err)
	defer m.Close()
	again := m.inProcess()
	for key, lease := range map[string]kv.Lease{"kept": kept, "earlier": earlier} {
		must(t, again.Renew(ctx, lease))
		must(t, again.Revoke(ctx, lease))
		if e, err := again.Get(ctx, key); err != nil || e.Revision != 0 {
			t.Errorf("%q has outlived its lease: %v", key, err)
		}
	}
}

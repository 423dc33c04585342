package embedded

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/lease/leasepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/offline"
	"github.com/terntables/tern/internal/meta/kv"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// now has a member with no data found a cluster at once.
func now() string { return "test" }

// usedFolder returns the folder of a member that has put, deleted and compacted.
func usedFolder(t *testing.T) string {
	client, peer, dir := testkit.Addr(t), testkit.Addr(t), t.TempDir()
	member, err := StartMember(t.Context(), MemberConfig{
		Name: "m", Dir: dir, ListenClient: client, AdvertiseClient: client, ListenPeer: peer, Peers: map[string]string{"m": peer}, Founding: now,
	})
	must(t, err)
	defer member.Close()
	store, err := etcd.Dial([]string{client}, nil)
	must(t, err)
	defer store.Close()
	for i := range 60 {
		revision, err := store.Txn(t.Context(), nil,
			kv.Op{Key: fmt.Sprint("/key", i), Value: fmt.Append(nil, "value", i)}, kv.Op{Key: fmt.Sprint("/key", i-7)})
		must(t, err)
		if i == 20 {
			_, err := store.Raw().Compact(t.Context(), int64(revision))
			must(t, err)
		}
	}
	return dir
}

func TestDamageIsFoundBeforeAMemberStarts(t *testing.T) {
	dir := usedFolder(t)
	must(t, offline.Inspect(dir))
	logs, _ := filepath.Glob(filepath.Join(dir, "member", "wal", "*.wal"))
	log, db := logs[0], filepath.Join(dir, "member", "snap", "db")
	replace := func(old, new string) func([]byte) []byte {
		return func(b []byte) []byte { return bytes.ReplaceAll(b, []byte(old), []byte(new)) }
	}
	for _, c := range []struct {
		name, path string
		harm       func([]byte) []byte
	}{
		{"a value", db, replace("value59", "value58")},
		{"a key", db, replace("/key59", "/kez59")},
		{"the database cut short", db, func(b []byte) []byte { return b[:3*os.Getpagesize()] }},
		{"the database emptied", db, func([]byte) []byte { return nil }},
		{"an entry of the log", log, replace("value30", "value31")},
		{"the log cut short", log, func(b []byte) []byte { return b[:bytes.Index(b, []byte("value50"))] }},
		{"the log emptied", log, func([]byte) []byte { return nil }},
	} {
		sound, err := os.ReadFile(c.path)
		must(t, err)
		must(t, os.WriteFile(c.path, c.harm(sound), 0o600))
		if err := offline.Inspect(dir); err == nil {
			t.Errorf("%s: not found", c.name)
		} else {
			t.Logf("%s: %v", c.name, err)
		}
		must(t, os.WriteFile(c.path, sound, 0o600))
	}
	must(t, offline.Inspect(dir))
}

// B83: one flipped bit made a lease of 5 s last for 69 s, and nothing noticed.
func TestBugALeaseHasNoChecksum(t *testing.T) {
	config := loneConfig(t)
	m, err := StartMember(t.Context(), config)
	must(t, err)
	store, err := etcd.Dial([]string{config.ListenClient}, nil) // As every node that takes a lease does.
	must(t, err)
	lease, err := store.Grant(t.Context(), 5*time.Second)
	store.Close()
	m.Close()
	must(t, err)
	record := func(ttl int64) []byte {
		encoded, err := proto.Marshal(&leasepb.Lease{ID: int64(lease), TTL: ttl + graceSeconds})
		must(t, err)
		return encoded
	}
	db := filepath.Join(config.dataDir(), "snap", "db")
	sound, err := os.ReadFile(db)
	must(t, err)
	if !bytes.Contains(sound, record(5)) {
		t.Fatal("etcd stores leases in another way: see that inspect still finds damage to them, and mend this test")
	}
	must(t, os.WriteFile(db, bytes.ReplaceAll(sound, record(5), record(5|64)), 0o600))
	if offline.Inspect(config.Dir) == nil {
		t.Error("the damage is not found")
	}
}

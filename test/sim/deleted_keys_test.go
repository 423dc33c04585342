package sim

import (
	"context"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
)

// B92. The row is the last of its slice, so the catalog has had its key.
func TestBugADeletedRowsKeyStaysInTheCatalog(t *testing.T) {
	requireDeletedKeyToGo(t, t.Errorf, func(v *versions, _ []byte) error { return v.admin.Flush(v.within(serviceLimit), versionsTable) })
}

// What is left of B92. A tablet begins at the row.
func TestBugADeletedRowsKeyStaysAsATabletsStart(t *testing.T) {
	requireDeletedKeyToGo(t, testkit.KnownBug(t, 92), func(v *versions, key []byte) error { return v.admin.Split(v.within(serviceLimit), versionsTable, key) })
}

func requireDeletedKeyToGo(t *testing.T, stays testkit.Errorf, beforeDelete func(v *versions, key []byte) error) {
	onClocks(t, calm(), func(v *versions) {
		table, key := v.admin.Table(versionsTable), []byte("zZq8#kP2!vX9$mW4&")
		v.must(table.Put(v.within(serviceLimit), key, "f", nil, nil))
		v.must(beforeDelete(v, key))
		v.must(table.Delete(v.within(serviceLimit), key))
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
		time.Sleep(2 * time.Minute)
		if file := v.fileWith(key); file != "" {
			stays("after a compaction, the key of a deleted row is still in %s", file)
		}
	})
}

// B92. A merge takes the boundary away, and a compaction then takes the key.
func TestAMergeRemovesADeletedRowsKeyThatBeganATablet(t *testing.T) {
	requireDeletedKeyToGo(t, t.Errorf, func(v *versions, key []byte) error {
		v.must(v.admin.Split(v.within(serviceLimit), versionsTable, key))
		return v.admin.Merge(v.within(serviceLimit), versionsTable, key[:len(key)-1])
	})
}

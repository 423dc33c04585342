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

// B92. A tablet begins at the row.
func TestBugADeletedRowsKeyStaysAsATabletsStart(t *testing.T) {
	requireDeletedKeyToGo(t, t.Errorf, func(v *versions, key []byte) error { return v.admin.Split(v.within(serviceLimit), versionsTable, key) })
}

// B92. The tablet has other rows, and another server than its neighbour.
func TestOnlyACutAtADeletedRowIsMoved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		for _, row := range []string{"a", "bob", "carol", "dave"} {
			st.put(row, row)
		}
		for _, cut := range []string{"bob", "dave", "future"} {
			st.must(st.admin.Split(ctx, notes, []byte(cut)))
		}
		st.must(st.admin.Move(ctx, notes, []byte("bob"), st.receiver.Name))
		st.must(st.admin.Table(notes).Delete(ctx, []byte("bob")))
		st.must(st.admin.Compact(ctx, notes))
		time.Sleep(20 * time.Second)
		tablets, err := st.admin.Tablets(st.within(serviceLimit), notes)
		st.must(err)
		cuts := ""
		for _, tablet := range tablets {
			cuts += string(tablet.Start) + " "
		}
		testkit.Equal(t, "the cuts", cuts, " c dave future m ")
		for _, row := range []string{"a", "carol", "dave"} {
			st.expect(row, row)
		}
	})
}

// B574.
func TestBugACompactionMergesTheTabletsOfAnEmptiedTable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		for _, row := range []string{"k100", "k200", "k300"} {
			st.put(row, row)
			st.must(st.admin.Split(ctx, notes, []byte(row)))
		}
		st.must(st.admin.Move(ctx, notes, []byte("k200"), st.receiver.Name))
		st.dropPrefix(st.admin, "k")
		st.must(st.admin.Compact(ctx, notes))
		time.Sleep(20 * time.Second)
		cuts := ""
		for _, row := range st.rows(notes) {
			if cuts += " " + string(row.Range.Start); row.Owner.Name == st.receiver.Name {
				cuts += "(moved)"
			}
		}
		testkit.Equal(t, "the cuts", cuts, "  k2 k3(moved) l m")
	})
}

func TestBugADeletedRowsKeyStaysInACutThatIsOlderThanTheRow(t *testing.T) {
	requireDeletedKeyToGo(t, testkit.KnownBug(t, 545), func(v *versions, key []byte) error {
		ctx, table := v.within(serviceLimit), v.admin.Table(versionsTable)
		v.must(table.Delete(ctx, key))
		v.must(v.admin.Split(ctx, versionsTable, key))
		return table.Put(ctx, key, "f", nil, nil)
	})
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

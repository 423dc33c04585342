package sim

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc/wire"
)

// B92. The row is the last of its slice, so the catalog has had its key.
func TestBugADeletedRowsKeyStaysInTheCatalog(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, _ []byte) error { return v.admin.Flush(v.within(serviceLimit), versionsTable) })
}

// B92. A tablet begins at the row.
func TestBugADeletedRowsKeyStaysAsATabletsStart(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, key []byte) error { return v.admin.Split(v.within(serviceLimit), versionsTable, key) })
}

// B92. The tablet has other rows, and another server than its neighbour.
func TestOnlyACutThatNoRowBeginsWithIsMoved(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		for _, row := range []string{"a", "bob", "carol", "dave", "mike"} {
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
		testkit.Equal(t, "the cuts", cuts, " c dave m ")
		for _, row := range []string{"a", "carol", "dave", "mike"} {
			st.expect(row, row)
		}
	})
}

func TestACompactionMergesTheTabletsOfAnEmptiedTable(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		for _, row := range []string{"k1", "k2", "k300"} {
			st.put(row, row)
			st.must(st.admin.Split(ctx, notes, []byte(row)))
		}
		st.must(st.admin.Move(ctx, notes, []byte("k2"), st.receiver.Name))
		st.dropPrefix(st.admin, "k")
		st.must(st.admin.Compact(ctx, notes))
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "")
	})
}

// B545. This is what a leader leaves that dies between the split and the merge.
func TestBugAHalfMovedCutStays(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("carol", "kept")
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("c")))
		st.compactCutsAtDeletedRows("bob")
		testkit.Equal(t, "the cuts", st.cutsInAMinute(), "c ")
	})
}

// B545. The client has heard of the catalog's cut, and must not list a tablet on both sides of it.
func TestBugADeletedRowsKeyStaysWhereTheCatalogIsCut(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const key = "bQZ8kP2vX9mW4"
		ctx := st.within(serviceLimit)
		for _, row := range []string{key, "carol"} {
			st.put(row, row)
		}
		st.must(st.admin.Split(ctx, notes, []byte(key)))
		seam := wire.CatalogKey(st.rows(notes)[0].Table, []byte(key))
		st.must(st.orderCatalog(ctx, rand.New(rand.NewPCG(1, 1)), control.Order{Verb: control.Split, Keys: [][]byte{seam}}))
		time.Sleep(10 * time.Second)
		reader := st.warmClient()
		starts := func() (all string) {
			tablets, err := reader.Tablets(st.within(serviceLimit), notes)
			st.must(err)
			for _, tablet := range tablets {
				all += string(tablet.Start) + " "
			}
			return all
		}
		testkit.Equal(t, "the starts before", starts(), " "+key+" m ")
		if err := st.admin.Merge(st.within(serviceLimit), notes, []byte("a")); err == nil {
			t.Fatal("the catalog is not cut at the row")
		}
		st.must(st.admin.Table(notes).Delete(st.within(serviceLimit), []byte(key)))
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		time.Sleep(2 * time.Minute)
		testkit.Equal(t, "the starts afterwards", starts(), " c ")
		testkit.Equal(t, "the file with the key", st.fileWith([]byte(key)), "")
		st.expect("a", "old")
		st.expect("carol", "carol")
	})
}

func TestBugADeletedRowsKeyStaysInACutThatIsOlderThanTheRow(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, key []byte) error {
		ctx, table := v.within(serviceLimit), v.admin.Table(versionsTable)
		v.must(table.Delete(ctx, key))
		v.must(v.admin.Split(ctx, versionsTable, key))
		return table.Put(ctx, key, "f", nil, nil)
	})
}

func requireDeletedKeyToGo(t *testing.T, beforeDelete func(v *versions, key []byte) error) {
	onClocks(t, calm(), func(v *versions) {
		table, key := v.admin.Table(versionsTable), []byte("zZq8#kP2!vX9$mW4&")
		v.must(table.Put(v.within(serviceLimit), key, "f", nil, nil))
		v.must(beforeDelete(v, key))
		v.must(table.Delete(v.within(serviceLimit), key))
		v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.Compact(ctx, versionsTable) })
		time.Sleep(2 * time.Minute)
		if file := v.fileWith(key); file != "" {
			t.Errorf("after a compaction, the key of a deleted row is still in %s", file)
		}
	})
}

// B92. A merge takes the boundary away, and a compaction then takes the key.
func TestAMergeRemovesADeletedRowsKeyThatBeganATablet(t *testing.T) {
	requireDeletedKeyToGo(t, func(v *versions, key []byte) error {
		v.must(v.admin.Split(v.within(serviceLimit), versionsTable, key))
		return v.admin.Merge(v.within(serviceLimit), versionsTable, key[:len(key)-1])
	})
}

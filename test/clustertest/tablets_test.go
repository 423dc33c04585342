package clustertest_test

import (
	"bytes"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

func TestTwoThousandTabletsOnOneServer(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	load := r.newLedger("t", 2000)
	load.write(6000)
	r.must(r.client.Flush(r.ctx, "t"))
	load.write(6000)
	r.KillServer(0)
	r.StartServer()
	load.verify()
	report, err := r.client.Check(r.ctx)
	if err != nil || report.Tablets != 2000 || report.Files > 100 {
		t.Errorf("the check found %+v, %v; want 2000 tablets that share a few files", report, err)
	}
}

func TestATabletSplitsAgainAndAgainWithoutAFlush(t *testing.T) {
	r := start(t, clustertest.Options{})
	load := r.newLedger("t", 1)
	load.write(500)
	for _, at := range cuts(80, ledgerKeys/80) {
		r.must(r.client.Split(r.ctx, "t", at))
	}
	load.verify()
	r.must(r.client.Flush(r.ctx, "t"))
	r.kill(r.owner("t"))
	load.verify()
}

func TestTheLongestKeysCanBoundTablets(t *testing.T) {
	r := start(t, tiny)
	long := func(b byte) []byte { return append(bytes.Repeat([]byte{'k'}, cell.MaxRowKeyBytes-1), b) }
	table := r.create("t", long(2))
	for b := range byte(6) {
		r.must(table.Put(r.ctx, long(b), "f", nil, nil))
	}
	r.must(r.client.Split(r.ctx, "t", long(4)))
	r.must(r.client.DropRows(r.ctx, "t", tern.Keys(long(3))))
	for _, server := range r.running(r.Servers) {
		r.StartServer()
		r.kill(server)
	}
	if n := r.count(table); n != 5 {
		t.Errorf("%d rows are left, want 5", n)
	}
}

func TestAFamilyCanBeWrittenAsSoonAsItIsAdded(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	r.must(table.Put(r.ctx, key(1), "f", nil, nil))
	r.must(r.client.AlterTable(r.ctx, "t", tern.AddFamily("e", tern.Rule{MaxVersions: 1})))
	r.must(table.Apply(r.ctx, key(1), tern.Put("e", nil, 1, nil), tern.Put("e", nil, 2, nil)))
	for _, step := range []func(){func() {}, func() { r.kill(r.owner("t")) }} {
		step()
		if row, err := table.Get(r.ctx, key(1)); err != nil || len(row.Cells) != 2 || row.Cells[0].Timestamp != 2 {
			t.Fatalf("the row is %v, %v", row, err)
		}
	}
}

func TestTheCatalogSplitsLikeAnyTable(t *testing.T) {
	r := start(t, tiny)
	load := r.newLedger("t", 8)
	stop := load.keepWriting()
	rows := r.rows(r.catalog(), "t")
	roots, err := r.Registry.Roots(r.ctx)
	r.must(err)
	root := roots[0].Location
	for _, c := range []struct {
		at   []byte
		done int
	}{{append(rows[4].Key(), 0), 0}, {rows[4].Key(), 1}} {
		reply, err := control.Do.Call(r.ctx, r.pool, root.Owner.Addr, &control.For[control.Order]{
			Incarnation: root.Owner.Incarnation,
			Request:     control.Order{Verb: control.Split, Tablets: []wire.Location{root}, Keys: [][]byte{c.at}},
		})
		if err != nil || len(reply.Done) != c.done || root.Table != ids.Catalog {
			t.Fatalf("cutting the catalog at %q: %+v, %v", c.at, reply, err)
		}
	}
	r.kill(r.named(root.Owner.Name))
	r.must(r.client.Split(r.ctx, "t", append(rows[3].Range.Start, 1)))
	if err := r.client.Merge(r.ctx, "t", append(rows[3].Range.Start, 1)); err == nil {
		t.Error("a merge deleted the row at which the catalog is cut")
	}
	r.must(r.client.Merge(r.ctx, "t", rows[4].Range.Start))
	stop()
	load.verify()
	r.must(r.client.DropTable(r.ctx, "t"))
	r.must(r.create("u").Put(r.ctx, key(1), "f", nil, nil))
	r.sound()
}

func TestACatalogWriteThatIsRefusedForGoodEnds(t *testing.T) {
	r := start(t, clustertest.Options{})
	r.create("t")
	c := r.catalog()
	row := r.rows(c, "t")[0]
	bad := catalog.Change{Table: row.Table, Edits: []catalog.Edit{{Key: row.Key(), Expect: row.Version, Stored: []byte("no row")}}}
	if _, err := c.Commit(r.ctx, []catalog.Change{bad}); !errs.Is(err, errs.Invalid) {
		t.Errorf("got %v", err)
	}
}

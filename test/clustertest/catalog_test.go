package clustertest_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

func TestTheCatalogIsCutAndSpreadForALargeTableAndRecoveredInParts(t *testing.T) {
	const tablets = 2*8192 + 1
	r := start(t, clustertest.Options{Servers: 3})
	table := r.create("t", cuts(tablets, 1)...)
	roots, err := r.Registry.Roots(r.ctx)
	r.must(err)
	owners := map[ids.Incarnation]bool{}
	for _, root := range roots {
		owners[root.Location.Owner.Incarnation] = true
	}
	if len(roots) != 3 || len(owners) != 3 {
		t.Fatalf("the catalog has %d tablets on %d servers", len(roots), len(owners))
	}
	var rows [][]byte
	for i := 0; i < tablets; i += 128 { // Some are at the catalog's cuts.
		rows = append(rows, key(i))
		r.must(table.Put(r.ctx, key(i), "f", nil, nil))
	}
	r.kill(r.named(roots[1].Location.Owner.Name))
	found, err := table.GetMany(r.ctx, rows)
	r.must(err)
	r.connect() // So that it knows where the catalog is cut.
	if all, listed := r.rows(r.catalog(), "t"), r.layoutOf("t"); len(found) != len(rows) || len(all) != tablets || len(listed) != tablets {
		t.Errorf("%d rows of %d were found, and %d and %d tablets of %d", len(found), len(rows), len(all), len(listed), tablets)
	}
}

// B550. The master asks for outlines, and skips the rows that are served. Such a page is small, however much was read for it.
func TestBugAPageOfTheCatalogReadsAnyNumberOfBytes(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	bounds := cuts(1200, 1) // A row has two of these keys, so that all have over 9 MiB.
	for i := range bounds {
		bounds[i] = append(bounds[i], make([]byte, cell.MaxRowKeyBytes-len(bounds[i]))...)
	}
	r.create("t", bounds...)
	c := r.catalog()
	rows := r.rows(c, "t")
	for _, skip := range []catalog.Skip{{Bodies: true}, {Owners: []ids.Incarnation{rows[0].Owner.Incarnation}}} {
		page, err := catalog.List.Call(r.ctx, r.pool, c.Roots()[0].Owner.Addr, &catalog.ListRequest{Table: rows[0].Table, Skip: skip})
		r.must(err)
		read := 0
		for _, row := range rows[:slices.IndexFunc(rows, func(row catalog.Row) bool { return slices.Equal(row.Range.End, page.End) })] {
			read += len(row.Encode())
		}
		if read > 8<<20 {
			t.Errorf("with %+v, one page has read %d bytes before its last row", skip, read)
		}
	}
	if outlines, _, err := c.Outlines(r.ctx, rows[0].Table, catalog.Skip{Bodies: true}); len(outlines) != len(rows) {
		t.Errorf("the pages have %d rows of %d: %v", len(outlines), len(rows), err)
	}
}

func TestACheckFindsJustWhatIsUnservedInEachPartOfTheCatalog(t *testing.T) {
	const tablets = 8192 + 100
	r := start(t, clustertest.Options{Servers: 2})
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	r.create("t", cuts(tablets, 1)...)
	c := r.catalog()
	rows := r.rows(c, "t")
	var want []string
	for _, i := range []int{7, tablets - 7} { // No server has them with that epoch.
		next := rows[i]
		next.Epoch++
		_, err := c.Commit(r.ctx, []catalog.Change{catalog.Replace(rows[i:i+1], []*catalog.Row{&next})})
		r.must(err)
		want = append(want, fmt.Sprintf("the keys %v are not being served", next.Range))
	}
	r.eventually(func() error { // A busy machine may add problems of its own.
		report, err := r.client.Check(r.ctx)
		if err == nil && (report.Tablets != tablets || !slices.EqualFunc(report.Problems, want, strings.Contains)) {
			err = fmt.Errorf("the check found %+v, want %d tablets and %q", report, tablets, want)
		}
		return err
	})
}

// Rows in etcd hold their bounds several times over, so only a few such can be written at once.
// It runs alone: under the race detector it needs 100 CPU-seconds, and beside other tests it ran out of time.
func TestTheCatalogSplitsThoughItsKeysAreTheLongest(t *testing.T) {
	r := startAlone(t, clustertest.Options{Servers: 2})
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	bounds := cuts(64, 1)
	for i := range bounds {
		noise := make([]byte, cell.MaxRowKeyBytes-len(bounds[i]))
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise)
		bounds[i] = append(bounds[i], noise...)
	}
	table := r.create("t", bounds...)
	r.must(table.Put(r.ctx, bounds[50], "f", nil, nil))
	roots := r.catalog()
	for range 8 { // Each leaves a slice that every piece of a split has a part of.
		r.must(r.client.AlterTable(r.ctx, "t", tern.SetProtected(false)))
		r.eventually(func() error {
			at := roots.Roots()[0]
			flush := to(at, control.Order{Verb: control.Flush, Tablets: []wire.Location{at}})
			return second(control.Do.Call(r.ctx, r.pool, at.Owner.Addr, &flush))
		})
	}
	settings.Automatic, settings.TabletBytes = true, 8<<20
	r.must(r.client.SetSettings(r.ctx, settings))
	r.eventually(func() error {
		if len(roots.Roots()) < 2 {
			return errors.New("the catalog is in one piece")
		}
		return nil
	})
	r.kill(r.owner("t"))
	if n := r.count(table); n != 1 {
		t.Errorf("the table has %d rows", n)
	}
}

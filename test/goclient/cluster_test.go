// Package goclient tests the public client against a whole cluster in one process.
package goclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func start(t *testing.T, cuts ...[]byte) (context.Context, *clustertest.Cluster, *tern.Client) {
	cluster := clustertest.Start(t, clustertest.Options{})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	client, err := tern.Connect(ctx, cluster.Seeds()...)
	must(t, err)
	t.Cleanup(client.Close)
	must(t, client.CreateTable(ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}, cuts...))
	return ctx, cluster, client
}

func TestWritesAndScansCarryOnWhenServersDie(t *testing.T) {
	const rows = 30_000
	key := func(i int) []byte { return fmt.Appendf(nil, "%05d", i) }
	ctx, cluster, client := start(t, key(5000), key(10_000), key(15_000), key(20_000), key(25_000))
	table := client.Table("t")

	w := table.NewBulkWriter(ctx, tern.BulkOptions{MaxBytes: 256 << 10, AtLeastOnce: true})
	for i := range rows {
		if i == rows/2 {
			cluster.KillServer(0)
		}
		row := key(i * 7919 % rows)
		must(t, w.Add(row, tern.Put("f", nil, 1, []byte("overwritten"))))
		must(t, w.Add(row, tern.Put("f", nil, 1, row)))
	}
	must(t, w.Close())

	next := rows - 1
	for row, err := range table.Scan(ctx, tern.All(), tern.Reverse()) {
		must(t, err)
		if !bytes.Equal(row.Key, key(next)) || len(row.Cells) != 1 || !bytes.Equal(row.Cells[0].Value, row.Key) {
			t.Fatalf("got %v, want row %d", row, next)
		}
		if next--; next == rows-100 {
			cluster.KillServer(1)
		}
	}
	if next != -1 {
		t.Errorf("the scan ended before row %d", next)
	}
}

func TestBadInputIsRefusedAndWritesNothing(t *testing.T) {
	ctx, _, client := start(t)
	table, key, good := client.Table("t"), []byte("k"), tern.Put("f", nil, 0, nil)
	_, badFilter := table.Get(ctx, key, tern.Where(tern.KeyMatches("(")))
	for name, test := range map[string]struct{ got, want error }{
		"no table":      {client.Table("other").Apply(ctx, key, good), tern.ErrNotFound},
		"no family":     {table.Apply(ctx, key, good, tern.Put("g", nil, 0, nil)), tern.ErrNotFound},
		"zero mutation": {table.Apply(ctx, key, good, tern.Mutation{}), tern.ErrNotFound},
		"no mutation":   {table.Apply(ctx, key), tern.ErrInvalid},
		"no key":        {table.Apply(ctx, nil, good), tern.ErrInvalid},
		"bad timestamp": {table.Apply(ctx, key, good, tern.Put("f", nil, -2, nil)), tern.ErrInvalid},
		"bad filter":    {badFilter, tern.ErrInvalid},
		"table exists":  {client.CreateTable(ctx, tern.Schema{Name: "t"}), tern.ErrExists},
	} {
		if !errors.Is(test.got, test.want) || !errors.Is(test.got, tern.ErrRefused) {
			t.Errorf("%s: got %v, want %v", name, test.got, test.want)
		}
	}
	if row, err := table.Get(ctx, key); err != nil || len(row.Cells) > 0 {
		t.Errorf("got %v, %v", row, err)
	}
}

func TestEachFilterPicksWhatItSays(t *testing.T) {
	ctx, _, client := start(t)
	must(t, client.AlterTable(ctx, "t", tern.AddFamily("g", tern.Rule{})))
	table, a, b := client.Table("t"), []byte("a"), []byte("b")
	must(t, table.Apply(ctx, a,
		tern.Put("f", a, 20, []byte("1")), tern.Put("f", a, 10, []byte("2")), tern.Put("f", b, 10, []byte("3")), tern.Put("g", a, 30, []byte("4"))))
	for i, test := range []struct {
		filter tern.Filter
		want   string
	}{
		{tern.Filter{}, "1234"}, {tern.Nothing(), ""}, {tern.Sample(1e-12), ""}, {tern.Sample(1 - 1e-12), "1234"},
		{tern.KeyMatches("b"), ""}, {tern.FamilyMatches("g"), "4"}, {tern.QualifierMatches("a"), "124"}, {tern.ValueMatches("[23]"), "23"},
		{tern.InFamily("f"), "123"}, {tern.Column("f", a), "12"}, {tern.Columns("f", b, nil), "3"},
		{tern.Value([]byte("3")), "3"}, {tern.Values([]byte("2"), []byte("4")), "23"}, {tern.ValueBits([]byte{1}), "13"},
		{tern.Between(20, tern.Forever), "14"}, {tern.Between(0, 20), "23"}, {tern.Between(0, 0), ""}, {tern.Between(20, 0), ""},
		{tern.Newest(1), "134"}, {tern.Chain(tern.SkipCells(1), tern.FirstCells(2)), "23"},
		{tern.Chain(tern.StripValues(), tern.Label("x")), "xxxx"},
		{tern.Interleave(tern.InFamily("g"), tern.FirstCells(1)), "14"},
		{tern.If(tern.InFamily("g"), tern.FirstCells(1), tern.Nothing()), "1"},
	} {
		row, err := table.Get(ctx, a, tern.Where(test.filter))
		got := ""
		for _, c := range row.Cells {
			got += c.Label + string(c.Value)
		}
		if err != nil || got != test.want {
			t.Errorf("filter %d gave %q, %v; want %q", i, got, err, test.want)
		}
	}
}

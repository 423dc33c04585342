package clustertest_test

import (
	"bytes"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// A reader that speaks the protocol itself can look at all of a block, and not only at the cells that it is told to use.
func TestBugReadersAreSentDeletedCells(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	table := r.create("t")
	var b tern.Batch
	for i := range 1000 {
		b.Put(key(i), "f", nil, 1000, bytes.Repeat(key(i), 10))
	}
	r.must(table.Write(r.ctx, &b))
	r.must(r.client.Flush(r.ctx, "t"))
	deleted := key(500)
	r.must(table.Delete(r.ctx, deleted))

	at := r.rows(r.catalog(), "t")[0].Location
	call, err := wire.Read.Open(r.ctx, r.pool, at.Owner.Addr, &wire.ReadRequest{Table: at.Table, Ranges: keys.Set{{}}})
	r.must(err)
	defer call.Close()
	for last := false; !last; {
		var chunk wire.Chunk
		r.must(call.RecvValue(&chunk))
		last = chunk.Last
		for _, part := range chunk.Parts {
			if len(part.Block) == 0 { // It stands for an earlier one.
				continue
			}
			var sent block.Block
			r.must(sent.Decode(part.Block))
			for i := range sent.Len() {
				if bytes.Equal(sent.Row(i), deleted) {
					t.Fatalf("the answer holds a cell of the deleted row %s", deleted)
				}
			}
		}
	}
}

// Every other way for a cell to die, with the dead row inside the range that is read and outside it.
func TestBugReadersAreSentNoDeadCell(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.adjust(func(s *tern.Settings) { s.Automatic = false })
	dead, secret := key(500), []byte("the secret")
	for name, kill := range map[string]func(name string, table *tern.Table){
		"flushed": func(name string, table *tern.Table) {
			r.must(table.Delete(r.ctx, dead))
			r.must(r.client.Flush(r.ctx, name))
		},
		"buffered": func(_ string, table *tern.Table) { r.must(table.Delete(r.ctx, dead)) },
		"dropped":  func(name string, _ *tern.Table) { r.must(r.client.DropRows(r.ctx, name, tern.Prefix(dead))) },
		"sibling": func(name string, table *tern.Table) {
			r.must(r.client.Split(r.ctx, name, dead))
			r.must(table.Delete(r.ctx, dead))
		},
		"overwritten": func(name string, table *tern.Table) {
			for _, row := range [][]byte{key(0), dead, key(999)} { // So that the new slice has no end within the block.
				r.must(table.Apply(r.ctx, row, tern.Put("f", nil, 1000, nil)))
			}
			r.must(r.client.Flush(r.ctx, name))
		},
		"outranked": func(name string, table *tern.Table) {
			r.must(table.Apply(r.ctx, dead, tern.Put("f", nil, 2000, nil)))
			r.must(r.client.AlterTable(r.ctx, name, tern.SetRule("f", tern.Rule{MaxVersions: 1})))
		},
	} {
		table := r.create(name)
		var b tern.Batch
		for i := range 1000 {
			b.Put(key(i), "f", nil, 1000, bytes.Repeat(key(i), 10))
		}
		b.Put(dead, "f", nil, 1000, secret)
		r.must(table.Write(r.ctx, &b))
		r.must(r.client.Flush(r.ctx, name))
		kill(name, table)

		at := r.rows(r.catalog(), name)[0].Location
		for _, ranges := range []keys.Set{{{}}, {{End: dead}}} {
			if isSent(r, at, ranges, secret) {
				t.Errorf("%s: a read of %v was sent the dead cell", name, ranges)
			}
		}
	}
}

// B93. Nothing but the row's cell in a newer layer shows that the stored one is dead.
func TestBugReadersAreSentAnOverwrittenValue(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	table, secret := r.create("t"), []byte("the secret")
	var b tern.Batch
	for i := range 1000 {
		b.Put(key(i), "f", nil, 1000, bytes.Repeat(key(i), 10))
	}
	b.Put(key(500), "f", nil, 1000, secret)
	r.must(table.Write(r.ctx, &b))
	r.must(r.client.Flush(r.ctx, "t"))
	r.must(table.Apply(r.ctx, key(500), tern.Put("f", nil, 1000, nil)))

	at := r.rows(r.catalog(), "t")[0].Location
	if isSent(r, at, keys.Set{{}}, secret) {
		t.Fatal("the answer holds the value that was overwritten")
	}
}

// isSent reports whether any block in the answer to a read has a value, even in a cell that the client would skip.
func isSent(r *rig, at wire.Location, ranges keys.Set, value []byte) (found bool) {
	call, err := wire.Read.Open(r.ctx, r.pool, at.Owner.Addr, &wire.ReadRequest{Table: at.Table, Ranges: ranges})
	r.must(err)
	defer call.Close()
	for last := false; !last; {
		var chunk wire.Chunk
		r.must(call.RecvValue(&chunk))
		last = chunk.Last
		for _, part := range chunk.Parts {
			var sent block.Block
			if len(part.Block) > 0 {
				r.must(sent.Decode(part.Block))
			}
			for i := range sent.Len() {
				var c cell.Cell
				if sent.Cell(i, &c); bytes.Equal(c.Value, value) {
					found = true
				}
			}
		}
	}
	return found
}

package clustertest_test

import (
	"bytes"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/block"
	"github.com/terntables/tern/internal/clustertest"
	"github.com/terntables/tern/internal/keys"
	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire"
)

// A reader that speaks the protocol itself can look at all of a block, and not only at the cells that it is told to use.
func TestBugReadersAreSentDeletedCells(t *testing.T) {
	if testkit.KnownBug(t, 93) {
		return
	}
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

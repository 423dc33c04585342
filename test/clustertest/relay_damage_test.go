package clustertest_test

import (
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/relay"
	"github.com/terntables/tern/test/clustertest"
)

// The test plays a relay whose memory fails between decoding a share and encoding it.
func TestBugAnOwnerStoresCellsThatARelayHasDamaged(t *testing.T) {
	r := start(t, clustertest.Options{Servers: 1})
	r.create("t")
	at := r.rows(r.catalog(), "t")[0].Location
	applied := func(damage func(*cell.Cell)) bool {
		first, err := relay.Deliver.Call(r.ctx, r.pool, at.Owner.Addr, &wire.SharedWrite{})
		r.must(err)
		now := first.Reading
		terms := late.ShareValidity{BootID: now.BootID, AssignmentEpoch: now.AssignmentEpoch, Wanted: now.Elapsed}
		terms.Name = late.Name{ID: testkit.Dice.Uint64(), Until: now.Elapsed + late.RelayWindow}
		put := cell.Cell{Row: key(1), Family: []byte("f"), Qualifier: []byte("q"), Timestamp: 1000, Value: []byte("v"), Kind: cell.Put}
		var summer wire.Summer
		summer.Add(block.Span{Block: blocktest.Block([]cell.Cell{put}), To: 1})
		damage(&put)
		receipt, err := relay.Deliver.Call(r.ctx, r.pool, at.Owner.Addr, &wire.SharedWrite{
			Table: at.Table, Cells: blocktest.Block([]cell.Cell{put}).Encode(nil, block.Fast),
			Shares: wire.Shares{{ShareValidity: terms, Entries: 1}}, Sums: []uint64{summer.Sum(at.Table, terms.Name)},
		})
		r.must(err)
		return len(receipt.Failures) == 0
	}
	for sound := false; !sound; { // On busy cores a share's time can run out.
		sound = applied(func(*cell.Cell) {})
	}
	for name, damage := range map[string]func(*cell.Cell){
		"row":       func(c *cell.Cell) { c.Row = key(2) },
		"value":     func(c *cell.Cell) { c.Value = []byte("w") },
		"timestamp": func(c *cell.Cell) { c.Timestamp = 3000 },
		"boundary":  func(c *cell.Cell) { c.Qualifier, c.Value = []byte("qv"), nil },
	} {
		if applied(damage) {
			t.Errorf("a cell with a damaged %s was stored", name)
		}
	}
}

package quota

import (
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
)

// A new leader has no earlier ruling.
func TestBugATableShrinksIfTheLeaderChangesWhileATabletIsAway(t *testing.T) {
	var usage []Usage
	for bytes, tablet := range map[int64]keys.Range{15: {End: []byte("m")}, 16: {Start: []byte("m")}} {
		var h Holding
		h.Add(tablet, bytes, 0)
		usage = append(usage, Usage{Holdings: map[ids.Table]Holding{7: h}})
	}
	limits := map[ids.Table]int64{7: 20}
	var survivor Ledger
	survivor.Obey(Rule(usage, limits, nil, nil))
	left := survivor.Usage(func(table ids.Table) Holding { return usage[0].Holdings[table] })
	testkit.Equal(t, "the size by the last leader's ruling", Rule([]Usage{left}, limits, nil, nil).Tables[7].Bytes, 31)
	testkit.Equal(t, "the size by the catalog", Rule(usage[:1], limits, map[ids.Table]int64{7: 31}, nil).Tables[7].Bytes, 31)
}

// The leader knows only what is sent to it.
func TestBugATableIsFullByTheReportsThatReachTheLeader(t *testing.T) {
	var server Ledger
	limits := map[ids.Table]int64{7: 20}
	server.Obey(Rule(nil, limits, nil, nil))
	sent := server.Usage(func(ids.Table) (h Holding) { h.Add(keys.Range{}, 30, 4); return h })
	var received Usage
	testkit.Check(t, codec.Unmarshal(codec.Marshal(sent), &received))
	testkit.Equal(t, "the size", Rule([]Usage{received}, limits, nil, nil).Tables[7], TableSize{Bytes: 30, Limit: 20, Unflushed: 4})
}

package quota

import (
	"testing"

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
		usage = append(usage, Usage{Tables: map[ids.Table]int64{7: h.Bytes}, Holdings: map[ids.Table]Holding{7: h}})
	}
	limits := map[ids.Table]int64{7: 20}
	testkit.Equal(t, "the whole table", Rule(usage, limits, nil).Tables[7].Bytes, 31)
	if size := Rule(usage[:1], limits, nil).Tables[7]; size.Bytes < size.Limit {
		testkit.KnownBug(t, 275)("the full table has room: %d of %d bytes", size.Bytes, size.Limit)
	}
}

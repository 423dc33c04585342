package master

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// heldTabletsNamed is how many of a table's tablets the status names. Others follow once those are mended.
const heldTabletsNamed = 5

// addHeldBack says what times in the future keep out of the bucket.
func (l *leader) addHeldBack(s *wire.Status, table *schema.Table) {
	sum := wire.HeldBack{Table: table.Name}
	for _, m := range l.serverMgr.All() {
		if report := m.Report(); report != nil {
			held := report.HeldBack[table.ID]
			sum.Bytes, sum.Tablets, sum.Worst = sum.Bytes+held.Bytes, sum.Tablets+held.Tablets, append(sum.Worst, held.Worst...)
		}
	}
	if sum.Bytes == 0 {
		return
	}
	slices.SortFunc(sum.Worst, func(a, b wire.HeldTablet) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Start, b.Start))
	})
	sum.Worst = sum.Worst[:min(len(sum.Worst), heldTabletsNamed)]
	var rows []string
	for _, t := range sum.Worst {
		if t.FirstRow == "" {
			rows = append(rows, fmt.Sprintf("keys or deleted rows of the tablet that begins at '%.100s'", t.Start))
		} else {
			rows = append(rows, fmt.Sprintf("rows between '%.100s' and '%.100s'", t.FirstRow, t.LastRow))
		}
	}
	advice := "delete such rows, and compact their range"
	if table.MaxFuture == 0 {
		advice += "; 'tern table alter --max-future' refuses more"
	}
	s.HeldBack = append(s.HeldBack, sum)
	s.Need(fmt.Sprintf("%s of table %s, in %d of its tablets, is held back from the bucket by times in the future, as in %s: %s",
		humanize.IBytes(uint64(sum.Bytes)), table.Name, sum.Tablets, strings.Join(rows, ", and "), advice))
}

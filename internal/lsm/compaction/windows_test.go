package compaction

import (
	"testing"

	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/schema"
)

func TestTabletsCloseAWindowAtDifferentTimes(t *testing.T) {
	const tablets, hour = 700, 60 * minute
	width := keptRule.MaxAge.Microseconds() / windowsPerRetention
	end := 3000 * width
	closedIn := map[int64]int{} // By hour after the end.
	for i := range tablets {
		c := tablet.Contents{Families: schema.Families{{Name: "f", Rule: keptRule}}}
		for j, bounds := range [][2]int64{{end - 5*day, end - 2*day}, {end - 2*day, end - 1}, {end, end + 2}} {
			from, to := bounds[0], bounds[1]
			s := tablet.Slice{
				Range: span(i, i+1), Bytes: megabyte, Cells: megabyte, Families: []string{"f"}, Suffix: suffix(from, to),
				MinTimestamp: from, MedianTimestamp: (from + to) / 2, MaxTimestamp: to, Written: to, Retention: c.Retention(),
			}
			s.Section.Length, s.Section.Offset = s.Bytes, int64(j)
			c = c.WithFlushed(s)
		}
		for h := range int64(8) {
			if _, due := Pick(c, end+h*hour); due {
				closedIn[h]++
				break
			}
		}
	}
	closed := 0
	for h, n := range closedIn {
		if closed += n; n > tablets/4 {
			t.Errorf("%d tablets of %d close the window in hour %d", n, tablets, h)
		}
	}
	if closed != tablets {
		t.Errorf("only %d tablets of %d have closed the window in seven hours", closed, tablets)
	}
}

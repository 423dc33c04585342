package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/sim/world"
)

// B38. Scans are refused in the middle of rows, blocks and answers, since the watermark is late.
// Each must still give every row once, whole, in order, and with no cell that had expired two seconds before it began.
func TestScansThatMeetOverdueCellsSkipAndRepeatNothing(t *testing.T) {
	const rows, age = 120, 10 * time.Minute
	key := func(i int) []byte { return fmt.Appendf(nil, "%03d", i) }
	onClocks(t, calm(), func(v *versions) {
		random := testkit.Rand(t)
		families := []tern.Family{{Name: "a"}, {Name: "f", Rule: tern.Rule{MaxAge: age}}, {Name: "z"}}
		v.must(v.admin.CreateTable(v.within(serviceLimit), tern.Schema{Name: "readings", Families: families}, key(100)))
		table, expiry := v.admin.Table("readings"), map[int]time.Time{}
		for layer := range 2 {
			var cells tern.Batch
			for i := layer; i < rows; i += 2 {
				cells.Put(key(i), "a", nil, 1000, []byte(noise(1+random.IntN(30_000)))) // An answer has several chunks.
				cells.Put(key(i), "z", nil, 1000, nil)
				if i%5 == 0 {
					expiry[i] = time.Now().Add(8*time.Second + time.Duration(random.IntN(40_000))*time.Millisecond)
					cells.Put(key(i), "f", nil, tern.At(expiry[i].Add(-age)), nil)
				}
			}
			if v.must(table.Write(v.within(serviceLimit), &cells)); layer == 0 {
				v.must(v.admin.Flush(v.within(serviceLimit), "readings"))
			}
		}
		defer v.lagServers()()
		servers := hostsOf(v.servers...)
		defer (&stage{trial: v.trial}).always(world.Lose, func(s world.Step) bool { // Or they would fetch it.
			return slices.Contains(servers, s.Host) && strings.Contains(s.On, "horizon")
		})()
		waited := 0
		for until := time.Now().Add(50 * time.Second); time.Now().Before(until); time.Sleep(300 * time.Millisecond) {
			var wanted []int
			for i := range rows {
				wanted = append(wanted, i)
			}
			var options []tern.ReadOption
			if random.IntN(2) == 0 {
				slices.Reverse(wanted)
				options = append(options, tern.Reverse())
			}
			if random.IntN(2) == 0 {
				wanted = wanted[:1+random.IntN(rows)]
				options = append(options, tern.Limit(len(wanted)))
			}
			if random.IntN(2) == 0 {
				options = append(options, tern.Where(tern.Between(0, tern.At(time.Now()))))
			}
			began := time.Now()
			for row, err := range table.Scan(v.within(serviceLimit), tern.All(), options...) {
				if v.must(err); len(wanted) == 0 || !bytes.Equal(row.Key, key(wanted[0])) {
					v.must(fmt.Errorf("a scan gave row %s, and these were left: %v", row.Key, wanted))
				}
				due, got := expiry[wanted[0]], ""
				for _, c := range row.Cells {
					got += c.Family
				}
				whole, expired := got == "afz" && began.Sub(due) < 2*time.Second, got == "az" && due.Before(time.Now().Add(time.Millisecond))
				if !whole && !expired {
					v.must(fmt.Errorf("row %s has the families %q, %v after its cell was to expire", row.Key, got, began.Sub(due)))
				}
				wanted = wanted[1:]
			}
			if len(wanted) > 0 {
				v.must(fmt.Errorf("a scan ended before the rows %v", wanted))
			}
			if time.Since(began) > 200*time.Millisecond {
				waited++
			}
		}
		if waited == 0 {
			t.Error("no scan was refused, so the test shows nothing")
		}
	})
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/model/keys"
)

func (tr *trial) createAged(age time.Duration) *tern.Table {
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: "aged", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: age}}}}))
	return tr.admin.Table("aged")
}

func TestBugACompactionThatARuleSpoilsIsDoneAgain(t *testing.T) {
	t.Parallel()
	const rows, rowBytes = 40, 16 << 10
	s := calm()
	s.tablets.CompactionBytesPerS = rowBytes
	simulate(t, s, func(tr *trial) {
		ctx, table, value, noise := tr.within(time.Hour), tr.createAged(30*day), make([]byte, rowBytes), rand.NewChaCha8([32]byte{})
		for i := range byte(rows) {
			_, _ = noise.Read(value)
			tr.must(table.Put(ctx, []byte{i}, "f", nil, value))
		}
		tr.must(tr.admin.Flush(ctx, "aged"))
		tr.must(table.Delete(ctx, []byte{rows / 2}))
		altered := make(chan error, 1)
		time.AfterFunc(5*time.Second, func() { altered <- tr.admin.AlterTable(ctx, "aged", tern.SetRule("f", tern.Rule{MaxAge: 60 * day})) })
		if tr.must(tr.admin.Compact(ctx, "aged")); len(altered) == 0 {
			t.Error("the compaction ended before the rule was changed")
		}
		tr.must(<-altered)
		tablets, err := tr.admin.Tablets(ctx, "aged")
		if tr.must(err); tablets[0].Bytes >= rows*rowBytes {
			t.Errorf("the table still has %d bytes", tablets[0].Bytes)
		}
	})
}

// Without the trucks, whose keys hold the time, the tablet would have no windows, and its other slices would count as too many.
func TestBugADropWaitsForNoMergeThatIsNotDue(t *testing.T) {
	t.Parallel()
	simulate(t, calm(), func(tr *trial) {
		ctx, table := tr.within(time.Hour), tr.createAged(318*day)
		load := func(ago time.Duration, devices, each int, key func(device int, at time.Time) string) {
			var batch tern.Batch
			for i := range devices * each {
				at := time.Now().Add(time.Duration(i%each)*time.Minute - ago)
				batch.Add([]byte(key(i/each, at)), tern.Put("f", nil, tern.At(at), fmt.Append(nil, uint64(i)*0x9e3779b97f4a7c15)))
			}
			tr.must(table.Write(ctx, &batch))
			tr.must(tr.admin.Flush(ctx, "aged"))
		}
		load(100*day, 100, 50, func(device int, at time.Time) string { return fmt.Sprintf("truck-%03d#%d", device, at.Unix()) })
		for ago := 12 * 7 * day; ago > 0; ago -= 7 * day {
			load(ago, 10, 1, func(device int, _ time.Time) string { return fmt.Sprint("driver-", device) })
		}
		for _, prefix := range []string{"truck-050#", "truck-"} {
			rows := keys.Prefix([]byte(prefix))
			tr.must(tr.admin.DropRows(tr.within(serviceLimit), "aged", tern.Range(rows.Start, rows.End)))
		}
	})
}

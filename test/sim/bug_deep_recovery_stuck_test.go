package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// One file of a tablet has no sound copy left, so its compactions fail, and with pushback off it grows deeper than an
// recovery worker will serve. Then its server dies. The recovery worker tries the same compaction for ever, and holds the change locks meanwhile.
func TestBugADeepTabletWithALostFileStopsItsRecovery(t *testing.T) {
	s := calm()
	s.tablets.Pushback = false
	onStage(t, s, func(st *stage) {
		flush := func(n int) {
			var b tern.Batch
			for device := range 40 {
				b.Put(fmt.Appendf(nil, "a%02d#%02d", device, n), "f", nil, 1000, []byte(noise(50)))
			}
			st.must(st.admin.Table(notes).Write(st.within(serviceLimit), &b))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
			time.Sleep(time.Second)
		}
		flush(0)
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the file.
		st.awaitWorkers()
		for _, table := range []string{notes, st.traffic.Contested, st.traffic.Ledger} {
			for _, row := range st.rows(table) {
				st.must(st.admin.Move(st.within(serviceLimit), table, append(row.Range.Start, 0), st.receiver.Name))
			}
		}
		for n := 1; n < 25; n++ {
			flush(n)
		}
		st.put("z", "in another tablet")

		st.receiver.kill()
		for _, table := range []string{notes, st.traffic.Ledger} {
			if _, err := st.admin.Table(table).Get(st.within(2*serviceLimit), []byte("z")); err != nil {
				st.t.Errorf("a sound tablet of %s is not recovered: %v", table, err)
			}
		}
		st.eventually(2*serviceLimit, func(ctx context.Context) error { return st.admin.DropTable(ctx, notes) })
	})
}

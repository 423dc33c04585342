package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// Two files of a tablet have no sound copy left, so its compactions fail and it comes to refuse writes. docs/operating/storage.md
// says to drop the keys of each. The second drop waits for a compaction, and that fails on the file which it is to remove.
func TestBugTheDropOfALostFilesKeysWaitsForEver(t *testing.T) {
	testkit.Slow(t)
	onStage(t, calm(), func(st *stage) {
		flushed := func(row func(device int) string) error {
			var b tern.Batch
			for device := range 40 {
				b.Put([]byte(row(device)), "f", nil, 1000, []byte(noise(50)))
			}
			if err := st.admin.Table(notes).Write(st.within(2*time.Second), &b); err != nil {
				return err
			}
			return st.admin.Flush(st.within(2*time.Second), notes)
		}
		for _, prefix := range []string{"a10", "a20"} {
			st.must(flushed(func(i int) string { return fmt.Sprintf("%s#%02d", prefix, i) }))
		}
		lost := st.rows(notes)[0].Contents.Slices
		for _, store := range st.stores {
			store.Disk().Damage(func(name string, data []byte) []byte {
				parsed, ours := storefmt.ParseName(name)
				if ours && slices.ContainsFunc(lost, func(s tablet.Slice) bool { return s.Section.File == parsed.File }) {
					return make([]byte, len(data))
				}
				return data
			})
		}
		st.owner.kill() // So that no cache has the files.
		st.awaitWorkers()
		for n := 0; n < 30 && flushed(func(device int) string { return fmt.Sprintf("a%02d@%02d", device, n) }) == nil; n++ {
			time.Sleep(time.Second)
		}

		for i, s := range lost {
			if err := st.admin.DropRows(st.within(5*serviceLimit), notes, tern.Range(s.Range.Start, s.Range.End)); err != nil {
				st.t.Fatalf("the keys of lost file %d of %d cannot be dropped: %v", i+1, len(lost), err)
			}
		}
		st.eventually(serviceLimit, func(ctx context.Context) error { return put(ctx, st.admin, "a", "written again") })
	})
}

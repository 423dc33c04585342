package sim

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/storefmt"
)

// The tablet serves its other keys, and so may be hot or grow. A split moves no data, but it measures each piece's share of every file.
func TestBugATabletWithALostFileCannotSplit(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("c1", "lost")
		st.put("c9", "lost")
		flushOnce(st, notes)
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
		st.put("a", "sound")
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("b")))
		st.expect("a", "sound")
		st.must(st.admin.Split(st.within(serviceLimit), notes, []byte("c5")))
		for _, row := range []string{"c1", "c9"} {
			if got, err := get(st.within(5*time.Second), st.admin, row); err == nil {
				t.Errorf("the file is lost, and yet row %q is %q", row, got)
			}
		}
	})
}

// A size that was only guessed must not cost a piece its share of the file.
func TestALostFileThatReturnsAfterSplitsHasAllItsRows(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		rows := []string{"c1", "c5", "c9"}
		for _, row := range rows {
			st.put(row, "found")
		}
		flushOnce(st, notes)
		lost := st.rows(notes)[0].Contents.Slices[0].Section.File
		invert := func() {
			for _, store := range st.stores {
				store.Disk().Damage(func(name string, data []byte) []byte {
					if parsed, ours := storefmt.ParseName(name); ours && parsed.File == lost {
						for i := range data {
							data[i] ^= 0xff
						}
					}
					return data
				})
			}
		}
		invert()
		st.owner.kill()
		st.awaitWorkers()
		for _, key := range []string{"c5", "c5\x00", "c9"} {
			st.must(st.admin.Split(st.within(serviceLimit), notes, []byte(key)))
		}
		_ = st.admin.Compact(st.within(5*time.Second), notes)
		time.Sleep(time.Minute) // For the collector.
		invert()
		for _, row := range rows {
			st.expect(row, "found")
		}
	})
}

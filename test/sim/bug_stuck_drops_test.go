package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// No compaction can clear the dropped ranges, since the tablet's file is lost. They stay bounded, and no drop hangs.
func TestDropsThatCannotBeCompactedEndWithTheReason(t *testing.T) {
	s := calm()
	s.rate = 1
	onStage(t, s, func(st *stage) {
		st.put("a", "first")
		st.put("c", "last")
		st.must(st.admin.Flush(st.within(serviceLimit), notes))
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
		var err error
		dropped := 0
		for ; err == nil && dropped < 100; dropped++ { // Each range has 8 KB.
			err = st.admin.DropRows(st.within(serviceLimit), notes, tern.Prefix(fmt.Appendf(nil, "b%02d%s", dropped, strings.Repeat("k", 4000))))
		}
		if dropped < 50 || err == nil || !strings.Contains(err.Error(), "cannot be rewritten") {
			st.t.Errorf("drop %d ended with %.300v", dropped, err)
		}
		st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Range([]byte("a"), []byte("d"))))
	})
}

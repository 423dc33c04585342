package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/testkit"
)

// These are two of the cuts that the cluster cures: the server is fenced, and others get its tablets. But it joins again
// with no tablets and the cut still there. All that asks every server something then waits for it, without end.
func TestBugACutOffServerWithNoTabletsBlocksAll(t *testing.T) {
	if testkit.KnownBug(t, 57) {
		return
	}
	for name, cut := range map[string]func(*stage) (heal func()){
		"from the storage nodes": func(st *stage) func() { return st.sever(hostsOf(st.owner), hostsOf(st.stores...)) },
		"from masters and servers": func(st *stage) func() {
			return st.sever(hostsOf(st.owner), append(st.allBut(st.owner), st.clients...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "old")
				st.must(st.admin.Flush(st.within(serviceLimit), notes))
				defer cut(st)()
				st.expect("a", "old")
				st.awaitHeirs()
				time.Sleep(serviceLimit)

				deleted := st.deletions()
				st.put("a", "new")
				st.must(st.admin.Compact(st.within(serviceLimit), notes))
				if time.Sleep(serviceLimit); deleted.Load() == 0 {
					st.t.Error("no garbage is collected")
				}

				st.tablets.Automatic = true
				st.must(st.admin.SetSettings(st.within(serviceLimit), &st.tablets))
				var cuts [][]byte
				for i := range 20 {
					cuts = append(cuts, fmt.Appendf(nil, "%02d", i))
				}
				st.must(st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "uneven", Families: []tern.Family{{Name: "f"}}}, cuts...))
				for _, row := range st.rows("uneven") {
					st.must(st.admin.Move(st.within(serviceLimit), "uneven", append(row.Range.Start, 0), st.cataloger.Name))
				}
				time.Sleep(3 * serviceLimit) // A tablet stays for two minutes where a person has put it.
				moved := 0
				for _, row := range st.rows("uneven") {
					if row.Owner.Name != st.cataloger.Name {
						moved++
					}
				}
				if moved == 0 {
					st.t.Error("no tablet is balanced")
				}

				if err := st.admin.DropTable(st.within(serviceLimit), notes); errors.Is(err, context.DeadlineExceeded) {
					st.t.Errorf("a table cannot be dropped: %v", err)
				} else {
					st.must(err)
				}
			})
		})
	}
}

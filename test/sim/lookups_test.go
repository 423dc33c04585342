package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/client/locate"
)

// The first client's look-ups fill the cache of the catalog's server.
func TestOneLookUpRenewsTheOwnersOfManyPages(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		ctx := st.within(serviceLimit)
		cuts := make([][]byte, 1200)
		for i := range cuts {
			cuts[i] = fmt.Appendf(nil, "%04d", i)
		}
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "wide", Families: []tern.Family{{Name: "f"}}}, cuts...))
		directory := locate.NewDirectory(st.pool, []string{st.rows("wide")[0].Owner.Addr})
		findAll := func(m *locate.Map) (lookUps int64) {
			before := directory.LookUps()
			for _, row := range st.rows("wide") {
				got, err := m.Find(ctx, locate.Place{Key: row.Range.Start})
				if st.must(err); got.Server.Addr != row.Owner.Addr || !got.Range.Equal(row.Range) {
					t.Fatalf("found %v at %s, want %v", got.Range, got.Server.Addr, row.Location)
				}
			}
			return directory.LookUps() - before
		}
		first, second := locate.NewMap(directory, st.rows("wide")[0].Table), locate.NewMap(directory, st.rows("wide")[0].Table)
		findAll(second)
		for _, split := range []bool{false, true} {
			at, want := cuts[len(cuts)-20], int64(1)
			if split {
				at, want = fmt.Appendf(nil, "%s+", at), 2
				st.must(st.admin.Split(ctx, "wide", at))
			}
			st.must(st.admin.Move(ctx, "wide", at, st.owner.Name))
			st.must(st.admin.Move(ctx, "wide", at, st.receiver.Name))
			time.Sleep(time.Second)
			for _, row := range st.rows("wide") {
				directory.ServerAt(row.Owner.Addr).Doubt()
			}
			findAll(first)
			if got := findAll(second); got != want {
				t.Errorf("%d look-ups, want %d (with a split: %t)", got, want, split)
			}
		}
	})
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/storage/disk"
)

// B1109
func TestBugChangesOfRulesGrowACatalogRowWithoutBound(t *testing.T) {
	s := calm()
	s.tablets.CompactionBytesPerS = 1
	onStage(t, s, func(st *stage) {
		st.put("a", noise(1<<20))
		change := func(n int) error {
			return st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetRule("f", tern.Rule{MaxVersions: 1 + n%2}))
		}
		var refusal error
		n := 0
		for ; refusal == nil && n < 300; n++ {
			refusal = change(n)
		}
		if kept := len(st.rows(notes)[0].Contents.Retired); !errors.Is(refusal, tern.ErrPrecondition) || kept < 256 {
			st.t.Fatalf("after %d changes the tablet has %d rule versions, and the answer is %v", n, kept, refusal)
		}
		st.must(st.admin.AlterTable(st.within(serviceLimit), notes, tern.SetProtected(true)))
		s.tablets.CompactionBytesPerS = 0
		st.must(st.admin.SetSettings(st.within(serviceLimit), &s.tablets))
		st.must(st.admin.Compact(st.within(repairLimit), notes))
		st.must(change(n - 1))
	})
}

// B1109
func TestBugOneBadCatalogRowKeepsOtherTabletsFromBeingRecovered(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		st.put("z", "beside it")
		old := st.rows(notes)[:1]
		bad := old[0]
		bad.Contents.RuleVersion = -1
		client, err := catalog.NewClient(st.within(serviceLimit), st.registry, st.pool)
		st.must(err)
		_, err = client.Commit(st.within(serviceLimit), []catalog.Change{catalog.Replace(old, []*catalog.Row{&bad})})
		st.must(err)
		st.owner.kill()
		st.receiver.kill() // So that one server gets all the tablets.
		st.expect("z", "beside it")
		st.must(st.admin.DropTable(st.within(serviceLimit), notes))
	})
}

// B1114
func TestBugARowOnUnmountedDisksIsCalledDamaged(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		increment := func() (int64, error) {
			return st.admin.Table(notes).Increment(st.within(serviceLimit), []byte("a"), "f", nil, 1)
		}
		_, err := increment()
		st.must(err)
		st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name)) // It has nothing in its cache.
		own := emptyFoldersRestart(st, disk.NewMemory(), disk.NewMemory(), disk.NewMemory())
		time.Sleep(3 * time.Second)
		time.AfterFunc(10*time.Second, func() { emptyFoldersRestart(st, own...) })
		if sum, err := increment(); err != nil || sum != 2 {
			st.t.Errorf("an increment that waited for the disks gives %d: %v", sum, err)
		}
	})
}

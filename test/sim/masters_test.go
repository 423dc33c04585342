package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/test/sim/world"
)

// startMastersOn restarts the masters on another folder, and returns what gives them back their own.
func (tr *trial) startMastersOn(folder *memkv.Store) (putBack func()) {
	restart := func(folder *memkv.Store) {
		tr.restartEtcd(folder)
		for _, n := range tr.masters {
			n.kill()()
		}
	}
	restart(folder)
	return func() { restart(nil) }
}

func emptyMasters(tr *trial, _ *rand.Rand) (any, func()) {
	return "all", tr.startMastersOn(memkv.New())
}

// oldMasters copies the masters' folders. In the end the masters run on the copy for a while, and then on their own folders.
func oldMasters(tr *trial, r *rand.Rand) (any, func()) {
	old, lasts := tr.CopyEtcd(), between(r, time.Millisecond, 12*time.Second)
	return "all", func() {
		if !tr.storesKnowBetter(old) {
			return
		}
		tr.diary.add("THE MASTERS START ON OLD DISKS")
		putBack := tr.startMastersOn(old)
		time.Sleep(lasts)
		putBack()
	}
}

// storesKnowBetter reports whether a copy of the masters' folders is one that the promises cover: the storage nodes whose
// disks never go back have all recorded something that it lacks, and it lists one of them as able to vote.
func (tr *trial) storesKnowBetter(old *memkv.Store) bool {
	records := registry.New(old)
	copied, err := records.Identity(tr.ctx)
	volumes, _ := records.MirrorVolumes(tr.within(time.Millisecond))
	hasVoter := false
	for _, n := range tr.stores[1:] { // The first is unluckyStore.
		seen, ok := tr.remembered.Load(n.Name)
		if err != nil || !ok || copied.Holds(seen.(timeline.Position)) {
			return false
		}
		record, _ := records.Store(tr.ctx, n.Name)
		holdsFiles := slices.ContainsFunc(volumes.All(), func(v registry.Volume) bool { return slices.Contains(v.Stores[:], n.Name) })
		hasVoter = hasVoter || holdsFiles && !record.Lost
	}
	return hasVoter
}

func TestMastersOnOldDisksChangeNothing(t *testing.T) {
	for _, disks := range []string{"empty", "old"} {
		for _, others := range []string{"run on", "boot before them", "boot after them"} {
			t.Run(fmt.Sprintf("%s, and the others %s", disks, others), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) { mastersGoBack(st, disks == "old", others) })
			})
		}
	}
}

func mastersGoBack(st *stage, old bool, others string) {
	folder := memkv.New()
	if old {
		folder = st.CopyEtcd()
	}
	ctx := st.within(serviceLimit)
	st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "later", Families: []tern.Family{{Name: "f"}}}))
	st.must(st.admin.Table("later").Apply(ctx, []byte("k"), tern.Put("f", nil, 1000, []byte("v"))))
	st.must(st.admin.Flush(ctx, "later"))
	st.put("a", "acknowledged")

	var boot []func()
	if others != "run on" {
		for _, n := range slices.Concat(st.servers, st.stores) {
			boot = append(boot, n.powerOff(nil))
		}
	}
	putBack := st.startMastersOn(folder)
	if others == "boot after them" {
		time.Sleep(time.Minute) // Leases run out meanwhile, and each raises the revision.
	}
	time.Sleep(100 * time.Millisecond) // Deletes that the right masters had ordered may end.
	removes := func(s world.Step) bool { return s.What == "remove" && !strings.HasSuffix(s.On, ".partial") }
	removal := st.lieInWait(0, removes, func(s world.Step) (world.Fate, func()) {
		st.t.Errorf("a file was deleted under the wrong masters: %v", s)
		return world.Proceed, func() {}
	})
	all(boot...)()
	time.Sleep(time.Minute)
	if client, err := st.connect(st.within(time.Second)); err == nil {
		if _, err := client.Table("later").Get(st.within(5*time.Second), []byte("k")); errors.Is(err, tern.ErrNotFound) {
			st.must(fmt.Errorf("the wrong masters have answered: %w", err))
		}
	}
	removal.end()

	putBack()
	st.expect("a", "acknowledged")
	st.eventually(serviceLimit, func(ctx context.Context) error {
		row, err := st.admin.Table("later").Get(ctx, []byte("k"))
		if value, _ := row.Value("f", nil); err == nil && string(value) != "v" {
			st.must(errors.New("the later table has lost its row"))
		}
		return err
	})
	st.verify()
}

// A machine that is resumed from a snapshot, or an outside etcd that is restored from one, proposes no timeline.
func TestRecordsThatGoBackWithNoRestartAreNeverFollowed(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		old := st.CopyEtcd()
		ctx := st.within(serviceLimit)
		st.must(st.admin.CreateTable(ctx, tern.Schema{Name: "later", Families: []tern.Family{{Name: "f"}}}))
		st.put("a", "acknowledged")
		var resumed *registry.Registry
		st.RestartEtcd(old, func(records kv.Store) { resumed = registry.New(records) })
		time.Sleep(2 * time.Second)
		for range 100 { // Its revision passes all that the nodes have seen.
			st.must(resumed.PutCount(ctx, "nobody", 1))
		}
		time.Sleep(30 * time.Second)
		if now, err := resumed.Identity(ctx); err != nil || now.State == timeline.Confirmed {
			st.must(fmt.Errorf("the old records are %+v, %w", now, err))
		}
		st.restartEtcd(nil)
		st.expect("a", "acknowledged")
		st.verify()
	})
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/storage/storefmt"
)

func TestBugRepairsOverrunANodesCapacity(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		const capacity = 12 << 20
		small := st.stores[2]
		start := small.kill()
		for i := range 40 { // More than a segment, and too little for a flush.
			st.put(fmt.Sprint(i), noise(1<<20))
		}
		st.shrunk.Store(capacity)
		start()
		var most int64
		for range 2000 {
			time.Sleep(10 * time.Millisecond)
			entries, err := small.Disk().Mount().List()
			st.must(err)
			var held int64
			for _, e := range entries {
				if name, ok := storefmt.ParseName(e.Name); ok && name.Segment {
					held += e.Bytes
				}
			}
			most = max(most, held)
		}
		if most > capacity {
			t.Errorf("a node with a capacity of %d MiB held %d MiB of log", capacity>>20, most>>20)
		}
	})
}

// Two nodes with room are added, to take over from the two that are drained.
func TestBugAFullNodeThatLacksFilesStopsDrains(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		sound, small := st.stores[0], st.stores[2]
		st.shrunk.Store(12 << 20)
		small.kill()()
		time.Sleep(5 * time.Second)
		st.shrunk.Store(0)
		for i := range 16 {
			st.put(fmt.Sprint(i), noise(1<<20))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.stores = append(st.stores, st.addNodes("added", 2, sound.run)...)
		time.Sleep(time.Second)
		isEmptyAfter := func(n *node, wait time.Duration) bool {
			time.Sleep(wait)
			left, err := st.admin.Drain(st.within(serviceLimit), n.Name)
			st.must(err)
			return left.Empty
		}
		isEmptyAfter(sound, 0)
		isEmptyAfter(small, 20*time.Second)
		if !isEmptyAfter(small, repairLimit) || !isEmptyAfter(sound, 0) {
			t.Errorf("the drains have not ended after %v", repairLimit)
		}
	})
}

// What is left of the one large file is more than the reserve, of 8 MiB.
func TestBugADropOfRowsFreesNothingOnSmallFullDisks(t *testing.T) {
	s := smallDisks()
	s.capacity = 64 << 20
	onStage(t, s, func(st *stage) {
		value := noise(256 << 10)
		takes := func(row string, seconds int) bool {
			for range seconds {
				err := put(st.within(serviceLimit), st.admin, row, value)
				if text := fmt.Sprint(err); !strings.Contains(text, "are full") && !strings.Contains(text, "room for a write") {
					st.must(err)
					return true
				}
				time.Sleep(time.Second)
			}
			return false
		}
		for i := range 80 {
			if !takes(fmt.Sprintf("a%02d", i), 60) {
				st.t.Fatal("the disks are full too soon")
			}
		}
		st.must(st.admin.Compact(st.within(serviceLimit), notes))
		for i := 0; takes(fmt.Sprint("z", i), 10); i++ {
			if i > 1000 {
				st.t.Fatal("the disks do not fill")
			}
		}
		st.must(st.admin.DropRows(st.within(serviceLimit), notes, tern.Range(nil, []byte("a32"))))
		if !takes("b", 75) {
			t.Errorf("75 s after 8 MiB were dropped, the disks are still full")
		}
		st.expect("a31", "")
		st.expect("a32", value)
	})
}

package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/test/sim/world"
)

// B524. The log has left a full node out. Both others have all of it, so the seal has no need of that node's disk.
func TestBugASealOverrunsTheCapacityOfANodeThatItDoesNotNeed(t *testing.T) {
	for name, restarted := range map[string]int{"the server dies": 0, "so do both holders": 2} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				const capacity = 1 << 20
				nodes := st.holdersOfOwner()
				small, value := nodes[0], noise(2*capacity)
				st.shrunk.Store(capacity)
				small.kill()()
				time.Sleep(15 * time.Second)
				st.shrunk.Store(0)
				st.put("a", value)
				defer st.Intercept(func(s world.Step) world.Fate {
					if step(nil, "store.fence", nodes[2].Host)(s) {
						time.Sleep(100 * time.Millisecond)
					}
					return world.Proceed
				})()
				all(st.owner.kill(), toEach(nodes[1:][:restarted], (*node).kill))()
				defer st.inBackground(func(ctx context.Context) {
					for backoff.Sleep(ctx, 10*time.Millisecond) == nil {
						entries, _ := small.Disk().Mount().List()
						for _, e := range entries {
							if name, ok := storefmt.ParseName(e.Name); ok && name.Segment && e.Bytes > capacity {
								t.Errorf("a node with a capacity of %d bytes holds %d of a log", capacity, e.Bytes)
								return
							}
						}
					}
				})()
				st.expect("a", value)
			})
		})
	}
}

// B525. A long compaction has the heir's memory for large cells, and the tablet that it recovers is deep enough to be merged first.
func TestBugARecoveryWaitsForAMergesRoom(t *testing.T) {
	if hurried() {
		t.Skip("it moves hundreds of megabytes")
	}
	s := calm()
	s.tablets.CompactionBytesPerS, s.tablets.Pushback = 1, false
	onStage(t, s, func(st *stage) {
		const other = "other"
		st.must(st.admin.CreateTable(st.ctx, tern.Schema{Name: other, Families: []tern.Family{{Name: "f"}}}))
		st.must(st.admin.Move(st.ctx, other, []byte("a"), st.cataloger.Name))
		st.receiver.kill()
		for i := range 24 {
			st.put("a", fmt.Sprint(i, noise(64<<10), strings.Repeat("x", 24<<20*(i/22))))
			st.must(st.admin.Flush(st.within(serviceLimit), notes))
		}
		st.must(st.admin.Table(other).Apply(st.within(serviceLimit), []byte("a"), tern.Put("f", nil, 1000, []byte(noise(48<<20)))))
		defer st.inBackground(func(ctx context.Context) { _ = st.admin.Compact(ctx, other) })()
		time.Sleep(10 * time.Second)
		st.put("b", "acknowledged")
		if depth := len(st.rows(notes)[0].Contents.Slices); depth < 24 {
			st.t.Fatalf("the tablet has only %d slices", depth)
		}
		st.owner.kill()
		st.expect("b", "acknowledged")
	})
}

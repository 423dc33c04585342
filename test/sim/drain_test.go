package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/disk"
)

// A random fault falls during the drain. Once the node is called empty it is destroyed, and
// at once so is a second, so a copy that the drain had left behind would be a write lost.
func TestADrainedStorageNodeIsNotMissed(t *testing.T) {
	for i := range 8 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			s := cramped()
			s.Stores = 5
			onStage(t, s, func(st *stage) {
				r := rand.New(rand.NewPCG(st.seed, 0))
				drained := st.stores[4]
				st.underLoad(func() {
					time.Sleep(3 * time.Second)
					_, err := st.admin.Drain(st.within(serviceLimit), drained.Name)
					st.must(err)
					time.Sleep(time.Duration(r.Int64N(int64(2 * time.Second))))
					end := pick(r, []harm{kill, powerOff, pause})(st.trial, r, pick(r, []*node{st.master, st.owner, drained, st.stores[1]}))
					time.Sleep(time.Duration(r.Int64N(int64(10 * time.Second))))
					end()
					st.eventually(repairLimit, func(ctx context.Context) error {
						left, err := st.admin.Drain(ctx, drained.Name)
						if err == nil && !left.Empty {
							err = fmt.Errorf("left: %+v", *left)
						}
						return err
					})
					drained.powerOff(nil)
					restore := st.blackout(nil)
					st.stores[0].SwapDisk(disk.NewMemory())
					restore()
				})
			})
		})
	}
}

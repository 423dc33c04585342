package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/parallel"
)

// B33: the reader has seen the very end of a log that others are writing when the power goes.
func TestAReaderFollowsItsOwnClusterAfterAPowerCutUnderLoad(t *testing.T) {
	for name, before := range map[string]func(*stage){
		"nothing":                   func(*stage) {},
		"a storage node has frozen": func(st *stage) { time.AfterFunc(5*time.Second, st.stores[0].Pause()) },
		"the log has stalled":       func(st *stage) { time.AfterFunc(2*time.Second, st.sever(hostsOf(st.owner), hostsOf(st.stores...))) },
		"a storage node has died":   func(st *stage) { st.stores[0].kill()() },
		"the server has paused":     func(st *stage) { defer st.owner.Pause()(); time.Sleep(30 * time.Second) },
		"a move":                    func(st *stage) { st.must(st.admin.Move(st.within(serviceLimit), notes, []byte("a"), st.receiver.Name)) },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				reader := st.warmClient()
				defer reader.Close()
				stop := st.inBackground(func(ctx context.Context) {
					_ = parallel.Times(ctx, 4, 4, func(ctx context.Context, i int) error {
						for n := 0; ctx.Err() == nil; n++ {
							if i == 0 {
								_, _ = get(ctx, reader, "a")
							} else {
								_ = put(ctx, st.admin, "a", fmt.Sprint(n))
							}
							time.Sleep(3 * time.Millisecond)
						}
						return nil
					})
				})
				before(st)
				time.Sleep(time.Second)
				restore := st.blackout(nil)
				stop()
				restore()
				_, err := get(st.within(serviceLimit), reader, "a")
				st.must(err)
			})
		})
	}
}

package sim

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/test/sim/world"
)

// A busy client with short deadlines loses its packets to a server, and then each tunnel in turn fails it. No increment counts twice.
func TestABusyClientFindsAnotherTunnel(t *testing.T) {
	for name, fail := range map[string]func(st *stage, client []*world.Host, tunnel *node) (mend func()){
		"it is killed":         func(_ *stage, _ []*world.Host, tunnel *node) func() { tunnel.kill()(); return func() {} },
		"the client misses it": func(st *stage, client []*world.Host, tunnel *node) func() { return st.sever(client, hostsOf(tunnel)) },
		"it misses the server": func(st *stage, _ []*world.Host, tunnel *node) func() {
			return st.sever(hostsOf(tunnel), hostsOf(st.owner))
		},
	} {
		for _, deadline := range []time.Duration{300 * time.Millisecond, 5 * time.Second} {
			t.Run(fmt.Sprint(name, ", with deadlines of ", deadline), func(t *testing.T) {
				onStage(t, calm(), func(st *stage) {
					client := st.through("busy client", func(n rpc.Network) rpc.Network { return n })
					defer client.Close()
					own := st.clients[len(st.clients)-1:]
					var mu sync.Mutex
					var tunnel *node
					defer st.Intercept(func(s world.Step) world.Fate {
						if s.Host == own[0] && s.What == string(rpc.Tunnel) {
							mu.Lock()
							defer mu.Unlock()
							tunnel = st.nodeOn(s.To)
						}
						return world.Proceed
					})()
					var least, most int64
					serve := func(when string) {
						for began, failed := time.Now(), true; failed; time.Sleep(100 * time.Millisecond) {
							if time.Since(began) > 30*time.Second {
								st.must(fmt.Errorf("it is not served %s", when))
							}
							failed = false
							var calls sync.WaitGroup
							for range 8 {
								calls.Go(func() {
									_, err := client.Table(notes).Increment(st.within(deadline), []byte("a"), "f", nil, 1)
									mu.Lock()
									defer mu.Unlock()
									if failed = failed || err != nil; err == nil {
										least++
									}
									if !errors.Is(err, tern.ErrRefused) {
										most++
									}
								})
							}
							calls.Wait()
						}
					}
					serve("at first")
					defer st.Cut(hostsOf(st.owner), own)()
					serve("after the cut")
					mu.Lock()
					first := tunnel
					mu.Unlock()
					defer fail(st, own, first)()
					serve("after its tunnel has failed")
					if n, err := st.admin.Table(notes).Increment(st.within(serviceLimit), []byte("a"), "f", nil, 0); err != nil || n < least || n > most {
						t.Errorf("the count is %d, and should be %d to %d: %v", n, least, most, err)
					}
				})
			})
		}
	}
}

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/test/sim/world"
)

// The replay is made to last for seconds, by holding up its file. A caller that has found the new owner stays with it.
func TestACallerWaitsAtTheServerThatRecoversItsTablet(t *testing.T) {
	for name, call := range map[string]func(*stage){
		"write": func(st *stage) { st.put("a", "after") },
		"read":  func(st *stage) { st.expect("a", "before") },
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, calm(), func(st *stage) {
				st.put("a", "before")
				defer st.Intercept(func(s world.Step) world.Fate {
					if s.What == string(storerpc.Put) {
						time.Sleep(1500 * time.Millisecond)
					}
					return world.Proceed
				})()
				defer st.owner.kill()()
				for died := time.Now(); ; {
					err := st.admin.Table(notes).Apply(st.within(50*time.Millisecond), []byte("a"), note("before"))
					if strings.Contains(fmt.Sprint(err), "is recovering") {
						break
					} else if err == nil || time.Since(died) > serviceLimit {
						st.t.Fatalf("no refusal has told of the recovery, and the last outcome is %v", err)
					}
				}
				before, began := st.admin.LookUps(), time.Now()
				call(st)
				lookUps, took := st.admin.LookUps()-before, time.Since(began)
				if st.t.Logf("%d look-ups in %v", lookUps, took); took < time.Second || float64(lookUps) > 2+took.Seconds() {
					st.t.Error("that is too many, or the replay was too short to tell")
				}
			})
		})
	}
}

package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/test/sim/world"
)

const manyTables = 200

func plainTable(name string) tern.Schema {
	return tern.Schema{Name: name, Families: []tern.Family{{Name: "f"}}}
}

// B1126. The collector visits each table by itself, so it is held off.
func TestBugEveryTableCostsTheMasterACall(t *testing.T) {
	for name, job := range map[string]func(*stage){
		"a new table": func(st *stage) { st.must(st.admin.CreateTable(st.within(serviceLimit), plainTable("last"))) },
		"a recovery": func(st *stage) {
			st.owner.kill()()
			st.expect("a", "value")
		},
		"a stop": func(st *stage) {
			began := time.Now()
			defer st.owner.terminate()()
			st.eventually(serviceLimit, func(ctx context.Context) error {
				status, err := st.admin.Status(ctx)
				if err == nil && len(status.Servers) == len(st.servers) {
					err = fmt.Errorf("%s still runs", st.owner.Name)
				}
				return err
			})
			testkit.Equal(st.t, fmt.Sprint("it has left promptly, in ", time.Since(began)), time.Since(began) < 4*time.Second, true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := calm()
			s.CollectEvery = time.Hour
			onStage(t, s, func(st *stage) {
				st.put("a", "value")
				st.must(parallel.Times(st.ctx, 16, manyTables, func(_ context.Context, i int) error {
					return st.admin.CreateTable(st.within(serviceLimit), plainTable(fmt.Sprint("t", i)))
				}))
				time.Sleep(15 * time.Second)
				var lists atomic.Int64
				stop := st.Intercept(func(s world.Step) world.Fate {
					if step(st.master.Host, string(catalog.List), nil)(s) {
						lists.Add(1)
					}
					return world.Proceed
				})
				job(st)
				time.Sleep(20 * time.Second) // For the searches and sweeps that follow.
				stop()
				if lists.Load() > manyTables/4 {
					t.Errorf("beside %d tables, the master has read the catalog with %d calls", manyTables, lists.Load())
				}
			})
		})
	}
}

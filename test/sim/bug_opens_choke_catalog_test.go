package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

// A control.open holds its bytes of the receiver's 64 MiB for requests from nodes until its tablets serve. They serve
// only after two catalog.swap calls, which need room in the same budget on the catalog's server.
//
// Here all servers die, and one is back some seconds before the others. It gets the catalog, and an open for each dead
// server's log. Long keys stand in for what makes real rows large (many slices, many families), since they cost the test least.
func TestBugOpensChokeTheCatalog(t *testing.T) {
	testkit.Slow(t)
	const servers, tablets, keyBytes = 16, 3200, 4000
	s := calm()
	s.Servers, s.CollectEvery, s.CacheBytes = servers, time.Hour, 64<<20
	simulate(t, s, func(tr *trial) {
		var families []tern.Family
		for i := range 100 {
			families = append(families, tern.Family{Name: fmt.Sprintf("%s%02d", strings.Repeat("f", 62), i)})
		}
		var cuts [][]byte
		for i := 1; i < tablets; i++ {
			cuts = append(cuts, fmt.Appendf(nil, "%06d%s", i, strings.Repeat("k", keyBytes)))
		}
		tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: "large", Families: families}, cuts...))
		table := tr.admin.Table("large")
		var some [][]byte
		for i := 0; i < len(cuts); i += 37 {
			some = append(some, cuts[i])
			tr.must(table.Put(tr.within(serviceLimit), cuts[i], families[0].Name, nil, []byte("kept")))
		}

		var restarts []func()
		for _, n := range tr.servers {
			restarts = append(restarts, n.kill())
		}
		time.Sleep(time.Second)
		restarts[0]()
		time.Sleep(15 * time.Second)
		all(restarts...)()

		tr.eventually(serviceLimit, func(ctx context.Context) error {
			rows, err := table.GetMany(ctx, some)
			if err == nil && len(rows) != len(some) {
				err = fmt.Errorf("%d rows of %d were found", len(rows), len(some))
			}
			return err
		})
	})
}

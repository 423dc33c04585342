package locate_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// cutCatalog cuts the catalog at every so many tablets.
func cutCatalog(c *wiretest.Cluster, tablets, every int) {
	var cuts []string
	for i := every; i < tablets; i += every {
		cuts = append(cuts, key(i))
	}
	c.CutCatalog(cuts...)
}

// B136. An answer ends at a cut in the catalog, but callers beyond the cut waited for it, again and again.
func TestBugLookUpsTakeTurnsWhenTheCatalogHasManyCuts(t *testing.T) {
	const tablets, batches, lookUpTakes = 400, 8, 20 * time.Millisecond
	for _, state := range []string{"new client", "doubted server", "doubted server and unheard cuts"} {
		t.Run(state, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, d, m := start(t, tablets)
				if state != "new client" {
					for i := range tablets {
						find(t, m, i)
					}
					time.Sleep(time.Second)
					find(t, m, 0).Doubt()
					c.Reassign("s0", "s1")
					time.Sleep(time.Second)
				}
				cutCatalog(c, tablets, 1)
				if state != "doubted server and unheard cuts" {
					if _, err := d.Refresh(t.Context()); err != nil {
						t.Fatal(err)
					}
				}
				c.Locating = func() { time.Sleep(lookUpTakes) }

				began, before := time.Now(), lookUps(c)
				row := func(i int) []byte { return []byte(key(i)) }
				var callers sync.WaitGroup
				for range batches {
					callers.Go(func() {
						servers := make([]*locate.Server, tablets)
						if err := m.FindAll(t.Context(), m.Route(servers, row), row); err != nil {
							t.Error(err)
						}
						m.Route(servers, row)
						for i, s := range servers {
							if s == nil || s.Addr != c.Owner(key(i)) {
								t.Errorf("row %d is routed to %v", i, s)
							}
						}
					})
				}
				for i := 0; i < tablets; i += 7 { // Scans, in both directions.
					callers.Go(func() {
						at := locate.Place{Key: []byte(key(i + i%2)), Before: i%2 == 1}
						if found, err := m.Find(t.Context(), at); err != nil || found.Server.Addr != c.Owner(key(i)) {
							t.Errorf("tablet %d: got %v, %v", i, found, err)
						}
					})
				}
				callers.Wait()
				took := time.Since(began)
				t.Logf("%d look-ups in %v", lookUps(c)-before, took)
				if took > time.Second {
					t.Error("callers stalled for over a second")
				}
			})
		})
	}
}

// A dead server costs a look-up for each of the catalog's tablets, and not for each of its own.
func TestDoubtfulTabletsShareALookUpBetweenCuts(t *testing.T) {
	for _, every := range []int{10, 100} {
		t.Run(fmt.Sprint(every), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const tablets = 400
				c, _, m := start(t, tablets)
				cutCatalog(c, tablets, every)
				for i := range tablets {
					find(t, m, i)
				}
				time.Sleep(time.Second)
				find(t, m, 0).Doubt()
				time.Sleep(time.Second)
				c.Locating = func() { time.Sleep(time.Millisecond) }
				before := lookUps(c)
				var callers sync.WaitGroup
				for i := range tablets {
					callers.Go(func() { find(t, m, i) })
				}
				callers.Wait()
				if n := lookUps(c) - before; n != tablets/every {
					t.Errorf("%d look-ups, want %d", n, tablets/every)
				}
			})
		})
	}
}

package locate_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func key(i int) string { return fmt.Sprintf("%06d", i) }

func place(i int) locate.Place { return locate.Place{Key: []byte(key(i))} }

// start returns a cluster in which tablet i begins at key(i).
func start(t *testing.T, tablets int) (*wiretest.Cluster, *locate.Directory, *locate.Map) {
	var cuts []string
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, key(i))
	}
	c := wiretest.Start(t, cuts...)
	d := locate.NewDirectory(c.Pool, []string{wiretest.Master})
	return c, d, locate.NewMap(d, c.ID())
}

func lookUps(c *wiretest.Cluster) int { return c.Calls(string(wire.Locate), wiretest.Catalog) }

func find(t *testing.T, m *locate.Map, i int) *locate.Server {
	t.Helper()
	tablet, err := m.Find(t.Context(), place(i))
	if err != nil {
		t.Errorf("finding %d: %v", i, err)
		return new(locate.Server)
	}
	return tablet.Server
}

func TestConcurrentMissesShareALookUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, m := start(t, 10)
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() { find(t, m, 0) })
		}
		callers.Wait()
		for i := range 10 {
			find(t, m, i)
		}
		if n := lookUps(c); n != 1 {
			t.Errorf("%d look-ups, want 1", n)
		}
	})
}

func TestADeadServerCostsFewLookUps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tablets, outage = 6000, 3 * time.Second
		c, _, m := start(t, tablets)
		for i := range tablets {
			find(t, m, i)
		}
		cold := lookUps(c)
		time.AfterFunc(outage, func() { c.Reassign("s0", "s1") })
		var callers sync.WaitGroup
		for i := 0; i < tablets; i += len(wiretest.Servers) {
			callers.Go(func() {
				var pause backoff.Backoff
				for s := find(t, m, i); s.Addr == "s0" && pause.Wait(t.Context()) == nil; s = find(t, m, i) {
					s.Doubt()
				}
			})
		}
		callers.Wait()
		after := lookUps(c) - cold
		t.Logf("%d look-ups to fill the map, and %d for 2,000 callers in an outage of %v", cold, after, outage)
		if cold > 10 || after > 1000 {
			t.Error("that is too many")
		}
	})
}

func TestAMovedTabletIsFollowedWithoutTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, m := start(t, 10)
		c.Forward = func(addr string) string { return map[string]string{"s0": "s1"}[addr] }
		refuse := func(want string, wantLookUps int) {
			t.Helper()
			time.Sleep(time.Second)
			m.Doubt(place(0), find(t, m, 0))
			var callers sync.WaitGroup
			for range 20 {
				callers.Go(func() {
					if s := find(t, m, 0); s.Addr != want || lookUps(c) != wantLookUps {
						t.Errorf("found %s after %d look-ups, want %s after %d", s.Addr, lookUps(c), want, wantLookUps)
					}
				})
			}
			callers.Wait()
		}
		find(t, m, 0)
		c.Split("", "s2")
		refuse("s1", 1)
		refuse("s2", 2) // The address was wrong, and s1 knows nothing.
		if n := c.Calls(string(wire.Forward), "s0"); n != 1 {
			t.Errorf("the first server was asked %d times, want once", n)
		}
	})
}

func TestLookUpsNeedNoMaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, d, m := start(t, 3)
		find(t, m, 0)
		c.Freeze("s1")
		c.Split(key(0), "s2")
		time.Sleep(time.Second)
		for range 20 {
			if _, err := d.Refresh(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		m.Doubt(place(0), find(t, m, 0))
		if s := find(t, m, 0); s.Addr != "s2" {
			t.Errorf("the tablet is at %s, want s2", s.Addr)
		}
		if n := c.Calls(string(wire.GetDirectory), wiretest.Master); n != 1 {
			t.Errorf("the master was asked %d times, want only the first", n)
		}
	})
}

func TestADoubtfulLocationServesWhileTheCatalogIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, d, m := start(t, 3)
		s := find(t, m, 0)
		c.Kill(wiretest.Catalog)
		time.Sleep(time.Second)
		if s.Doubt(); find(t, m, 0) != s {
			t.Error("the location was lost")
		}
		if _, err := locate.NewMap(d, c.ID()).Find(t.Context(), place(0)); !errs.KindOf(err).Retryable() {
			t.Errorf("got %v, want an error to retry", err)
		}
	})
}

func TestListCoversTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, _, m := start(t, 2500)
		if all, err := m.List(t.Context()); err != nil || len(all) != 2500 {
			t.Errorf("got %d tablets, %v", len(all), err)
		}
	})
}

func TestAnUnreachableClusterSaysWhatWasTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := wiretest.Start(t)
		c.Freeze("s0")
		_, err := locate.NewDirectory(c.Pool, []string{"nowhere", "s0"}).Get(t.Context())
		for _, want := range []string{"nowhere", "s0", "tern up"} {
			if !errs.Is(err, errs.Unreachable) || !strings.Contains(err.Error(), want) {
				t.Errorf("%v does not mention %q", err, want)
			}
		}
	})
}

func TestServersThatDiedTogetherAreLookedUpTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tablets = 300
		c, _, m := start(t, tablets)
		findAll := func() {
			time.Sleep(time.Second)
			for i := range tablets {
				find(t, m, i)
			}
		}
		findAll()
		first, second := find(t, m, 0), find(t, m, 1)
		time.Sleep(time.Second)
		first.Doubt()
		second.Doubt()
		findAll() // The catalog still names both.
		c.Reassign(first.Addr, "s2")
		c.Reassign(second.Addr, "s2")
		time.Sleep(time.Second)
		m.Doubt(place(0), first) // Only one tablet is in doubt.
		before := lookUps(c)
		if find(t, m, 0); find(t, m, tablets-2) == second || lookUps(c) != before+1 {
			t.Errorf("after %d look-ups, the map still names a server that is dead", lookUps(c)-before)
		}
	})
}

// B971. Each answer left a smaller hole before the row that had missed.
func TestBugAWritersLastLookUpsComeSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tablets = 9000
		_, _, m := start(t, tablets)
		random, misses, last := testkit.Rand(t), 0, 0
		for n, i := range random.Perm(tablets) {
			if _, sure := m.Cached(place(i)); !sure {
				misses, last = misses+1, n
			}
			find(t, m, i)
			synctest.Wait()
		}
		if t.Logf("%d rows missed, and the last was row %d", misses, last); misses > 3*tablets/wire.MaxLocations {
			t.Error("that is too many")
		}
	})
}

// BenchmarkBatchesMeetADeadServer routes 500 batches of 500 rows at once, of which a third were a dead server's.
func BenchmarkBatchesMeetADeadServer(b *testing.B) {
	const tablets = 63
	var cuts []string
	rows := make([][]byte, 500)
	for i := range rows {
		if rows[i] = []byte(key(i % tablets)); i > 0 && i < tablets {
			cuts = append(cuts, key(i))
		}
	}
	c := wiretest.Start(b, cuts...)
	m := locate.NewMap(locate.NewDirectory(c.Pool, []string{wiretest.Master}), c.ID())
	first, err := m.Find(b.Context(), place(0))
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		b.StopTimer()
		time.Sleep(110 * time.Millisecond) // Until a doubt counts again.
		first.Server.Doubt()
		unsure := m.Route(make([]*locate.Server, len(rows)), func(i int) []byte { return rows[i] })
		b.StartTimer()
		var batches sync.WaitGroup
		for range 500 {
			batches.Go(func() {
				if err := m.FindAll(b.Context(), slices.Clone(unsure), func(i int) []byte { return rows[i] }); err != nil {
					b.Error(err)
				}
			})
		}
		batches.Wait()
	}
}

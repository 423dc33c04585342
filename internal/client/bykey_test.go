package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// Rows of three cells are left out of a read by key, and scanned for in two chunks.
func TestMultiGetsAreExactWhicheverRowsAreLeftToAScan(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		random := seeded(t)
		c.ChunkCells, c.AnswerRows = 2, 5
		var all []keys.Range
		rows := map[string]string{}
		for i := range 1300 {
			key, values := fmt.Sprintf("%c%04d", alphabet[i/50], i), []string{"1", "2", "3"}[:random(4)]
			if all = append(all, keys.Single([]byte(key))); len(values) > 0 {
				c.Set(key, values...)
				rows[key] = key + ":123"[:1+len(values)]
			}
		}
		var mu sync.Mutex
		c.Sending = func(string, *wire.Chunk) error {
			mu.Lock()
			defer mu.Unlock()
			if random(10) == 0 {
				reshape(c, random)
			}
			if random(30) == 0 {
				return wiretest.ErrSever
			}
			return nil
		}
		for _, every := range []int{400, 100, 30, 100, 7, 1, 30, 1} {
			var q client.Query
			var want []string
			mu.Lock()
			for _, row := range all {
				if random(every) > 0 {
					continue
				}
				if q.Ranges = append(q.Ranges, row); rows[string(row.Start)] != "" {
					want = append(want, rows[string(row.Start)])
				}
			}
			mu.Unlock()
			wantRows(t, table, q, want)
		}
	})
}

// withGets runs a test on a table whose tablets are known, and whose answers take a millisecond unless it says otherwise.
func withGets(t *testing.T, test func(_ *testing.T, _ *wiretest.Cluster, get func(context.Context, int) error)) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		for _, row := range alphabet {
			c.Set(string(row), string(row))
		}
		_, err := table.Read(t.Context(), client.Query{Ranges: keys.Set{{}}}, new(recorder))
		testkit.Check(t, err)
		c.Sending = func(string, *wire.Chunk) error { time.Sleep(time.Millisecond); return nil }
		test(t, c, func(ctx context.Context, i int) error {
			var got recorder
			row := alphabet[i%len(alphabet):][:1]
			_, err := table.Read(ctx, client.Query{Ranges: singles(row)}, &got)
			if err == nil && !slices.Equal(got.rows, []string{row + ":" + row}) {
				t.Errorf("the get of %s gave %v", row, got.rows)
			}
			return err
		})
	})
}

func atOnce(n int, f func(int)) {
	var all sync.WaitGroup
	for i := range n {
		all.Go(func() { f(i) })
	}
	all.Wait()
}

func TestGetsShareCallsAndALoneOneDoesNotWait(t *testing.T) {
	withGets(t, func(t *testing.T, c *wiretest.Cluster, get func(context.Context, int) error) {
		atOnce(1000, func(i int) {
			if err := get(t.Context(), i); err != nil {
				t.Error(err)
			}
		})
		if calls := c.Calls(string(wire.Read), wiretest.Servers[:]...); calls > 50 {
			t.Errorf("they took %d calls", calls)
		}
		began := time.Now()
		testkit.Check(t, get(t.Context(), 0))
		testkit.Equal(t, "the time of a lone get", time.Since(began), time.Millisecond)
	})
}

// blockNoter is a sink that notes in which block its cells have come.
type blockNoter struct {
	recorder
	block *block.Block
}

func (n *blockNoter) Cells(s block.Span) error {
	n.block = s.Block
	return n.recorder.Cells(s)
}

// A gateway's sink moves the bytes of a block: see block.Layout.
func TestBugGetsThatShareACallShareNoBlock(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		key := func(i int) string { return fmt.Sprintf("a%04d", i) }
		for i := range 500 {
			c.Set(key(i), "1")
		}
		_, err := table.Read(t.Context(), client.Query{Ranges: keys.Set{{}}}, new(recorder))
		testkit.Check(t, err)
		c.Sending = func(string, *wire.Chunk) error { time.Sleep(time.Millisecond); return nil }
		var given sync.Map
		atOnce(500, func(i int) {
			var got blockNoter
			_, err := table.Read(t.Context(), client.Query{Ranges: keys.Set{keys.Single([]byte(key(i)))}}, &got)
			if _, shared := given.LoadOrStore(got.block, i); err != nil || shared || !slices.Equal(got.rows, []string{key(i) + ":1"}) {
				t.Errorf("get %d gave %v, %v; another had its block: %t", i, got.rows, err, shared)
			}
		})
	})
}

func TestAGetThatIsGivenUpEndsNoOther(t *testing.T) {
	withGets(t, func(t *testing.T, c *wiretest.Cluster, get func(context.Context, int) error) {
		c.Sending = func(string, *wire.Chunk) error { time.Sleep(100 * time.Millisecond); return nil }
		began := time.Now()
		atOnce(300, func(i int) {
			patience := []time.Duration{time.Second, 100 * time.Microsecond, 50 * time.Millisecond}[i%3]
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			if err := get(ctx, i); (err == nil) != (i%3 == 0) || err != nil && (!errors.Is(err, context.DeadlineExceeded) || time.Since(began) != patience) {
				t.Errorf("get %d, after %v: %v", i, time.Since(began), err)
			}
		})
	})
}

func TestRefusedGetsComeBackTogether(t *testing.T) {
	withGets(t, func(t *testing.T, c *wiretest.Cluster, get func(context.Context, int) error) {
		began := time.Now()
		var scans atomic.Int32
		c.Sending = func(_ string, chunk *wire.Chunk) error {
			if time.Sleep(time.Millisecond); chunk.Rows == nil {
				scans.Add(1)
			}
			if time.Since(began) < time.Second {
				return admit.Refusal(errs.OfTable, admit.Limit, "overloaded")
			}
			return nil
		}
		atOnce(1000, func(i int) {
			if err := get(t.Context(), i); err != nil {
				t.Error(err)
			}
		})
		if calls := c.Calls(string(wire.Read), wiretest.Servers[:]...); calls > 200 || scans.Load() > 0 {
			t.Errorf("they took %d calls, and %d chunks of scans", calls, scans.Load())
		}
	})
}

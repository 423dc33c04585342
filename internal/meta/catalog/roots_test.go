package catalog

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
)

// countingStore counts the entries that are read, and calls afterGet, if it is set, after each Get.
type countingStore struct {
	kv.Store
	read     atomic.Int64
	afterGet func()
}

func (s *countingStore) Get(ctx context.Context, key string) (kv.Entry, error) {
	s.read.Add(1)
	e, err := s.Store.Get(ctx, key)
	if s.afterGet != nil {
		s.afterGet()
	}
	return e, err
}

func (s *countingStore) List(ctx context.Context, prefix string) ([]kv.Entry, kv.Revision, error) {
	entries, revision, err := s.Store.List(ctx, prefix)
	s.read.Add(int64(len(entries)))
	return entries, revision, err
}

// withRoots runs a test on a catalog of n tablets.
func withRoots(t *testing.T, n int, test func(*testing.T, *Client, *countingStore, []Row)) {
	synctest.Test(t, func(t *testing.T) {
		store := &countingStore{Store: memkv.New()}
		reg := registry.New(store)
		rows := make([]Row, n)
		for i := range rows {
			rows[i].Table, rows[i].Version = ids.Catalog, 1
			if i > 0 {
				rows[i].Range.Start = fmt.Appendf(nil, "%08d", i)
				rows[i-1].Range.End = rows[i].Range.Start
			}
		}
		for _, row := range rows {
			if _, err := reg.PutRoots(t.Context(), []registry.Root{{Location: row.Location, Stored: row.Encode()}}); err != nil {
				t.Fatal(err)
			}
		}
		c, err := NewClient(t.Context(), reg, nil)
		if err != nil {
			t.Fatal(err)
		}
		store.read.Store(0)
		test(t, c, store, rows)
	})
}

func mustApply(t *testing.T, c *Client, change Change) {
	t.Helper()
	if outcomes, err := c.Commit(t.Context(), []Change{change}); err != nil || outcomes[0] != Applied {
		t.Fatalf("the change ended with %v, %v", outcomes, err)
	}
}

// A recovery changes every tablet of the catalog. The work must grow with their number, and not with its square.
func TestBugAChangeToOneRootReadsThemAll(t *testing.T) {
	const roots = 850
	withRoots(t, roots, func(t *testing.T, c *Client, store *countingStore, rows []Row) {
		copies := 0
		for i, next := range rows {
			_, stale := c.roots.Get()
			next.Epoch++
			mustApply(t, c, Replace(rows[i:i+1], []*Row{&next}))
			if row, err := c.RowAt(t.Context(), ids.Catalog, next.Range.Start); err != nil || row.Epoch != next.Epoch {
				t.Fatalf("the row is %+v, %v", row.Head, err)
			}
			time.Sleep(200 * time.Microsecond)
			select {
			case <-stale:
				copies++
			default:
			}
		}
		if read := store.read.Load(); read > 2*roots {
			t.Errorf("%d changes and look-ups read %d rows from etcd", roots, read)
		}
		if copies > roots/32 {
			t.Errorf("%d changes made the mirror copy all its rows %d times", roots, copies)
		}
		time.Sleep(100 * time.Millisecond)
		for _, root := range c.Roots() {
			if root.Epoch != 1 {
				t.Fatalf("the mirror has missed a change: %+v", root)
			}
		}
	})
}

// The rows of a change are read one by one, and an earlier attempt at it may land in between.
func TestAChangeThatLandsWhileItsRootsAreReadIsNoConflict(t *testing.T) {
	withRoots(t, 1, func(t *testing.T, c *Client, store *countingStore, rows []Row) {
		left, right := rows[0], rows[0]
		left.Range, right.Range = keys.Range{End: []byte("m")}, keys.Range{Start: []byte("m")}
		split := Replace(rows, []*Row{&left, &right})
		store.afterGet = func() {
			store.afterGet = nil
			mustApply(t, c, split)
		}
		mustApply(t, c, split)
	})
}

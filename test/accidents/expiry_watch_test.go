package accidents

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
)

const watchedAge = time.Second

// expiryWatch keeps writing cells with a short age limit. It fails the test if one expires early, or returns.
type expiryWatch struct {
	c       *cluster
	table   *tern.Table
	end     func()
	expired atomic.Int64

	stamps map[string]time.Time // Of the acknowledged rows.
	gone   map[string]bool
}

func (c *cluster) watchExpiry() *expiryWatch {
	c.t.Helper()
	client, err := tern.Connect(c.ctx, strings.Split(c.locator[1], ",")...)
	c.must("connecting", err)
	c.t.Cleanup(func() { client.Close() })
	c.must("creating a table", client.CreateTable(c.ctx, tern.Schema{Name: "fleeting", Families: []tern.Family{{Name: "f", Rule: tern.Rule{MaxAge: watchedAge}}}}))
	w := &expiryWatch{c: c, table: client.Table("fleeting"), stamps: map[string]time.Time{}, gone: map[string]bool{}}
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	w.end = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(w.end)
	running.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			w.probe(ctx, rowKey(n))
			time.Sleep(loadPause)
		}
	})
	return w
}

// probe writes a row, and judges a read of them all.
func (w *expiryWatch) probe(ctx context.Context, key string) {
	ctx, cancel := context.WithTimeout(ctx, loadLimit)
	defer cancel()
	if at := tern.At(time.Now()); w.table.Apply(ctx, []byte(key), tern.Put("f", nil, at, nil)) == nil {
		w.stamps[key] = at.Time()
	}
	found := map[string]bool{}
	for row, err := range w.table.Scan(ctx, tern.All()) {
		if err != nil {
			return
		}
		found[string(row.Key)] = true
	}
	for row, stamp := range w.stamps {
		switch age := time.Since(stamp); {
		case found[row] && w.gone[row]:
			w.c.t.Errorf("row %s has returned at an age of %v", row, age)
		case found[row] || w.gone[row]:
		case age < watchedAge:
			w.c.t.Errorf("row %s has gone at an age of %v", row, age)
		default:
			w.expired.Add(1)
		}
		w.gone[row] = !found[row]
	}
}

// mustProgress waits until one more cell has expired.
func (w *expiryWatch) mustProgress() {
	w.c.t.Helper()
	before := w.expired.Load()
	w.c.must("expiring cells", w.c.within(timeout, func() error {
		if w.expired.Load() == before {
			return errors.New("none does")
		}
		return nil
	}))
}

func (w *expiryWatch) stop() {
	w.c.t.Helper()
	w.mustProgress()
	w.end()
}

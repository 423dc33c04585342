package client_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// pileUp begins writes of over 64 Ki rows in all, each with one row "a" and many "b".
func pileUp(t *testing.T, table *client.Table) (writes int, wait func()) {
	const rows = 4 << 10
	batch := puts(append(slices.Repeat([]string{"b", "four"}, rows-1), "a", "v")...)
	var writing sync.WaitGroup
	for ; writes < 40; writes++ {
		writing.Go(func() {
			if failures := table.Write(t.Context(), batch, nil); failures != nil {
				t.Error(failures[0])
			}
		})
	}
	return writes, writing.Wait
}

// outage has every row refused until over is set.
type outage struct {
	over     atomic.Bool
	attempts atomic.Int32 // Under way.
}

func (o *outage) refuse(row []byte, takes time.Duration) error {
	if o.over.Load() {
		return nil
	}
	if string(row) == "a" {
		o.attempts.Add(1)
		time.Sleep(takes)
		o.attempts.Add(-1)
	}
	return errNoServer
}

var errNoServer = errs.New(errs.NotServing, "not here")

func TestWritesThatPileUpTakeTurnsToTry(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var o outage
		c.Refuse = func(_ string, row []byte) error { return o.refuse(row, 240*time.Millisecond) }
		writes, wait := pileUp(t, table)
		time.Sleep(600 * time.Millisecond)
		if n := int(o.attempts.Load()); n == 0 || n > writes/2 {
			t.Errorf("%d of %d writes are being tried at once", n, writes)
		}
		o.over.Store(true)
		if wait(); len(c.Values("a")) != writes {
			t.Errorf("%d of %d writes were applied", len(c.Values("a")), writes)
		}
	})
}

func TestAttemptsThatHangLeaveOthersTheirTurn(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var o outage
		began := time.Now()
		c.Refuse = func(_ string, row []byte) error {
			if since := time.Since(began); string(row) == "z" && since > 2*time.Second {
				return nil
			} else if since < time.Second/4 {
				return o.refuse(row, time.Second/4)
			}
			return o.refuse(row, 20*time.Second)
		}
		_, wait := pileUp(t, table)
		if failures := table.Write(t.Context(), puts("z", "v"), nil); failures != nil || time.Since(began) > 3*time.Second {
			t.Errorf("a write to another tablet took %v: %v", time.Since(began), failures)
		}
		o.over.Store(true)
		wait()
	})
}

package client_test

import (
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

var separately = client.WriteOptions{Forwarded: true, Separate: true}

func TestSeparateEntriesDoNotWaitForOneThatIsRefused(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		testkit.Equal(t, "the server of a row that was never looked up", table.SureServerOf([]byte("a")), nil)
		testkit.Equal(t, "failures", len(table.Write(t.Context(), puts("c", "0"), nil)), 0)
		testkit.Equal(t, "its server", table.SureServerOf([]byte("a")).Addr, c.Owner("a"))
		c.Refuse = func(_ string, row []byte) error {
			if row[0] == 'a' {
				return errs.New(errs.Busy, "not now")
			}
			return nil
		}
		began := time.Now()
		got := table.WriteWith(t.Context(), puts("a", "1", "b", "2"), nil, separately)
		if !errs.Is(got[0], errs.Busy) || got[1] != nil || time.Since(began) > 0 {
			t.Errorf("got %v after %v", got, time.Since(began))
		}
		wantValues(t, c, "b", "2")
	})
}

func TestSeparateEntriesShareNoTimestamp(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		testkit.Equal(t, "failures", len(table.Write(t.Context(), puts("c", "0"), nil)), 0)
		cells := new(block.Block)
		for _, value := range []string{"1", "2"} {
			cells.Add(&cell.Cell{Row: []byte("a"), Family: []byte("f"), Timestamp: cell.ServerTime, Value: []byte(value), Kind: cell.Put})
		}
		if got := table.WriteWith(t.Context(), cells, nil, separately); got == nil || got[0] != nil || !errs.Is(got[1], errs.Busy) {
			t.Errorf("got %v", got)
		}
		wantValues(t, c, "a", "1")
	})
}

package monitor

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/top"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// topLooks is how many looks a ranking covers.
	topLooks = 5
	// topShown of each kind are in a ranking. A look keeps more, since those just below may be steadier.
	topShown, topKept = 20, 200
)

// withLook returns the reports of the latest looks, given the servers' reports at a new one.
func withLook(looks, ofServers []top.Report) []top.Report {
	return append(slices.Clone(looks[max(len(looks)+1-topLooks, 0):]), top.Sum(ofServers, 1, topKept))
}

// Top answers wire.GetTop.
func (w *Watcher) Top(context.Context, *rpc.None) (*wire.Top, error) {
	s, _, err := w.seen(new(Query))
	if err != nil {
		return nil, err
	}
	looks := float64(len(s.busiest))
	sum := top.Sum(s.busiest, 1/looks, topShown)
	t := &wire.Top{Seconds: looks * pauseFor(len(s.status.Servers)).Seconds()}
	for _, e := range sum.Tables {
		t.Tables = append(t.Tables, s.busy(e.Key, e.Work))
	}
	for _, e := range sum.Tablets {
		t.Tablets = append(t.Tablets, wire.BusyTablet{
			BusyTable: s.busy(e.Key.Table, e.Work), StartKey: keys.Escape(e.Key.Start), EndKey: keys.Escape(e.Key.End), Server: e.Key.Server,
		})
	}
	for _, e := range sum.Callers {
		t.Callers = append(t.Callers, wire.BusyCaller{BusyTable: s.busy(e.Key.Table, e.Work), Token: e.Key.Token, Host: keys.Escape([]byte(e.Key.Host))})
	}
	return t, nil
}

func (s *sight) busy(table ids.Table, w top.Work) wire.BusyTable {
	tenths := func(rate float64) float64 { return math.Round(10*rate) / 10 }
	return wire.BusyTable{
		Table: s.tableName(table), Load: tenths(w.Load()), WritesPerS: tenths(w.Writes), ReadsPerS: tenths(w.Reads), ReadBytesPerS: math.Round(w.ReadBytes),
	}
}

func (s *sight) tableName(id ids.Table) string {
	return cmp.Or(s.tables[id], fmt.Sprintf("(dropped %d)", id))
}

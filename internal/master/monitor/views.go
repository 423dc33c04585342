package monitor

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/observe/event"
	"github.com/terntables/tern/internal/observe/heat"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// What any master's console asks of the leader. The replies go to the browser as they
// are, so their keys are escaped.
const (
	GetOverview = rpc.Method[Query, Overview]("watch.overview")
	GetHeat     = rpc.Method[Query, Heat]("watch.heat")
	GetEvents   = rpc.Method[Query, Events]("watch.events")
	GetTablets  = rpc.Method[Query, Tablets]("watch.tablets")
)

const (
	// eventsPage is the most in one reply.
	eventsPage = 100
	// fewOfAKind are in an overview.
	fewOfAKind = 2
)

// Query says what to show. Each view uses some of its fields.
type Query struct {
	Scale  int    // Zero is the finest.
	Table  string // Empty is all, where that makes sense.
	Key    []byte
	Kind   string // Empty is all.
	Before int64  // Zero is now.
}

// Overview is the cluster at a glance.
type Overview struct {
	*wire.Status
	TableNames []string      `json:"table_names"`
	Recoveries []Recovery    `json:"recoveries"`
	MostOwed   int           `json:"most_repairs"` // Since there were last none for a while.
	Latest     []event.Event `json:"latest"`       // A few of each kind, newest first.
	Past       []Rates       `json:"past"`
	Pause      int64         `json:"pause_ms"` // Between two looks.
	Spans      []int64       `json:"spans_ms"` // How far back each scale goes.
}

// Recovery is the replay of a dead server's log. Each recovery worker goes through every segment.
type Recovery struct {
	Server  string `json:"server"`
	Workers int    `json:"workers"`
	Tablets int    `json:"tablets"`
	Done    int    `json:"done"`
	Total   int    `json:"total"`
}

// Rates is the traffic at one look. Latencies are in seconds, inside the servers.
type Rates struct {
	Time       int64   `json:"time"` // In milliseconds.
	WritesPerS float64 `json:"writes"`
	ReadsPerS  float64 `json:"reads"`
	WriteP50   float64 `json:"write_p50"`
	WriteP99   float64 `json:"write_p99"`
	ReadP50    float64 `json:"read_p50"`
	ReadP99    float64 `json:"read_p99"`
}

// seen returns the last sight, and its moments at the query's scale.
func (w *Watcher) seen(q *Query) (*sight, []*moment, error) {
	s := w.sight.Load()
	if s.status == nil {
		return nil, nil, errs.New(errs.NotServing, "the master has only just begun to lead")
	}
	if q.Scale < 0 || q.Scale >= len(scales) {
		return nil, nil, errs.New(errs.Invalid, "there is no scale %d", q.Scale)
	}
	return s, s.past[q.Scale], nil
}

// Overview answers GetOverview.
func (w *Watcher) Overview(_ context.Context, q *Query) (*Overview, error) {
	s, past, err := w.seen(q)
	if err != nil {
		return nil, err
	}
	o := &Overview{Status: s.current(), TableNames: slices.Sorted(maps.Values(s.tables)), Recoveries: s.recoveries, MostOwed: s.mostOwed}
	for _, m := range past {
		o.Past = append(o.Past, m.Rates)
	}
	for kind := range w.Events.Counts() {
		o.Latest = append(o.Latest, w.Events.Latest(kind, math.MaxInt64, fewOfAKind)...)
	}
	slices.SortFunc(o.Latest, newestFirst)
	o.Pause = pauseFor(len(s.status.Servers)).Milliseconds()
	for _, looks := range scales {
		o.Spans = append(o.Spans, o.Pause*int64(looks*Moments))
	}
	return o, nil
}

// tableID asks etcd, since the table may have been made since the last look.
func (w *Watcher) tableID(ctx context.Context, name string) (ids.Table, error) {
	if name == catalog.Table().Name {
		return ids.Catalog, nil
	}
	table, err := w.Term.Table(ctx, name)
	return table.ID, err
}

// Heat is a heat.Map.
type Heat struct {
	Times   []int64  `json:"times"` // Of the columns.
	Rows    []Place  `json:"rows"`
	Servers []string `json:"servers"`
	// Columns has five numbers for each patch: its first row, how many rows and how many
	// tablets it has, and the load and the server of the busiest, as an index of Servers.
	Columns [][][5]int `json:"columns"`
}

// Place is where a row of a heat map begins.
type Place struct {
	Table string `json:"table"`
	Key   string `json:"key"`
}

// Heat answers GetHeat.
func (w *Watcher) Heat(ctx context.Context, q *Query) (*Heat, error) {
	s, past, err := w.seen(q)
	if err != nil {
		return nil, err
	}
	var within keys.Range
	if q.Table != "" {
		id, err := w.tableID(ctx, q.Table)
		if err != nil {
			return nil, err
		}
		within = keys.Prefix(wire.CatalogKey(id, nil))
	}
	h := new(Heat)
	var columns []heat.Column
	for _, m := range past {
		h.Times, columns = append(h.Times, m.Time), append(columns, m.heat)
	}
	m := heat.Draw(columns, within)
	for _, start := range m.Starts {
		h.Rows = append(h.Rows, s.place(start))
	}
	numbers := map[string]int{}
	for _, patches := range m.Columns {
		column := make([][5]int, len(patches))
		for i, p := range patches {
			if _, known := numbers[p.Server]; !known {
				numbers[p.Server], h.Servers = len(h.Servers), append(h.Servers, p.Server)
			}
			column[i] = [5]int{p.Row, p.Rows, int(p.Tablets + .5), int(p.Load), numbers[p.Server]}
		}
		h.Columns = append(h.Columns, column)
	}
	return h, nil
}

// place takes a key of the catalog apart.
func (s *sight) place(key []byte) Place {
	id, row := wire.SplitCatalogKey(key)
	return Place{Table: s.tableName(id), Key: keys.Escape(row)}
}

// Events is a page of the event log.
type Events struct {
	Events []event.Event  `json:"events"` // Newest first.
	More   bool           `json:"more"`
	Counts map[string]int `json:"counts"` // Of all that are kept, by kind.
}

// ListEvents answers GetEvents.
func (w *Watcher) ListEvents(_ context.Context, q *Query) (*Events, error) {
	events := w.Events.Latest(q.Kind, cmp.Or(q.Before, math.MaxInt64), eventsPage+1)
	return &Events{Events: events[:min(len(events), eventsPage)], More: len(events) > eventsPage, Counts: w.Events.Counts()}, nil
}

package monitor

import (
	"context"
	"sync"

	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/storefmt"
)

// tabletsPage is the most in one reply.
const tabletsPage = 25

// Tablets begins with the tablet that holds the query's key.
type Tablets struct {
	Tablets []Tablet `json:"tablets"`
}

// Tablet is what the catalog and a tablet's owner say of it.
type Tablet struct {
	Start     string          `json:"start"`
	End       string          `json:"end"`
	Server    string          `json:"server"`
	Bytes     int64           `json:"bytes"`
	Condition *wire.Condition `json:"condition"` // Nil unless it is being served.
	Slices    []Slice         `json:"slices"`    // Oldest first.
}

// Slice is a tablet's part of a file. All but Bytes is of the section that it was cut from.
type Slice struct {
	File    string `json:"file"`
	Offset  int64  `json:"offset"`
	Bytes   int64  `json:"bytes"`
	Cells   int64  `json:"cells"`
	Deletes int64  `json:"deletes"`
	Written int64  `json:"written"` // In microseconds.
}

// Tablets answers GetTablets. Unlike the other views it asks the cluster, about one page of tablets.
func (w *Watcher) Tablets(ctx context.Context, q *Query) (*Tablets, error) {
	if _, _, err := w.seen(q); err != nil {
		return nil, err
	}
	table, err := w.tableID(ctx, q.Table)
	if err != nil {
		return nil, err
	}
	page := make([]Tablet, 0, tabletsPage)
	var calls sync.WaitGroup
	defer calls.Wait()
	for row, err := range w.Catalog.Scan(ctx, table, keys.Range{Start: q.Key}, catalog.Skip{}) {
		if err != nil {
			return nil, err
		}
		page = append(page, describe(&row))
		if t := &page[len(page)-1]; row.Owner.Addr != "" {
			calls.Go(func() {
				if reply, err := ask(ctx, w, row.Owner, control.Examine, row.Location); err == nil {
					t.Condition = reply
				}
			})
		}
		if len(page) == tabletsPage {
			break
		}
	}
	return &Tablets{page}, nil
}

func describe(row *catalog.Row) Tablet {
	t := Tablet{Start: keys.Escape(row.Range.Start), End: keys.Escape(row.Range.End), Server: row.Owner.Name, Bytes: row.Bytes}
	for _, s := range row.Contents.Slices {
		t.Slices = append(t.Slices, Slice{
			File: storefmt.Sorted(s.Section.File).String(), Offset: s.Section.Offset, Bytes: s.Bytes, Cells: s.Cells, Deletes: s.Deletes, Written: s.Written,
		})
	}
	return t
}

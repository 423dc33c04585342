// Package changes reads a table's change stream: it scans the hidden tables up to the watermark that the leading master tells.
// docs/design/streams.md has the design.
package changes

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/rpc/wire"
)

// windowBytes is about how much of a backlog is read from all partitions before any goes further. So the rows keep roughly in step.
const windowBytes = 32 << 20

// ErrLost is in the chain of every error which says that some changes after a bookmark can never be read.
var ErrLost = errors.New("changes are lost to this reader")

func lost(format string, args ...any) error {
	return errs.New(errs.Precondition, "%w: "+format, append([]any{ErrLost}, args...)...)
}

// Latest returns a bookmark from which every change is read that is sent after the call, and few that were before.
func Latest(ctx context.Context, c *client.Client, table string) (Bookmark, error) {
	view, err := client.AskLeader(ctx, c, wire.WatchStream, &wire.WatchStreamRequest{Name: table, Now: true})
	if err != nil {
		return Bookmark{}, err
	}
	return Bookmark{Cluster: view.Cluster, Table: table, Stream: view.Layout.Stream, After: view.Watermark}, nil
}

// Read yields the changes after a bookmark. The first page is empty, and so is one every few seconds while there is no change.
// With untilNow it ends once it has yielded all that was acknowledged before the call. An error is the last pair.
func Read(ctx context.Context, c *client.Client, table string, from Bookmark, untilNow bool) iter.Seq2[*Page, error] {
	scan := func(ctx context.Context, emit func(*Page) bool) error {
		r := reader{client: c, table: table, at: from, span: 4 * stream.BatchSpan, emit: emit}
		return r.run(ctx, untilNow)
	}
	return parallel.Pipeline(ctx, scan, func(p *Page) (*Page, error) { return p, p.decode() })
}

type reader struct {
	client *client.Client
	table  string
	at     Bookmark     // Of the last page that was emitted.
	span   stream.Stamp // Of the next window, at most.
	emit   func(*Page) bool
}

func (r *reader) run(ctx context.Context, untilNow bool) error {
	if r.at.Stream != 0 && r.at.Table != r.table {
		return errs.New(errs.Invalid, "the bookmark is of table %.128q, and not of %.128q", r.at.Table, r.table)
	}
	view, err := r.watch(ctx, &wire.WatchStreamRequest{Name: r.table, Now: untilNow})
	if err != nil {
		return err
	}
	end := view.Now
	for r.emit(&Page{Bookmark: r.at}) {
		for max(r.at.After+1, r.at.Through) <= view.Watermark {
			if untilNow && r.at.After >= end {
				break
			}
			if err := r.readWindow(ctx, view); errs.Is(err, errs.NotFound) { // The generation has been dropped, and the master knows why.
				_, why := r.watch(ctx, &wire.WatchStreamRequest{Name: r.table})
				return cmp.Or(why, err)
			} else if err != nil {
				return err
			}
		}
		if untilNow && r.at.After >= end {
			return nil
		}
		if view, err = r.watch(ctx, &wire.WatchStreamRequest{Name: r.table, After: max(r.at.After, r.at.Through-1, 1)}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// watch asks the master, and fails unless the stream has all that comes after the reader's place.
func (r *reader) watch(ctx context.Context, request *wire.WatchStreamRequest) (*wire.StreamView, error) {
	view, err := client.AskLeader(ctx, r.client, wire.WatchStream, request)
	if kind := errs.KindOf(err); (kind == errs.Precondition || kind == errs.NotFound) && r.at.Stream != 0 {
		return nil, errs.New(kind, "%w: %v", ErrLost, err)
	} else if err != nil {
		return nil, err
	}
	oldest := view.Layout.Generations[0].From
	switch at := &r.at; {
	case at.Stream == 0:
		*at = Bookmark{Cluster: view.Cluster, Table: r.table, Stream: view.Layout.Stream, After: oldest - 1}
	case at.Cluster != view.Cluster:
		return nil, errs.New(errs.Invalid, "the bookmark is of cluster %.64s, and this is %s", at.Cluster, view.Cluster)
	case at.Stream != view.Layout.Stream:
		return nil, lost("the bookmark is of an earlier stream of table %q, which has ended: copy the table again, with a new bookmark", r.table)
	case at.After < oldest-1:
		return nil, lost("the bookmark is at %s, and table %q keeps its changes only from %s on: copy the table again, with a new bookmark",
			timeOf(at.After), r.table, timeOf(oldest))
	}
	return view, nil
}

func timeOf(s stream.Stamp) string { return time.UnixMicro(int64(s)).UTC().Format(time.RFC3339) }

// readWindow reads the next window, or the rest of the one that the reader is in.
func (r *reader) readWindow(ctx context.Context, view *wire.StreamView) error {
	g, through := view.Layout.GenerationOf(r.at.After+1), r.at.Through
	if through == 0 {
		through = r.at.After + min(r.span, view.Watermark-r.at.After)
	}
	for _, later := range view.Layout.Generations {
		if later.From > g.From {
			through = min(through, later.From-1)
		}
	}
	var ranges keys.Set
	for p := int(r.at.Next.Partition); p < g.Partitions(); p++ {
		first := stream.Key{Partition: uint8(p), Batch: r.at.After + 1}
		if r.at.Through != 0 && first.Partition == r.at.Next.Partition {
			first = r.at.Next
		}
		ranges = append(ranges, keys.Range{Start: first.Append(nil), End: stream.Key{Partition: uint8(p), Batch: through + 1}.Append(nil)})
	}
	sink := &pager{page: new(Page), turn: func(page *Page, next stream.Key) bool {
		r.at.Through, r.at.Next = through, next
		page.Bookmark = r.at
		return r.emit(page)
	}}
	if _, err := r.client.Generation(g).Read(ctx, client.Query{Ranges: ranges, Once: true}, sink); err != nil {
		return err
	}
	if sink.bytes > windowBytes {
		r.span = max(r.span/2, stream.BatchSpan)
	} else if sink.bytes < windowBytes/4 && through-r.at.After == r.span {
		r.span *= 2
	}
	r.at.After, r.at.Through, r.at.Next = through, 0, stream.Key{}
	if sink.page.Bookmark = r.at; !r.emit(sink.page) {
		return ctx.Err()
	}
	return nil
}

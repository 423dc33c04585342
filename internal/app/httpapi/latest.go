package httpapi

import (
	"context"
	"errors"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// maxLatestBytes bounds the rows that one request for the latest holds at a time.
const maxLatestBytes = 32 << 20

var errTooMuchToHold = errs.New(errs.Precondition, "the rows are too large to hold at once")

// latest sends the last row under each of some prefixes.
type latest struct {
	table *client.Table
	query client.Query
	lines *rowLines
}

func readLatest(ctx context.Context, r *read) error {
	prefixes, query := r.keys("prefix"), client.Query{Filter: r.filter()}
	lines := &rowLines{answer: r.answer, csv: r.format(rowtext.CellHeader)}
	if len(prefixes) == 0 {
		r.fail("give a prefix, or several")
	}
	if err := r.check(ctx); err != nil {
		return err
	}
	l := latest{r.client.Table(r.table), query, lines}
	if err := l.sendAtOnce(ctx, prefixes); !errors.Is(err, errTooMuchToHold) {
		return err
	}
	table, err := r.client.Describe(ctx, r.table)
	if err != nil {
		return err
	}
	l.table = l.table.With(client.Options{TableID: table.ID})
	return l.sendInParts(ctx, prefixes)
}

// sendAtOnce sends nothing if it fails with errTooMuchToHold.
func (l latest) sendAtOnce(ctx context.Context, prefixes [][]byte) error {
	account, held := charge.Of(ctx), int64(0)
	defer func() { account.Drop(held) }()
	rows, err := l.table.Latest(charge.To(ctx, &charge.Account{Reserve: func(bytes int64) error {
		if held+bytes > maxLatestBytes {
			return errTooMuchToHold
		}
		err := account.Add(bytes)
		if err == nil {
			held += bytes
		}
		return err
	}}), prefixes, l.query)
	for i := 0; i < len(rows) && err == nil; i++ {
		if err = l.lines.Cells(rows[i]); err == nil {
			err = l.lines.Whole(nil)
		}
	}
	return err
}

// sendInParts takes far fewer prefixes after each part that was too large, and a few more after each that was not.
func (l latest) sendInParts(ctx context.Context, prefixes [][]byte) error {
	for n := len(prefixes) / 4; len(prefixes) > 0; {
		var err error
		if n = min(max(n, 1), len(prefixes)); n == 1 {
			err = l.stream(ctx, prefixes[0])
		} else {
			err = l.sendAtOnce(ctx, prefixes[:n])
		}
		switch {
		case errors.Is(err, errTooMuchToHold):
			n /= 4
		case err != nil:
			return err
		default:
			prefixes, n = prefixes[n:], n+1+n/4
		}
	}
	return nil
}

// stream sends a row of any size.
func (l latest) stream(ctx context.Context, prefix []byte) error {
	query := l.query
	query.Ranges, query.Reverse, query.Limit = keys.NewSet(keys.Prefix(prefix)), true, 1
	if _, err := l.table.Read(ctx, query, l.lines); err != nil {
		return err
	}
	return l.lines.Whole(nil)
}

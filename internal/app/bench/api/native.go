package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
)

// Native is a load.Store that uses the public client, as any program would.
type Native struct {
	// OnAnswer, if not nil, hears how each attempt at a batch went, in rows.
	OnAnswer func(acknowledged, refused int, took time.Duration)
	// ResendUnknown sends again the rows whose outcome is unknown. A reading that is
	// written twice is the same cell.
	ResendUnknown bool

	table   *tern.Table
	columns [][]byte
}

// NewNative returns a store for a table whose rows have the given columns.
func NewNative(table *tern.Table, columns []string) *Native {
	n := &Native{table: table}
	for _, column := range columns {
		n.columns = append(n.columns, []byte(column))
	}
	return n
}

// OnlyLocating returns a store of the same client, whose scans look up where they begin and return no row.
func (n *Native) OnlyLocating() *Native {
	return &Native{table: client.Derive(n.table, client.Options{OnlyLocate: true}), columns: n.columns}
}

// Scan implements load.Store.
func (n *Native) Scan(ctx context.Context, start, end []byte, check *fleet.Check) (files int, err error) {
	var stats tern.ReadStats
	for row, err := range n.table.Scan(ctx, tern.Range(start, end), tern.WithStats(&stats)) {
		if err != nil {
			return 0, err
		}
		for i := range row.Cells {
			c := &row.Cells[i]
			if err := check.Cell(row.Key, c.Family, c.Qualifier, int64(c.Timestamp), c.Value); err != nil {
				return 0, err
			}
		}
		if err := check.EndRow(); err != nil {
			return 0, err
		}
	}
	return stats.Files, nil
}

// Export shows take every row of the table, and stops at its first error.
func (n *Native) Export(ctx context.Context, take func(*fleet.Row) error, options ...tern.ReadOption) error {
	var out fleet.Row
	for row, err := range n.table.Scan(ctx, tern.All(), options...) {
		if err != nil {
			return err
		}
		out.Key, out.Values = row.Key, out.Values[:0]
		for i := range row.Cells {
			c := &row.Cells[i]
			if i >= len(n.columns) || c.Family != fleet.Family || !bytes.Equal(c.Qualifier, n.columns[i]) || c.Timestamp != row.Cells[0].Timestamp {
				return fmt.Errorf("%w: row %s has %s:%q at %d for its cell %d", fleet.ErrWrong, keys.Quote(row.Key), c.Family, c.Qualifier, c.Timestamp, i)
			}
			out.Micros, out.Values = int64(c.Timestamp), append(out.Values, c.Value)
		}
		if err := take(&out); err != nil {
			return err
		}
	}
	return nil
}

// NewBatch implements load.Store.
func (n *Native) NewBatch() load.Batch {
	return &nativeBatch{store: n, puts: make([]tern.Mutation, len(n.columns))}
}

type nativeBatch struct {
	store *Native
	batch tern.Batch
	puts  []tern.Mutation // Scratch.
}

func (b *nativeBatch) Add(row *fleet.Row) {
	for i, value := range row.Values {
		b.puts[i] = tern.Put(fleet.Family, b.store.columns[i], tern.Timestamp(row.Micros), value)
	}
	b.batch.Add(row.Key, b.puts...)
}

// Send waits as long as it is told to after pushback, and sends the refused rows again.
func (b *nativeBatch) Send(ctx context.Context) error {
	defer b.batch.Reset()
	if acknowledge := load.Acknowledger(ctx); acknowledge != nil {
		ctx = client.WithTrace(ctx, client.Trace{Acknowledged: acknowledge})
	}
	for {
		rows, sent := b.batch.Len(), time.Now()
		err := b.store.table.Write(ctx, &b.batch)
		if err == nil {
			b.store.answered(rows, 0, sent)
			return nil
		}
		failed, ok := errors.AsType[*tern.BatchError](err)
		if !ok || slices.ContainsFunc(failed.Errors, b.store.fatal) {
			return err
		}
		b.batch.Retain(func(i int) bool { return failed.Errors[i] != nil })
		b.store.answered(rows-b.batch.Len(), b.batch.Len(), sent)
		if backoff.Sleep(ctx, tern.RetryAfter(err)) != nil {
			return err
		}
	}
}

func (n *Native) fatal(err error) bool {
	return err != nil && tern.RetryAfter(err) == 0 && (!n.ResendUnknown || !errors.Is(err, tern.ErrUnknown))
}

func (n *Native) answered(acknowledged, refused int, sent time.Time) {
	if n.OnAnswer != nil {
		n.OnAnswer(acknowledged, refused, time.Since(sent))
	}
}

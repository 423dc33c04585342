package traffic

import (
	"context"
	"errors"
	"slices"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

// native is the Go client.
type native struct{ client *tern.Client }

func (native) name() string { return "native" }

func nativeMutations(w write) (list []tern.Mutation) {
	if w.erase {
		list = append(list, tern.DeleteRow())
	}
	for _, c := range w.cells {
		ts := tern.Timestamp(fixedMicros)
		if c.Column == history.Stamped {
			ts = tern.ServerTime
		}
		list = append(list, tern.Put(c.Family, []byte(c.Qualifier), ts, []byte(c.Value)))
	}
	return list
}

func (n native) apply(ctx context.Context, table string, w write) error {
	return n.client.Table(table).Apply(ctx, []byte(w.row), nativeMutations(w)...)
}

func (n native) applyAll(ctx context.Context, table string, writes []write) []error {
	var batch tern.Batch
	for _, w := range writes {
		batch.Add([]byte(w.row), nativeMutations(w)...)
	}
	err := n.client.Table(table).Write(ctx, &batch)
	if each, ok := errors.AsType[*tern.BatchError](err); ok && len(each.Errors) == len(writes) {
		return each.Errors
	}
	if err != nil {
		err = garbledError("not a BatchError with a slot for each write: " + err.Error())
	}
	return slices.Repeat([]error{err}, len(writes))
}

func (n native) increment(ctx context.Context, table, row string, by int64) (int64, error) {
	return n.client.Table(table).Increment(ctx, []byte(row), history.Count.Family, []byte(history.Count.Qualifier), by)
}

func (n native) extend(ctx context.Context, table, row, suffix string) (string, error) {
	value, err := n.client.Table(table).Append(ctx, []byte(row), history.Trail.Family, []byte(history.Trail.Qualifier), []byte(suffix))
	return string(value), err
}

func (n native) swap(ctx context.Context, table, expect string, w write) (bool, error) {
	check := tern.Chain(tern.Column(history.Fixed.Family, []byte(history.Fixed.Qualifier)), tern.Value([]byte(expect)))
	return n.client.Table(table).CheckAndMutate(ctx, []byte(w.row), check, nativeMutations(w), nil)
}

func (n native) read(ctx context.Context, table string, q query, each func(string, []history.Cell)) error {
	t := n.client.Table(table)
	if len(q.keys) == 1 {
		row, err := t.Get(ctx, []byte(q.keys[0]))
		if err == nil && len(row.Cells) > 0 {
			each(string(row.Key), nativeCells(row))
		}
		return err
	}
	rows := tern.Range([]byte(q.from), []byte(q.until))
	if q.keys != nil {
		rows = tern.Keys(byteKeys(q.keys)...)
	}
	options := []tern.ReadOption{tern.Limit(q.limit)}
	if q.reverse {
		options = append(options, tern.Reverse())
	}
	for row, err := range t.Scan(ctx, rows, options...) {
		if err != nil {
			return err
		}
		each(string(row.Key), nativeCells(row))
	}
	return nil
}

func byteKeys(keys []string) (list [][]byte) {
	for _, key := range keys {
		list = append(list, []byte(key))
	}
	return list
}

func nativeCells(row tern.Row) []history.Cell {
	cells := make([]history.Cell, len(row.Cells))
	for i, c := range row.Cells {
		cells[i] = history.Cell{Column: history.Column{Family: c.Family, Qualifier: string(c.Qualifier)}, Value: string(c.Value)}
	}
	return cells
}

func (native) outcome(err error) history.Outcome {
	refused, unknown := errors.Is(err, tern.ErrRefused), errors.Is(err, tern.ErrUnknown)
	switch {
	case refused == unknown:
		return history.Rejected
	case refused:
		return history.Refused
	}
	return history.Unknown
}

func (native) permanent(err error) bool {
	return errors.Is(err, tern.ErrInvalid) || errors.Is(err, tern.ErrNotFound) || errors.Is(err, tern.ErrExists) || errors.Is(err, tern.ErrPrecondition)
}

// bulk is the Go client with its BulkWriter for batches.
type bulk struct{ native }

func (bulk) name() string { return "native-bulk" }

func (b bulk) applyAll(ctx context.Context, table string, writes []write) []error {
	failed := map[string]error{}
	writer := b.client.Table(table).NewBulkWriter(ctx, tern.BulkOptions{OnFailure: func(row []byte, err error) { failed[string(row)] = err }})
	errs := make([]error, len(writes))
	for i, w := range writes {
		if err := writer.Add([]byte(w.row), nativeMutations(w)...); err != nil {
			errs[i] = errors.Join(tern.ErrRefused, errors.New(err.Error()))
		}
	}
	_ = writer.Close() // OnFailure has heard of each write that failed.
	for i, w := range writes {
		if errs[i] == nil {
			errs[i] = failed[w.row]
		}
	}
	return errs
}

package transfer

import (
	"cmp"
	"context"
	"sync"

	"github.com/terntables/tern"
)

const (
	// One goroutine copies about 800,000 readings of eight cells a second into a BulkWriter, so an import has several.
	importWriters = 4
	writerBytes   = 8 << 20
)

// writers each take the rows whose keys hash to them, so that the lines of one row stay in order.
type writers [importWriters]*tern.BulkWriter

func newWriters(ctx context.Context, table *tern.Table, onFailure func(row []byte, err error)) *writers {
	var all writers
	for i := range all {
		all[i] = table.NewBulkWriter(ctx, tern.BulkOptions{MaxBytes: writerBytes, AtLeastOnce: true, OnFailure: onFailure})
	}
	return &all
}

// each uses all the writers at once, and returns one of their errors.
func (ws *writers) each(use func(share uint64, w *tern.BulkWriter) error) error {
	var failures [importWriters]error
	var running sync.WaitGroup
	for i, w := range ws {
		running.Go(func() { failures[i] = use(uint64(i), w) })
	}
	running.Wait()
	return cmp.Or(failures[:]...)
}

func (ws *writers) add(e *entries) error {
	return ws.each(func(share uint64, w *tern.BulkWriter) error {
		for l := range e.good {
			if l.row%importWriters != share {
				continue
			}
			if err := w.Add(l.key, l.mutations...); err != nil {
				return err
			}
		}
		return nil
	})
}

func (ws *writers) flush() error {
	return ws.each(func(_ uint64, w *tern.BulkWriter) error { return w.Flush() })
}

func (ws *writers) close() error {
	return ws.each(func(_ uint64, w *tern.BulkWriter) error { return w.Close() })
}

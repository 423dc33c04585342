package transfer

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
)

const (
	// One goroutine copies about 800,000 readings of eight cells a second into a BulkWriter, so an import has several.
	importWriters = 4
	writerBytes   = 8 << 20
	// queuedChunks is how far one of them may fall behind without holding up the others.
	queuedChunks = 8
)

// writers each take the rows whose keys hash to them, so that the lines of one row stay in order.
// Each has a goroutine, and so has the ledger. One goroutine calls the methods.
type writers struct {
	bulk     [importWriters]*tern.BulkWriter
	failures [importWriters]error // The first of each. Only its goroutine sets it.
	ledger   *ledger
	queues   [importWriters + 1]chan func() // The last is the ledger's.
}

func newWriters(ctx context.Context, table *tern.Table, written *ledger, onFailure func(row []byte, err error)) *writers {
	ws := &writers{ledger: written}
	for i := range ws.bulk {
		ws.bulk[i] = table.NewBulkWriter(ctx, tern.BulkOptions{MaxBytes: writerBytes, AtLeastOnce: true, OnFailure: onFailure})
	}
	for i := range ws.queues {
		ws.queues[i] = make(chan func(), queuedChunks)
		go func() {
			for task := range ws.queues[i] {
				task()
			}
		}()
	}
	return ws
}

// add enters the good lines in the ledger, writes them unless an earlier run has, and then recycles them. flush reports a failure.
func (ws *writers) add(e *entries, write bool) {
	var done atomic.Int32
	for i, queue := range ws.queues {
		queue <- func() {
			if i == importWriters {
				e.enter(ws.ledger)
			} else if write && ws.failures[i] == nil {
				ws.failures[i] = ws.addShare(e, i)
			}
			if int(done.Add(1)) == len(ws.queues) {
				e.recycle()
			}
		}
	}
}

func (ws *writers) addShare(e *entries, share int) error {
	for l := range e.good {
		if l.row%importWriters != uint64(share) || len(l.mutations) == 0 { // A repair leaves most lines none.
			continue
		}
		if err := ws.bulk[share].Add(l.key, l.mutations...); err != nil {
			return err
		}
	}
	return nil
}

// each uses all the writers at once, after all that was added, and returns one of their errors.
func (ws *writers) each(use func(*tern.BulkWriter) error) error {
	var running sync.WaitGroup
	running.Add(len(ws.queues))
	for i, queue := range ws.queues {
		queue <- func() {
			defer running.Done()
			if i < importWriters {
				ws.failures[i] = cmp.Or(ws.failures[i], use(ws.bulk[i]))
			}
		}
	}
	running.Wait()
	return cmp.Or(ws.failures[:]...)
}

func (ws *writers) flush() error { return ws.each((*tern.BulkWriter).Flush) }

// flushLater is flush, but lets more be added meanwhile: one dead server must not hold up the rows of the others.
func (ws *writers) flushLater() <-chan error {
	var flushing errgroup.Group
	var begun sync.WaitGroup
	for i, bulk := range ws.bulk {
		begun.Add(1)
		ws.queues[i] <- func() {
			defer begun.Done()
			failure := ws.failures[i]
			flushing.Go(func() error { return cmp.Or(failure, bulk.Flush()) })
		}
	}
	flushed := make(chan error, 1)
	go func() {
		begun.Wait()
		flushed <- flushing.Wait()
	}()
	return flushed
}

func (ws *writers) close() error {
	for _, queue := range ws.queues {
		defer close(queue)
	}
	return ws.each((*tern.BulkWriter).Close)
}

package bridge

import (
	"context"
	"errors"
	"fmt"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// lanes is how many writes may be in flight.
	lanes = 8
	// A lane puts all that has queued up during its last write into the next, up to about fullWriteBytes.
	fullWriteBytes = 2 << 20
)

// lane writes its share of every batch.
type lane struct {
	*Bridge
	number int

	flights   []*flight // That the next write is of.
	unwritten []rowRef
	batch     tern.Batch // Has an entry for each of unwritten.
	mutations []tern.Mutation
}

type rowRef struct {
	of    *rows
	index int32
}

func (l *lane) run(ctx context.Context, queue <-chan *flight) error {
	for f := range queue {
		<-f.decoded
		l.flights = append(l.flights, f)
		for _, i := range f.byLane[l.number] {
			l.add(rowRef{f.rows, i})
		}
		if len(queue) > 0 && l.batch.Size() < fullWriteBytes {
			continue
		}
		if err := l.write(ctx); err != nil {
			return fmt.Errorf("writing to table %s: %w", l.Table, err)
		}
		for _, f := range l.flights {
			if f.lanesLeft.Add(-1) == 0 {
				close(f.written)
			}
		}
		clear(l.flights)
		l.flights = l.flights[:0]
	}
	return nil
}

func (l *lane) add(ref rowRef) {
	row := &ref.of.rows[ref.index]
	l.mutations = l.mutations[:0]
	for _, c := range row.Columns {
		l.mutations = append(l.mutations, tern.Put(l.family, c.Name, row.Timestamp, c.Value))
	}
	l.batch.Add(row.Key, l.mutations...)
	l.unwritten = append(l.unwritten, ref)
}

// write returns nil once each row is durable, or has been refused as invalid.
func (l *lane) write(ctx context.Context) error {
	var pause backoff.Backoff
	for len(l.unwritten) > 0 {
		err := l.Client.Table(l.Table).Write(ctx, &l.batch)
		sent := l.unwritten
		l.unwritten = l.unwritten[:0]
		l.batch.Reset()
		failed, ok := errors.AsType[*tern.BatchError](err)
		if !ok {
			return err
		}
		again := map[string]bool{} // The later rows of these keys go again too, so that the last stays last.
		for i, ref := range sent {
			switch key, why := ref.of.rows[ref.index].Key, failed.Errors[i]; {
			case errors.Is(why, tern.ErrInvalid):
				ref.of.why[ref.index] = why
			case why != nil || again[string(key)]:
				again[string(key)] = true
				l.add(ref)
			}
		}
		if err := l.waitOut(ctx, &pause, err); err != nil {
			return err
		}
	}
	return nil
}

// waitOut returns nil when it is time to try again, and the failure itself if no wait will mend it.
func (b *Bridge) waitOut(ctx context.Context, pause *backoff.Backoff, failure error) error {
	for _, lasting := range []error{tern.ErrNotFound, tern.ErrPrecondition, tern.ErrDenied, tern.ErrUnauthenticated} {
		if errors.Is(failure, lasting) {
			return failure
		}
	}
	b.logWait(failure)
	if wait := tern.RetryAfter(failure); wait > 0 {
		return backoff.Sleep(ctx, wait)
	}
	return pause.Wait(ctx)
}

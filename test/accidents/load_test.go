package accidents

// This file keeps a cluster under load from the Go client while an accident happens.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

const (
	loadWriters = 3
	loadPause   = 20 * time.Millisecond // Between two writes of one writer.
	loadLimit   = 2 * time.Second       // For one call.
	loadRows    = 1_000_000             // The row numbers that each writer has to itself.
)

// load writes new rows to a table through one long-lived client, and reads acknowledged ones back.
type load struct {
	c       *cluster
	table   *tern.Table
	name    string
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu    sync.Mutex // Guards the fields below.
	acked []int
	wrong error // The first wrong answer.
}

// startLoad creates a table, and returns once a write to it has been acknowledged.
func (c *cluster) startLoad(table string) *load {
	c.t.Helper()
	c.createTable(table, "f", "--cut", rowKey(2), "--cut", rowKey(3))
	client, err := tern.Connect(c.ctx, strings.Split(c.locator[1], ",")...)
	c.must("connecting", err)
	ctx, cancel := context.WithCancel(c.ctx)
	l := &load{c: c, table: client.Table(table), name: table, cancel: cancel}
	c.t.Cleanup(func() {
		cancel()
		l.running.Wait()
		client.Close()
	})
	for writer := range loadWriters {
		l.running.Go(func() {
			for n := (writer + 1) * loadRows; ctx.Err() == nil; n++ {
				l.write(ctx, n)
				l.read(ctx)
				time.Sleep(loadPause)
			}
		})
	}
	l.mustProgress()
	return l
}

func (l *load) write(ctx context.Context, n int) {
	ctx, cancel := context.WithTimeout(ctx, loadLimit)
	defer cancel()
	err := l.table.Apply(ctx, []byte(rowKey(n)), tern.Put("f", []byte("q"), tern.ServerTime, []byte(rowValue(n))))
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.acked = append(l.acked, n)
	} else if errors.Is(err, tern.ErrNotFound) && l.wrong == nil {
		l.wrong = fmt.Errorf("%w to a write, %.0f s into the test: %w", errWrongAnswer, time.Since(l.c.began).Seconds(), err)
	}
}

func (l *load) read(ctx context.Context) {
	acked := l.rows()
	if len(acked) == 0 {
		return
	}
	n := acked[testkit.N(len(acked))]
	ctx, cancel := context.WithTimeout(ctx, loadLimit)
	defer cancel()
	row, err := l.table.Get(ctx, []byte(rowKey(n)))
	if err != nil && !errors.Is(err, tern.ErrNotFound) || len(row.Cells) > 0 && string(row.Cells[0].Value) == rowValue(n) {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.wrong == nil {
		wrong := fmt.Errorf("%w to a read of %s, %.0f s into the test: %d cells", errWrongAnswer, rowKey(n), time.Since(l.c.began).Seconds(), len(row.Cells))
		l.wrong = errors.Join(wrong, err)
	}
}

// rows returns those that have been acknowledged so far.
func (l *load) rows() []int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.acked
}

// mustProgress waits until more writes have been acknowledged than can have been in flight.
func (l *load) mustProgress() {
	l.c.t.Helper()
	enough := len(l.rows()) + 2*loadWriters
	l.c.must("writing under load", l.c.within(timeout, func() error {
		if len(l.rows()) < enough {
			return errors.New("no write is acknowledged")
		}
		return nil
	}))
}

// stop ends the load, and adds its rows to those that the cluster must have.
func (l *load) stop() {
	l.c.t.Helper()
	l.cancel()
	l.running.Wait()
	l.c.acked[l.name] = l.acked
	if l.wrong != nil {
		l.c.t.Error(l.wrong)
	}
}

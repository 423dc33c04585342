// Package rowlock is the table of the rows that transactions hold or wait for.
//
// A lock is granted in order of arrival, unless some writes have reservations: see reservations.go. A client's
// write holds memory while it waits, so its wait is short, and it is then refused and sent again.
package rowlock

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
)

const (
	// maxWait is how long a client's write waits for its rows. A row that is held for longer is held for long.
	maxWait = admit.Patience
	// fewWaiters may wait for a row that is held for long, unless their calls are large.
	fewWaiters = 16
	// LargeCallBytes is the size above which a call is large.
	LargeCallBytes = 256 << 10
	// largeTurnEvery is how often one large call may wait too. It then holds its memory for a tenth of the time at most.
	largeTurnEvery = 10 * maxWait
	// largeTurnKept is how long a turn is kept for a caller that tries again.
	largeTurnKept = time.Minute
)

// ID names a row.
type ID struct {
	Table ids.Table
	Row   string
}

// Waiter describes a transaction that wants rows.
type Waiter struct {
	Began       time.Time   // It waits until maxWait after this, except for rows of the catalog.
	Fingerprint Fingerprint // Nil unless it serves a client.
	CallBytes   int         // The memory that its call holds while it waits.
}

// Table is safe for concurrent use. The zero value is ready.
type Table struct {
	mu        sync.Mutex // Guards the fields below, and those of each rowLock.
	locks     map[ID]*rowLock
	largeTurn time.Time // When takeLargeTurn last gave a turn, or began a series.
}

type rowLock struct {
	held         chan struct{} // Held by sending.
	users        int           // Those who hold it or wait.
	since        time.Time     // When its holder got it.
	reservations reservations
	expiry       *time.Timer // Forgets a lock that only its reservations have kept. Usually nil.
}

// Lock takes a row, or fails with errs.Busy.
//
// For a row that is held for long, only a few small calls wait at all, and now and then a large one. Those that
// are refused get a reservation, or a caller who sends one slow update after another would always get the row again.
func (t *Table) Lock(ctx context.Context, id ID, w *Waiter) error {
	t.mu.Lock()
	lock := t.locks[id]
	if lock == nil {
		if t.locks == nil {
			t.locks = map[ID]*rowLock{}
		}
		lock = &rowLock{held: make(chan struct{}, 1)}
		t.locks[id] = lock
	}
	lock.users++
	if lock.users == 1 {
		lock.since = time.Now()
		if !lock.reservations.any() {
			lock.held <- struct{}{}
			t.mu.Unlock()
			return nil
		}
	}
	since, crowded := lock.since, lock.users > 1+fewWaiters
	t.mu.Unlock()

	got := t.await(ctx, id, w, lock, time.Since(since) > maxWait, crowded)

	t.mu.Lock()
	defer t.mu.Unlock()
	slow := !got && time.Since(lock.since) >= maxWait
	if w.Fingerprint != nil && (slow || lock.reservations.any()) {
		t.mu.Unlock()
		write := w.Fingerprint() // It reads all of a write, which may be large.
		t.mu.Lock()
		if got && !lock.reservations.take(write) {
			got, lock.since = false, time.Now() // Or a series of refusals would pass for one slow hold.
			<-lock.held
		}
		if !got {
			lock.reservations.keep(write, w.CallBytes)
		}
	}
	if !got {
		t.leave(id)
		return errs.New(errs.Busy, "the row is busy with other writes")
	}
	return nil
}

// await reports whether it has got a lock.
func (t *Table) await(ctx context.Context, id ID, w *Waiter, lock *rowLock, heldForLong, crowded bool) bool {
	select {
	case lock.held <- struct{}{}:
		return true
	default:
	}
	admit.Of(ctx).Pause()
	if id.Table != ids.Catalog {
		if heldForLong && (crowded || w.CallBytes > LargeCallBytes && !t.takeLargeTurn()) {
			return false
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, maxWait-time.Since(w.Began))
		defer cancel()
	}
	select {
	case lock.held <- struct{}{}:
		return true
	case <-ctx.Done():
		return false
	}
}

// takeLargeTurn reports whether a large call may wait for a row that is held for long. The first to ask only begins the series of turns.
func (t *Table) takeLargeTurn() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := time.Since(t.largeTurn)
	if idle < largeTurnEvery {
		return false
	}
	t.largeTurn = time.Now()
	return idle < largeTurnKept
}

// Unlock releases rows that Lock has given to the caller.
func (t *Table) Unlock(rows ...ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range rows {
		lock := t.locks[id]
		<-lock.held
		if lock.reservations.any() {
			lock.reservations.released(time.Since(lock.since))
		}
		if lock.users > 1 {
			lock.since = time.Now()
		}
		t.leave(id)
	}
}

// InUse yields the row of each of a table's cells that is held, awaited or reserved. The loop's body must not use t.
func (t *Table) InUse(table ids.Table, cells *block.Block) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		t.mu.Lock()
		for i := 0; len(t.locks) > 0 && i < cells.Len(); i++ {
			if row := cells.Row(i); t.locks[ID{table, string(row)}] != nil && !yield(row) {
				break
			}
		}
		t.mu.Unlock()
	}
}

// leave needs t.mu.
func (t *Table) leave(id ID) {
	t.locks[id].users--
	t.forget(id)
}

// forget needs t.mu. It deletes a lock that nobody uses, once the last reservation of its round has expired.
func (t *Table) forget(id ID) {
	lock := t.locks[id]
	if lock == nil || lock.users > 0 {
		return
	}
	if lock.reservations.owed.prune(); len(lock.reservations.owed) == 0 {
		delete(t.locks, id)
	} else if lock.expiry == nil {
		lock.expiry = time.AfterFunc(reservationKept, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			lock.expiry = nil
			t.forget(id)
		})
	}
}

package client

import (
	"context"
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/errs"
)

// maxRowUpdates is how many conditional writes and increments of one row a gateway has under way. As a rule each is refused once, and keeps a
// place. If those that wait for such places fill the server's room for updates, the owners cannot come back to take them, and the row stands still.
const maxRowUpdates = 16

// updates keeps a gateway's other updates of a row waiting, in order. The zero value is ready.
type updates struct {
	mu   sync.Mutex // Guards rows, and their users.
	rows map[namedRow]*rowUpdates
}

type namedRow struct{ table, key string }

type rowUpdates struct {
	underWay chan struct{}
	users    int
}

// enter returns when an attempt may be made for a caller, which may be nil. Its errors are refusals.
func (u *updates) enter(c *caller, row namedRow) (leave func(), _ error) {
	if err := c.check(); c == nil || err != nil {
		return func() {}, err
	}
	r := u.use(row, 1)
	leave = func() { <-r.underWay; u.use(row, -1) }
	select {
	case r.underWay <- struct{}{}:
		return leave, nil
	default:
	}

	// It is asked meanwhile. Otherwise each caller that has been cut off would hold up the rest when its turn came.
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	asking := time.AfterFunc(answerLife, func() {
		for ctx.Err() == nil && c.ask(ctx, c.waits) == nil {
			time.Sleep(answerLife)
		}
	})
	defer asking.Stop()
	select {
	case r.underWay <- struct{}{}:
		if asked, answered := c.last(); time.Since(answered) < 3*answerLife+2*answered.Sub(asked) {
			return leave, nil
		}
		leave()
	case <-ctx.Done():
		u.use(row, -1)
	}
	return nil, errs.New(errs.Busy, "not sent, because the row is busy with other writes")
}

func (u *updates) use(row namedRow, users int) *rowUpdates {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.rows == nil {
		u.rows = map[namedRow]*rowUpdates{}
	}
	r := u.rows[row]
	if r == nil {
		r = &rowUpdates{underWay: make(chan struct{}, maxRowUpdates)}
		u.rows[row] = r
	}
	if r.users += users; r.users == 0 {
		delete(u.rows, row)
	}
	return r
}

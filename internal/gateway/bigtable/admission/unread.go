package admission

import (
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/budget"
)

const (
	// maxUnanswered is how many refusals all the connections that cannot be written to may hold, before those that have stalled are cut off.
	maxUnanswered = 512
	// blockedAfter is how long a write may take before its connection counts among those.
	blockedAfter = 100 * time.Millisecond
)

// unread charges the budgets for what a connection holds while its caller does not read. The calls that it answers may have ended.
type unread struct {
	caller budget.Caller

	mu      sync.Mutex  // Guards the fields below.
	timer   *time.Timer // Nil until a write has had to wait.
	blocked bool
	owes    bool
}

// Blocked implements grpcconn.Handler.
func (c *connection) Blocked(blocked bool) {
	u := &c.unread
	u.mu.Lock()
	defer u.mu.Unlock()
	switch u.blocked = blocked; {
	case !blocked:
		u.timer.Stop()
	case u.timer != nil:
		u.timer.Reset(blockedAfter)
	default:
		u.caller.Evict = c.close
		u.caller.Known.Store(true)
		u.timer = time.AfterFunc(blockedAfter, c.owe)
	}
	if u.owes {
		u.owes = false
		u.caller.Arrived()
		c.server.unanswered.Release(&u.caller)
		c.server.answers.Release(&u.caller)
	}
}

// owe is called again and again while a write is blocked, since calls may end meanwhile.
func (c *connection) owe() {
	u := &c.unread
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.blocked {
		return
	}
	held := c.grpc.Unwritten()
	if !u.owes {
		u.owes = true
		u.caller.Await(held.Bytes)
	}
	for room, amount := range map[*budget.Budget]int{c.server.unanswered: held.Refusals, c.server.answers: held.Bytes} {
		room.Release(&u.caller)
		room.Owe(&u.caller, int64(amount))
	}
	u.timer.Reset(blockedAfter)
}

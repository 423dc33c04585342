package admission

import (
	"runtime"
	"time"
)

// A call that has been awaited for too long may have been kept waiting by this process. Closing its connection would then
// fail all the others on it, whose callers would send them again. So the gateway first looks at its own side.

// maxExcuse bounds that, since a caller can keep a busy gateway behind by sending what no call needs.
const maxExcuse = 5 * time.Second

// closeIfStalled does not wait. Nor does it close anything while some of what the caller has sent has yet to be acted on.
func (h *holder) closeIfStalled() {
	h.mu.Lock()
	if h.suspected.IsZero() {
		h.suspected = time.Now()
	}
	excusable := time.Since(h.suspected) < maxExcuse
	h.mu.Unlock()
	go func() {
		if excusable && h.connection.hasUnread() {
			return
		}
		runtime.Gosched() // The call's goroutine may have what it waits for, and no core.
		if h.caller.Stalled() {
			h.connection.caller.Evict()
		}
	}()
}

// hasUnread reports whether the reader is behind by no fault of the caller's.
func (c *connection) hasUnread() bool {
	return !c.behind().throttled && (!c.reading.Load() || hasBytes(c.Conn))
}

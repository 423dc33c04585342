package admission

import (
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"github.com/terntables/tern/internal/base/budget"
	"github.com/terntables/tern/internal/base/notify"
)

// gRPC queues up to 10,000 refusals for a caller that does not read, and each may quote its call's
// headers in 200 KiB. Many are its own, and never reach a handler. So they are counted on the wire.
const (
	// maxUnansweredEach is how many of a connection's calls may be neither with a handler nor answered. The next is not read.
	maxUnansweredEach = 16
	// maxUnanswered is how many all the connections that cannot be written to may have, before those that have stalled are cut off.
	maxUnanswered = 512
	// blockedAfter is how long a write may take before its connection counts among those.
	blockedAfter = 100 * time.Millisecond
	// quietFor is how long gRPC must have had nothing to write, for its queue to be taken as empty.
	quietFor = 20 * time.Millisecond
	// probeFor is how long after a cancellation that queue is probed, and not only watched.
	probeFor = time.Second
)

// throttle lies between a connection and its pinger. It stops reading while too many calls are unanswered.
// Settings count as calls, since gRPC queues them until it has acknowledged them.
//
// A call that its caller cancels may get no answer. So the count is also cleared whenever gRPC's queue is seen to be empty: see probe.
type throttle struct {
	net.Conn
	from    *connection
	changed notify.Signal
	caller  budget.Caller

	// Read's own.
	in       frames
	withheld []byte  // Read, and not yet given to gRPC.
	since    backlog // What was known of its age.
	err      error   // Came with it.
	// The latest call that was cancelled, and when.
	cancelled   uint32
	cancelledAt time.Time
	nextProbe   int // No other is made until writes has come to this.

	out     frames      // Write's own.
	blocked *time.Timer // Runs during a write.

	mu      sync.Mutex // Guards the fields below.
	asked   int        // Calls that gRPC has been given,
	settled int        // and those of them that have been answered or cleared.
	writes  int        // Goes up when one begins, and when it ends.
	owes    bool       // The budget has some of its calls.
}

func newThrottle(conn net.Conn, from *connection) *throttle {
	t := &throttle{Conn: conn, from: from, changed: from.added, in: frames{skip: len(http2.ClientPreface)}}
	t.caller.Evict = from.caller.Evict
	t.caller.Known.Store(true)
	t.blocked = time.AfterFunc(time.Hour, t.owe)
	t.blocked.Stop()
	return t
}

// unanswered needs mu.
func (t *throttle) unanswered() int { return max(t.asked-t.settled-t.from.running(), 0) }

func (t *throttle) Read(b []byte) (int, error) {
	if len(t.withheld) == 0 {
		if t.err != nil {
			return 0, t.err
		}
		n, err := t.Conn.Read(b)
		given := t.admit(b[:n])
		if given == n {
			return n, err
		}
		t.withheld, t.since, t.err = append([]byte(nil), b[given:n]...), t.from.behind(), err
		if t.since.read = time.Now(); given > 0 {
			t.date()
			return given, nil
		}
	}
	for {
		if n := t.admit(t.withheld[:min(len(b), len(t.withheld))]); n > 0 {
			copy(b, t.withheld[:n])
			if t.withheld = t.withheld[n:]; len(t.withheld) == 0 {
				t.withheld = nil
			}
			t.date()
			return n, nil
		}
		if t.from.closed.Load() {
			return 0, net.ErrClosed
		}
		t.date()
		if n := t.probe(b); n > 0 {
			return n, nil
		}
		t.wait()
	}
}

// probe may put a frame into b that gRPC answers from the end of its queue, so that Write soon sees that queue empty. Waiting
// for quietFor would let in only 800 cancelled calls a second. The frame is a window of zero for a call that has been cancelled. Its answer
// is a reset of that call, which callers ignore. A caller could send it too, so it lets in nothing that would otherwise be kept out.
func (t *throttle) probe(b []byte) int {
	frame := [frameHeaderBytes + 4]byte{2: 4, 3: byte(http2.FrameWindowUpdate)}
	t.mu.Lock()
	defer t.mu.Unlock()
	if time.Since(t.cancelledAt) > probeFor || t.writes < t.nextProbe || t.writes%2 == 1 || !t.in.between() || len(b) < len(frame) {
		return 0
	}
	t.nextProbe = t.writes + 2
	binary.BigEndian.PutUint32(frame[5:], t.cancelled)
	return copy(b, frame[:])
}

// date keeps withheld calls from looking new, since their cancellations may be withheld too: see pauses.go.
func (t *throttle) date() {
	since := earlier(t.since.since, t.from.pulse.now().since)
	if !since.IsZero() || time.Since(t.since.read) > shortPause {
		t.since.since = earlier(since, t.since.read)
		t.from.backlog.Store(&backlog{t.since.since, time.Now(), t.since.more || len(t.withheld) > 0})
	}
}

// admit returns how many of the next bytes gRPC may have.
func (t *throttle) admit(b []byte) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	room := maxUnansweredEach - t.unanswered()
	return t.in.followWhile(b, func(h http2.FrameHeader) bool {
		if h.Type == http2.FrameRSTStream {
			t.cancelled, t.cancelledAt = h.StreamID, time.Now()
		}
		if h.Type != http2.FrameHeaders && (h.Type != http2.FrameSettings || h.Flags.Has(http2.FlagSettingsAck)) {
			return true
		}
		if room <= 0 {
			return false
		}
		room, t.asked = room-1, t.asked+1
		return true
	})
}

func (t *throttle) wait() {
	t.mu.Lock()
	before := t.writes
	t.mu.Unlock()
	select {
	case <-t.changed:
	case <-time.After(quietFor):
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.writes == before && before%2 == 0 {
			t.settled += t.unanswered()
		}
	}
}

// Write is called by one goroutine at a time.
func (t *throttle) Write(b []byte) (int, error) {
	answers, ping := 0, false
	t.out.followWhile(b, func(h http2.FrameHeader) bool {
		if h.Type == http2.FrameHeaders && h.Flags.Has(http2.FlagHeadersEndStream) || h.Type == http2.FrameSettings && h.Flags.Has(http2.FlagSettingsAck) {
			answers++
		}
		ping = h.Type == http2.FramePing && !h.Flags.Has(http2.FlagPingAck)
		return true
	})
	t.mu.Lock()
	t.writes++
	cleared := 0
	if len(b) < writeBytes && !ping { // gRPC writes less than its buffer only when its queue is empty. A ping may be the pinger's.
		cleared = t.unanswered()
	}
	t.mu.Unlock()

	t.blocked.Reset(blockedAfter)
	n, err := t.Conn.Write(b)
	t.blocked.Stop()

	t.mu.Lock()
	defer t.mu.Unlock()
	t.writes++
	t.settled = min(t.settled+max(answers, cleared), t.asked)
	if t.owes {
		t.owes = false
		t.caller.Arrived()
		t.from.unanswered.Release(&t.caller)
	}
	t.changed.Raise()
	return n, err
}

// owe is called again and again while a write is blocked, since calls may come and end meanwhile.
func (t *throttle) owe() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.writes%2 == 0 {
		return
	}
	if !t.owes {
		t.owes = true
		t.caller.Await(0)
	}
	t.from.unanswered.Release(&t.caller)
	t.from.unanswered.Owe(&t.caller, int64(t.unanswered()))
	t.blocked.Reset(blockedAfter)
}

package admission

import (
	"time"

	"github.com/terntables/tern/internal/gateway/bigtable/pulse"
	"github.com/terntables/tern/internal/gateway/intake"
)

// To be woken for a call costs a reader several times what the call does. So it rests while its calls would only wait
// for a round, or be refused, and then takes all that have come. A ping, or a call that waits for the caller, ends the rest.
const (
	// roundRest is also the most that any other call on such a connection loses.
	roundRest = time.Millisecond
	// It is only for a gateway that is writing crowdCalls at once, and a connection whose writes come less than denseGap apart.
	crowdCalls = 128
	denseGap   = 2 * roundRest
	// refusalRest is too short to count as a pause. It is only for a connection that has had no calls of another flow for soleFor.
	refusalRest = pulse.ShortPause / 2
	soleFor     = 10 * time.Second
	// It lasts for about restCalls at most. A larger burst would overflow the line by itself, and so cause the next rest.
	restCalls = 4
	// memory is about how many gaps make up a mean.
	memory = 8
)

// resting is a reader's state.
type resting struct {
	length   time.Duration // Of the rests between reads, as the latest calls have suggested. Zero if there are none.
	more     bool          // The last read filled its buffer.
	queuedAt time.Time     // When the latest small writes came.

	// These are of the calls that have met a crowded intake.
	flow     intake.Flow   // Of the latest,
	judgedAt time.Time     // and when it came.
	gap      time.Duration // The mean time between two.
	mixedAt  time.Time     // When one was last of another flow than the one before.
}

// queued is told of a call that has joined the next round.
func (r *resting) queued(came time.Time, inCrowd bool) {
	if r.length = 0; inCrowd && came.Sub(r.queuedAt) < denseGap {
		r.length = roundRest
	}
	r.queuedAt = came
}

// judged is told of each read or write that meets a crowded intake.
func (r *resting) judged(came time.Time, flow intake.Flow, refused bool) {
	if flow != r.flow && r.flow != (intake.Flow{}) {
		r.mixedAt = came
	}
	r.gap += (min(came.Sub(r.judgedAt), refusalRest) - r.gap) / memory
	if r.flow, r.judgedAt = flow, came; refused && came.Sub(r.mixedAt) > soleFor {
		r.length = min(restCalls*r.gap, refusalRest)
	}
}

// hushable is a socket that can be kept from waking the process, until it is next read and found empty.
type hushable interface{ Hush() }

// rest comes before each read of the socket. The rests of all connections end together, and so share a wake-up.
func (c *connection) rest() {
	r := &c.resting
	if r.length == 0 || r.more {
		return
	}
	now := time.Now()
	c.grpc.Rest(r.length-now.Sub(now.Truncate(r.length)), func() {
		if socket, ok := c.Conn.(hushable); ok {
			socket.Hush()
		}
	})
}

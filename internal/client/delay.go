package client

import "time"

const (
	// promptWrites is how many writes to one server may be unanswered before the next
	// waits for others. So a program with a few writers never waits.
	promptWrites = 4
	// fullBytes is worth a call by itself: a call costs both ends as much as a hundred small rows do.
	fullBytes = 16 << 10
	// callGap keeps the small calls of a busy client to about 10,000 a second.
	callGap = 100 * time.Microsecond
	// minGapsPerCall is for single rows. With one gap, servers took a third more CPU, and answered no sooner.
	minGapsPerCall = 3
	// maxWidth and maxSendDelay keep the delay within the 50 ms that a batch may take.
	maxWidth     = 100
	maxSendDelay = 30 * time.Millisecond
	// maxRelayDelay is short, since the calls in flight to a relay mostly wait for its beat, and do not show that it is slow.
	maxRelayDelay = time.Millisecond
	// streamGather is how long a bulk writer's shares, which come one by one, wait for each other on their way to a relay.
	streamGather = 5 * time.Millisecond
)

// Load describes some writes that wait for a call to one server.
type Load struct {
	Full       bool // They are worth a call by themselves.
	Width      int  // How many servers their writer is sending to.
	Calls      int  // In flight to this server.
	Unanswered int  // Writes to this server, whether waiting or in those calls.
}

// SendDelay is the one rule for when writes are sent. It returns how long the oldest
// of them may wait for others to share its call.
//
// The delay grows with the calls that the server has yet to answer, so a slow server gets
// fewer and larger calls. It stays finite, because those calls may be held up by a tablet
// that the waiting writes do not need. It also grows with the width, because a write to many
// servers waits for the slowest anyway, and its calls would otherwise cost more than its rows.
func (l Load) SendDelay() time.Duration {
	if l.Full || l.Unanswered <= promptWrites {
		return 0
	}
	width := min(l.Width, maxWidth)
	gaps := width - 1 + l.Calls*max(width, minGapsPerCall)
	return min(time.Duration(gaps)*callGap, maxSendDelay)
}

package bridge

import "sync/atomic"

// Tenure is a time for which a bridge has a partition or a session. The messages that it holds at the end are left to its successor.
type Tenure struct {
	state  atomic.Uint32
	beyond beyond // Kafka's only.
}

// The bits of a tenure's state.
const (
	tenureLost = 1 << iota
	tenureClosed
	tenureInRound
)

// End must be called as soon as the bridge finds that it has lost the partition, or before it lets that go. A round in progress is cut short.
func (t *Tenure) End() { t.state.Or(tenureLost) }

// Close ends the tenure once the round in progress, if it has a part in that, is acknowledged. So a successor has nothing to repeat.
func (t *Tenure) Close() { t.state.Or(tenureClosed) }

// HasEnded never turns false again. The tenure may be nil, and then has not.
func (t *Tenure) HasEnded() bool {
	if t == nil {
		return false
	}
	state := t.state.Load()
	return state&tenureLost != 0 || state == tenureClosed
}

func (t *Tenure) enterRound() { t.state.CompareAndSwap(0, tenureInRound) }
func (t *Tenure) leaveRound() { t.state.And(^uint32(tenureInRound)) }

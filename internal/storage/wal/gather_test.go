package wal

import (
	"slices"
	"testing"
	"time"
)

const roundTrip = time.Millisecond

// model is a gatherer on a clock of its own, whose commits take a roundTrip.
type model struct {
	gatherer
	start, releaseAt, durableAt time.Time
	commits                     int
	longestWait                 time.Duration
}

func newModel() *model { return &model{start: time.Unix(1_800_000_000, 123_456)} }

// write returns when the record is durable.
func (m *model) write(now time.Time, bytes int, urgent bool) time.Time {
	if !m.releaseAt.IsZero() && !now.Before(m.releaseAt) {
		m.sentAt, m.releaseAt = m.releaseAt, time.Time{}
	}
	if m.releaseAt.IsZero() {
		m.commits++
	}
	at := m.add(now, bytes, Contents{Urgent: urgent}, now.Before(m.durableAt))
	if m.releaseAt = at; !at.After(now) {
		at, m.sentAt, m.releaseAt = now, now, time.Time{}
	}
	m.longestWait, m.durableAt = max(m.longestWait, at.Sub(now)), at.Add(roundTrip)
	return m.durableAt
}

// loop has each caller write again once it has its answer. It returns how many writes they make in a minute.
func (m *model) loop(callers, bytes int) (writes int) {
	var next []time.Time
	for i := range callers {
		next = append(next, m.start.Add(roundTrip*time.Duration(i)/time.Duration(callers)))
	}
	for ; next[0].Sub(m.start) < time.Minute; writes++ {
		next[0] = m.write(next[0], bytes, false)
		slices.SortFunc(next, time.Time.Compare)
	}
	return writes
}

func TestALoneWriterNeverWaits(t *testing.T) {
	m := newModel()
	if m.loop(1, batchBytes); m.longestWait != 0 {
		t.Errorf("it waited for %v", m.longestWait)
	}
}

func TestCallersWhoWaitForEachAnswerKeepTheirThroughput(t *testing.T) {
	for _, callers := range []int{2, 16} {
		most := callers * int(time.Minute/roundTrip)
		if got := newModel().loop(callers, batchBytes); got < most*95/100 {
			t.Errorf("%d callers made %d writes of %d", callers, got, most)
		}
	}
}

func TestAStreamKeepsToItsBudget(t *testing.T) {
	const length = 2 * time.Minute
	for name, test := range map[string]struct {
		bytes     int
		urgent    bool
		gap, beat time.Duration
	}{
		"rows":              {100, false, 310 * time.Microsecond, 6 * time.Millisecond},
		"few rows":          {100, false, 1700 * time.Microsecond, 3 * time.Millisecond},
		"many rows at once": {batchBytes, true, 310 * time.Microsecond, 6 * time.Millisecond},
		"batches":           {batchBytes, false, 310 * time.Microsecond, 24 * time.Millisecond},
	} {
		m := newModel()
		for at := time.Duration(0); at < length; at += test.gap {
			m.write(m.start.Add(at), test.bytes, test.urgent)
			if at%(100*test.gap) == 0 { // So it is never lone.
				m.write(m.start.Add(at), test.bytes, test.urgent)
			}
		}
		if budget := int(length / test.beat); m.commits > budget*13/10 || m.longestWait > test.beat {
			t.Errorf("%s: %d commits in %d beats, and a wait of %v", name, m.commits, budget, m.longestWait)
		}
		m.start, m.longestWait = m.start.Add(length+2*time.Second), 0
		if m.loop(1, test.bytes); m.longestWait != 0 {
			t.Errorf("%s: a lone writer who came later waited for %v", name, m.longestWait)
		}
	}
}

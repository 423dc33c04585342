package block

import (
	"bytes"
	"time"
)

// Patience tells a cursor that yields nothing, since it passes dead cells, when to say where it is: see Span.Mark.
// The cursors of one scan may use it in turn. A nil Patience never ends.
type Patience struct {
	Limit time.Duration
	// Pulse, unless it is nil, is called once in each Limit while cells keep coming. No mark can show progress within a row.
	Pulse func()

	fetches int       // Since something was yielded.
	since   time.Time // Of the second of those.
	overAt  []byte    // The row at which the limit had passed.
	pulsed  time.Time
	inner   *Patience
}

// Inner returns that of the cursors from which p's cursors read.
func (p *Patience) Inner() *Patience {
	if p == nil {
		return nil
	}
	if p.inner == nil {
		p.inner = &Patience{Limit: p.Limit, Pulse: p.Pulse}
	}
	return p.inner
}

// Yielded starts again.
func (p *Patience) Yielded() {
	if p != nil {
		p.fetches, p.overAt = 0, nil
	}
}

// Fetched notes that the cursor has had to get more cells, and is at a row.
func (p *Patience) Fetched(row []byte) {
	if p == nil {
		return
	}
	if p.Pulse != nil && time.Since(p.pulsed) >= p.Limit {
		if !p.pulsed.IsZero() {
			p.Pulse()
		}
		p.pulsed = time.Now()
	}
	if p.fetches++; p.fetches == 2 {
		p.since = time.Now()
	} else if p.fetches > 2 && p.overAt == nil && time.Since(p.since) >= p.Limit {
		p.overAt = append([]byte{}, row...)
	}
}

// Over reports whether the cursor should yield a mark for its row. That is so once it has left the one at
// which the limit passed, so that no cell of the row has been yielded, and a scan that resumes there has got on.
func (p *Patience) Over(row []byte) bool {
	return p != nil && p.overAt != nil && !bytes.Equal(row, p.overAt)
}

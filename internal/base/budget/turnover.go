package budget

import "time"

// turnover finds out when uploads keep a budget of bytes from being passed on. Links excuse their callers for bytes that belong to
// other calls, or to none. But a link that is fast enough, and spends that on the requests that hold room, frees room as fast. So the time
// for which callers wait is set against the time that the bytes which are granted would take. Once that is too far behind, no link excuses anybody.
type turnover struct {
	slack  time.Duration // How far it may be behind. Zero if the budget does not count this.
	behind [2]time.Duration

	// Those who have lacked room since the queues were last empty for slack. A link that keeps out only its own calls is left alone.
	lacked  time.Time
	link    *Link
	several bool
}

// PassOnWithin says that the budget counts the bytes of uploads, and by how many bytes their links may be busy with other things.
// It must be called before the budget is used.
func (b *Budget) PassOnWithin(ahead int) *Budget {
	b.turnover.slack = grace + timeFor(int(b.limit)+ahead)
	b.outsize.turnover.slack = b.turnover.slack
	return b
}

// lack is told of a caller that must wait, or is refused.
func (t *turnover) lack(c *Caller) {
	if time.Since(t.lacked) > t.slack {
		*t = turnover{slack: t.slack, link: c.Link}
	}
	t.lacked, t.several = time.Now(), t.several || c.Link != t.link
}

// noteSweep counts sweeps and not time, so that a pause of this process is nobody's fault. It needs b.mu.
func (b *Budget) noteSweep() {
	t := &b.turnover
	for r := range b.queues {
		if b.queues[r].Len() > 0 {
			t.behind[r], t.lacked = min(t.behind[r]+sweepEvery, t.slack), time.Now()
		}
	}
}

// noteGrant needs b.mu. A grant to one rank counts for the other too, unless that waits for its own half.
func (b *Budget) noteGrant(to rank, amount int64) {
	t := &b.turnover
	if t.behind == [2]time.Duration{} {
		return
	}
	worth := timeFor(int(amount))
	if b.outsize == nil { // This is the place on top, which has only one holder.
		worth = t.slack
	}
	for r := range rank(len(b.queues)) {
		if r == to || b.next(r) != nil {
			t.behind[r] = max(t.behind[r]-worth, 0)
		}
	}
}

// starves reports whether callers on other links than c's have been kept out for too long. It needs b.mu.
func (b *Budget) starves(c *Caller) bool {
	t := &b.turnover
	if t.slack == 0 || !t.several && t.link == c.Link {
		return false
	}
	for r := range b.queues {
		if b.queues[r].Len() > 0 && t.behind[r] >= t.slack {
			return true
		}
	}
	return false
}

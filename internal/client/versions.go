package client

import (
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/model/cell"
)

// A Moment is when a write was made, by this process's monotonic clock.
type Moment time.Duration

var epoch = time.Now()

// Now returns the present moment.
func Now() Moment { return Moment(time.Since(epoch)) }

var unknownMoments atomic.Int64

// unknownMoment returns a moment that is a millisecond or more from every other.
func unknownMoment() Moment { return Moment(time.Duration(-unknownMoments.Add(1)) * time.Millisecond) }

// stampedColumns has the columns that some entries ask the server's time for, by their hashes.
//
// The puts of one call get one timestamp, so of two to one column the later replaces the earlier. That is right
// only if they were made within a millisecond. Otherwise they go in different calls, and the server gives each its
// own timestamp. A collision of hashes only costs a call. The zero value is empty.
type stampedColumns map[uint64]interval

// interval is from the first put to a column to the last.
type interval struct{ first, last Moment }

func (a interval) union(b interval) interval {
	return interval{min(a.first, b.first), max(a.last, b.last)}
}

func (s stampedColumns) fits(column uint64, made interval) bool {
	if had, found := s[column]; found {
		made = made.union(had)
	}
	return made.last-made.first < Moment(time.Millisecond)
}

func (s *stampedColumns) add(column uint64, made interval) {
	if *s == nil {
		*s = stampedColumns{}
	}
	if had, found := (*s)[column]; found {
		made = made.union(had)
	}
	(*s)[column] = made
}

// addAll adds the columns of other and returns true, unless one of them does not fit.
func (s *stampedColumns) addAll(other stampedColumns) bool {
	for column, made := range other {
		if !s.fits(column, made) {
			return false
		}
	}
	for column, made := range other {
		s.add(column, made)
	}
	return true
}

// addStamps adds an entry's columns to p.stamped and returns true, unless it must go in a later call.
func (p *part) addStamps(e entry) bool {
	w := p.write
	if len(p.postponed) > 0 && p.postponed[string(w.cells.Row(e.from))] {
		return false
	}
	if !e.stamped {
		return true
	}
	made := interval{w.made, w.made}
	if e.index < len(w.options.Made) {
		made = interval{w.options.Made[e.index], w.options.Made[e.index]}
	} else if w.options.Separate {
		own := unknownMoment()
		made = interval{own, own}
	}
	w.columns = w.columns[:0]
	var c cell.Cell
	for i := e.from; i < e.to; i++ {
		if w.cells.Cell(i, &c); c.NeedsStamp() {
			w.columns = append(w.columns, c.ColumnHash())
		}
	}
	for _, column := range w.columns {
		if !p.stamped.fits(column, made) {
			if p.postponed == nil {
				p.postponed = map[string]bool{}
			}
			p.postponed[string(c.Row)] = true
			return false
		}
	}
	for _, column := range w.columns {
		p.stamped.add(column, made)
	}
	return true
}

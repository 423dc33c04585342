package transfer

import (
	"errors"
	"fmt"
)

// What a parser says of the records that are no data.
var (
	errEmptyRow    = errors.New("all its fields are empty")
	errAnnotation  = errors.New("it describes the columns")
	errSameHeader  = errors.New("it repeats the header")
	errOtherHeader = errors.New("it is a second header, which differs from the first: import each part by itself")
	errLikeHeader  = fmt.Errorf("%w. If it is data, give --all-data", errOtherHeader)
)

var errUnderOtherHeader = errors.New("it stands under a second header, so its fields may be in another order")

// passedOver reports whether a line is left out without being bad.
func (l *line) passedOver() bool {
	return errors.Is(l.why, errEmptyRow) || errors.Is(l.why, errAnnotation) || errors.Is(l.why, errSameHeader)
}

// timing says whether a line has a timestamp, in a layout where all may lack one. It is zero in the others.
type timing uint8

const (
	timed timing = iota + 1
	untimed
)

// sequence finds the lines that are bad for what stands before them, which the parsing of a chunk cannot see.
type sequence struct {
	otherHeader bool
	timing      timing // Of the first line that has one.
	timingLine  int64
	columns     columns
	marks       decimalMarks
	defaults    defaults
}

// judge must be given the chunks in order.
func (s *sequence) judge(e *entries) {
	for i := range e.records {
		l := &e.records[i]
		if !s.otherHeader {
			s.columns.judge(l)
			s.marks.judge(l)
			s.defaults.judge(l)
		}
		switch {
		case l.why == nil && !s.otherHeader:
			s.checkTiming(l, e.fixedTime)
		case errors.Is(l.why, errOtherHeader), errors.Is(l.why, errSameHeader):
			s.otherHeader = errors.Is(l.why, errOtherHeader)
		case s.otherHeader && !l.passedOver():
			l.why = errUnderOtherHeader
		}
	}
}

func (s *sequence) checkTiming(l *line, fixedTime bool) {
	switch {
	case fixedTime || l.timing == s.timing:
	case s.timing == 0:
		s.timing, s.timingLine = l.timing, l.first
	case l.timing == untimed:
		l.why = errBlankTime
	default:
		l.why = fmt.Errorf("it has a timestamp, but line %d has none and got the time of the import: "+
			"give all lines one, or the others a time with --timestamp", s.timingLine)
	}
}

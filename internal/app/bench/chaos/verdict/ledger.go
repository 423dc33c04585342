package verdict

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

// entry is a ledger row that somebody tried to write.
type entry struct {
	key   history.Key
	write *history.Batch
	// Any scan that starts after due must return the row. That is when the row was
	// acknowledged, or when seenBy, a scan that returned it, ended: whichever was first.
	due    time.Duration
	seenBy *history.Scan
}

// ledger is in key order.
type ledger []entry

func (l ledger) find(key history.Key) (int, bool) {
	return slices.BinarySearchFunc(l, key, func(e entry, key history.Key) int { return cmp.Compare(e.key, key) })
}

// checkLedger gives at most one violation for each scan.
func checkLedger(batches []history.Batch, scans []history.Scan) []Violation {
	var l ledger
	for i := range batches {
		b := &batches[i]
		due := time.Duration(math.MaxInt64)
		if b.Outcome == history.OK {
			due = b.End
		}
		for _, key := range b.Keys {
			l = append(l, entry{key: key, write: b, due: due})
		}
	}
	slices.SortFunc(l, func(a, b entry) int { return cmp.Compare(a.key, b.key) })

	// A scan is bound only by those that ended before it, so one pass in that order is enough.
	scans = slices.SortedFunc(slices.Values(scans), func(a, b history.Scan) int { return cmp.Compare(a.End, b.End) })
	var found []Violation
	for i := range scans {
		wrong := checkShape(&scans[i])
		if wrong == nil {
			wrong = l.checkReturned(&scans[i])
		}
		if wrong == nil {
			wrong = l.checkComplete(&scans[i])
		}
		found = append(found, wrong...)
	}
	return found
}

func checkShape(s *history.Scan) []Violation {
	if s.Limit > 0 && len(s.Keys) > s.Limit {
		return []Violation{violation(OutOfBounds, "a scan went past its limit", s)}
	}
	for i, key := range s.Keys {
		switch {
		case key < s.From || key >= s.Until:
			return []Violation{violation(OutOfBounds, fmt.Sprintf("row %v is outside the range", key), s)}
		case i == 0 || key != s.Keys[i-1] && (key < s.Keys[i-1]) == s.Reverse:
		case slices.Contains(s.Keys[:i], key):
			return []Violation{violation(RepeatedRow, fmt.Sprintf("row %v came again, after %v", key, s.Keys[i-1]), s)}
		default:
			return []Violation{violation(MisorderedRow, fmt.Sprintf("row %v came after %v", key, s.Keys[i-1]), s)}
		}
	}
	return nil
}

// checkReturned checks that each row could be there, and notes that it has been seen.
func (l ledger) checkReturned(s *history.Scan) []Violation {
	for _, key := range s.Keys {
		at, ok := l.find(key)
		if !ok || l[at].write.Start > s.End {
			return []Violation{violation(InventedRow, fmt.Sprintf("nobody had written row %v", key), s)}
		}
		e := &l[at]
		if e.write.Outcome != history.OK && e.write.Outcome != history.Unknown {
			return []Violation{violation(RefusedSeen, fmt.Sprintf("row %v was refused, and is there", key), e.write, s)}
		}
		if s.End < e.due {
			e.due, e.seenBy = s.End, s
		}
	}
	return nil
}

// checkComplete checks that nothing is missing from the part of the range that
// the scan got through. The scan's rows are in order and in the ledger.
func (l ledger) checkComplete(s *history.Scan) []Violation {
	from, _ := l.find(s.From)
	until, _ := l.find(s.Until)
	stoppedEarly := s.Outcome != history.OK || s.Limit > 0 && len(s.Keys) == s.Limit
	var missing []*entry
	rest := s.Keys
	for n := range until - from {
		if len(rest) == 0 && stoppedEarly {
			break
		}
		e := &l[from+n]
		if s.Reverse {
			e = &l[until-1-n]
		}
		if len(rest) > 0 && rest[0] == e.key {
			rest = rest[1:]
		} else if e.due < s.Start {
			missing = append(missing, e)
		}
	}
	if len(missing) == 0 {
		return nil
	}
	first := missing[0]
	v := violation(MissingRow, fmt.Sprintf("%d rows are missing, from %v to %v", len(missing), first.key, missing[len(missing)-1].key), s)
	v.Evidence = append(v.Evidence, fmt.Sprint("the first was written by ", first.write))
	if first.seenBy != nil {
		v.Evidence = append(v.Evidence, fmt.Sprint("and seen by ", first.seenBy))
	}
	return []Violation{v}
}

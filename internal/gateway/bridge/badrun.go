package bridge

import (
	"errors"
	"fmt"

	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/schema"
)

// badRun follows the bad messages that come in a row.
type badRun struct {
	length  int
	tooLong error // Set once it has reached MaxBad.
}

// follow takes the next message, and reports whether that is good.
func (b *Bridge) follow(run *badRun, s slot) (isGood bool) {
	m, why := s.message(), s.why[s.index]
	switch {
	case s.done[s.index] || errors.Is(why, errLeft):
	case why == nil:
		run.length = 0
		return true
	case errors.Is(why, errExpired) || errors.Is(why, errUnwanted) || schema.IsTooFarAhead(why) || len(m.Value) == 0:
		// These say nothing against the mapping.
	default:
		if run.length++; run.length == b.MaxBad {
			run.tooLong = fmt.Errorf("%d messages in a row are bad, so the mapping may be wrong. The last is from %s: %w\n"+
				"None is lost: each is in table %s, or still with the broker. Mend the flags or, to set them all aside, give --max-bad 0",
				run.length, m.where(), why, b.DeadLetters)
		}
	}
	return false
}

// soundPart returns how many of the first messages come before anything that ends the bridge. It fails if none does.
// A message that is too large for a dead letter has a round to itself, since a server may yet refuse it.
func (b *Bridge) soundPart(r round) (n int, _ error) {
	run, throughGood := badRun{length: b.badRun}, 0
	for s := range r.slots {
		if len(s.message().Value) > cell.MaxValueBytes {
			return max(n, 1), nil
		}
		if n++; b.follow(&run, s) {
			throughGood = n
		} else if run.tooLong != nil && throughGood > 0 {
			return throughGood, nil
		} else if run.tooLong != nil {
			return 0, run.tooLong
		}
	}
	return n, nil
}

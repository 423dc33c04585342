package clock

import "time"

const (
	// minStall is the longest break between two records that leaves no cell over a second late.
	minStall = 1500 * time.Millisecond
	// maxCatchUp is how long the servers get to vouch after a stall. One that has not by then is taken for silent.
	maxCatchUp = 3 * time.Second
)

// stall is a break in the publications of the time, as while etcd has no quorum. Servers vouch only for run counts
// that have been published, so the record that ends it is prompt, and yet expires no timestamp from within it.
type stall struct {
	ended, until int64 // The run count of that record, and that until which a better one is awaited.
	behind       int64 // How far vouching trailed the run count before.
	gained       int64 // How much of Standing.Gained the last record has counted too.
}

// vouched returns the run count for which every server has vouched, in either way.
func (r *Record) vouched() int64 { return max(r.Heard, r.RollCall.Heard) }

// note takes a record that replaces another at a run count. Time that this server has missed is no break,
// even if records come in between that have missed it too.
func (s *stall) note(old, next *Record, run, gained int64) {
	missed := max(gained-s.gained, 0)
	length := min(next.Run, run-missed) - old.Run
	s.gained = gained - min(missed, run-next.Run) // A record that is ahead is about to add to gained.
	if length > minStall.Microseconds() && !s.lingers(next, run) {
		s.ended, s.until, s.behind = next.Run, next.Run+min(length, maxCatchUp.Microseconds()), old.Run-old.vouched()
	}
}

func (s *stall) lingers(r *Record, run int64) bool { return run < s.until && r.vouched() < s.ended }

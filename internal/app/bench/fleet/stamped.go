package fleet

// Stamped is a shape whose cells carry the real time at which their reading is
// taken, so that they can expire. Its keys keep to simulated time.
//
// The stamp comes from the schedule, not from a look at the clock, so a Check can
// still work it out.
type Stamped struct {
	Shape
	Start int64   // The real time of Epoch, in microseconds.
	Pace  float64 // Real microseconds to a simulated millisecond.
}

// Fill implements Shape. Stamps are whole milliseconds, as Bigtable wants them.
func (s *Stamped) Fill(row *Row, d Device, n int64) {
	s.Shape.Fill(row, d, n)
	row.Micros = (s.Start + int64(float64(d.Time(n)-Epoch)*s.Pace)) / 1000 * 1000
}

// Reading returns about which reading d takes at a real time, in microseconds.
func (s *Stamped) Reading(d Device, micros int64) int64 {
	return int64(float64(micros-s.Start)/s.Pace) / d.period
}

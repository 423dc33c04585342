package fleet

import (
	"slices"
	"sort"
)

// Position is a place in a Stream. Each time a device takes a reading it has a
// turn, and a turn has three positions, most of them empty: one for the reading
// just taken, one for a Late one whose time has come, and one for a repeat.
type Position int64

const (
	laneNew Position = iota
	laneLate
	laneRepeat
	lanes
)

// Stream is all that one writer will ever send, in order of time. It is immutable.
//
// The order of turns is the same in every Cycle, so one cycle is kept, at four
// bytes a turn: 190 MB for 40 million devices.
type Stream struct {
	fleet Fleet
	shape Shape
	// turns[starts[ms]:starts[ms+1]] are the devices, in rising order, whose turn
	// comes ms milliseconds into a cycle.
	turns  []uint32
	starts [Cycle + 1]uint32
}

// Every is for choosing all the devices.
func Every(Device) bool { return true }

// Streams deals some of the devices into their writers' streams, by a counting sort.
func (f Fleet) Streams(shape Shape, has func(Device) bool) *[Writers]Stream {
	streams := new([Writers]Stream)
	eachTurn := func(do func(s *Stream, ms int64, device int)) {
		for id := f.Devices - 1; id >= 0; id-- {
			d := f.Device(id)
			if !has(d) {
				continue
			}
			for ms, s := d.phase, &streams[d.Writer()]; ms < Cycle; ms += d.period {
				do(s, ms, id)
			}
		}
	}
	eachTurn(func(s *Stream, ms int64, _ int) { s.starts[ms]++ })
	for w := range streams {
		s := &streams[w]
		for ms := range Cycle {
			s.starts[ms+1] += s.starts[ms]
		}
		s.fleet, s.shape, s.turns = f, shape, make([]uint32, s.starts[Cycle])
	}
	// Each start is now at the end of its millisecond, and moves back as that fills.
	eachTurn(func(s *Stream, ms int64, device int) {
		s.starts[ms]--
		s.turns[s.starts[ms]] = uint32(device)
	})
	return streams
}

// Empty reports whether the stream has no device, as can be in a tiny fleet.
// No other method may be called then.
func (s *Stream) Empty() bool { return len(s.turns) == 0 }

// locate returns the cycle that holds p, and its turn and millisecond in that cycle.
func (s *Stream) locate(p Position) (cycle int64, turn, ms int) {
	all, count := int64(p/lanes), int64(len(s.turns))
	turn = int(all % count)
	return all / count, turn, sort.Search(Cycle, func(ms int) bool { return int(s.starts[ms+1]) > turn })
}

// Time returns the simulated time at which p is reached.
func (s *Stream) Time(p Position) int64 {
	cycle, _, ms := s.locate(p)
	return Epoch + cycle*Cycle + int64(ms)
}

// At returns the first position that is reached at or after time t.
func (s *Stream) At(t int64) Position {
	t -= Epoch
	return Position(t/Cycle*int64(len(s.turns))+int64(s.starts[t%Cycle])) * lanes
}

// Turn returns the positions [from, to) of the turn in which d takes reading n.
func (s *Stream) Turn(d Device, n int64) (from, to Position) {
	t := d.Time(n)
	ms := (t - Epoch) % Cycle
	i, _ := slices.BinarySearch(s.turns[s.starts[ms]:s.starts[ms+1]], uint32(d.ID))
	from = s.At(t) + Position(i)*lanes
	return from, from + lanes
}

// Begun returns how many of d's turns begin before p.
func (s *Stream) Begun(d Device, p Position) int64 {
	n := (s.Time(p) - Epoch) / d.period
	if from, _ := s.Turn(d, n); from < p {
		n++
	}
	return n
}

// Tally counts what has been taken from streams.
type Tally struct {
	Readings int64 // Repeats are left out.
	Bytes    int64 // Repeats are counted.
}

// Take fills row with one reading after another, starting at from, and calls add
// for each. It stops at end, or after limit rows, and returns where to go on.
func (s *Stream) Take(from, end Position, limit int, row *Row, add func(*Row)) (Position, Tally) {
	var tally Tally
	p := from
	cycle, turn, ms := s.locate(p)
	for p < end && limit > 0 {
		d := s.fleet.Device(int(s.turns[turn]))
		newest := (cycle*Cycle + int64(ms)) / d.period
		for lane := p % lanes; lane < lanes && p < end && limit > 0; lane, p = lane+1, p+1 {
			n, ok := s.carried(d, newest, lane)
			if !ok {
				continue
			}
			s.shape.Fill(row, d, n)
			add(row)
			limit--
			tally.Bytes += int64(row.Bytes())
			if lane != laneRepeat {
				tally.Readings++
			}
		}
		if turn++; turn == len(s.turns) {
			cycle, turn, ms = cycle+1, 0, 0
		}
		for int(s.starts[ms+1]) <= turn {
			ms++
		}
	}
	return p, tally
}

// carried returns the reading, if any, in one lane of the turn in which d takes
// reading newest.
func (s *Stream) carried(d Device, newest int64, lane Position) (n int64, ok bool) {
	switch lane {
	case laneLate:
		n = newest - d.lateness()
		return n, n >= 0 && s.shape.Fate(d, n) == Late
	case laneRepeat:
		n = newest - 1
		return n, n >= 0 && s.shape.Fate(d, n) == Twice
	}
	return newest, s.shape.Fate(d, newest) != Late
}

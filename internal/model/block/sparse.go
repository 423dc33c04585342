package block

import (
	"bytes"
	"cmp"
	"io"
	"slices"

	"github.com/terntables/tern/internal/model/cell"
)

// maxUnwantedCells in a row are passed before a sparse scan seeks instead, which costs about as much.
const maxUnwantedCells = 512

// Sparse yields the wanted puts of one row, loaded, without reading all that lies between them.
//
// Each of wanted is within one column, and two are equal or share no cell. Sparse reorders them. scan opens a cursor over the row,
// which has to be right only within its bounds. Sparse begins with up to so many scans, each for a run of
// neighbours, and divides a run when its scan meets many other cells. It cannot see those that a scan passes as dead.
func Sparse(wanted []cell.Bounds, scans int, scan func(*cell.Bounds) Cursor) Cursor {
	order := func(a, b cell.Bounds) int {
		return cmp.Or(bytes.Compare(a.Columns.Start, b.Columns.Start), cmp.Compare(b.From, a.From))
	}
	slices.SortFunc(wanted, order)
	wanted = slices.CompactFunc(wanted, func(a, b cell.Bounds) bool { return order(a, b) == 0 })
	runs := slices.Collect(slices.Chunk(wanted, max((len(wanted)+scans-1)/scans, 1)))
	slices.Reverse(runs)
	return &sparse{runs: runs, scan: scan}
}

type sparse struct {
	scan func(*cell.Bounds) Cursor
	runs [][]cell.Bounds // Those that have yet to be scanned, the next one last.

	current   Cursor
	wanted    []cell.Bounds // What current has yet to pass.
	divisible bool          // It was opened for more than one.
	rest      Span          // Of its last span.
	unwanted  int           // Cells since the last that was wanted.
	reached   bool          // It has come to its first column.
	// missed counts the cells that scans have given before their first columns. Not every source can seek, and then that is what
	// a new scan costs. So a run is divided only for a longer gap, and all the scans together pass a few times the row at most.
	missed int
}

func (s *sparse) Next() (Span, error) {
	for {
		if s.current == nil && !s.beginRun() {
			return Span{}, io.EOF
		}
		if found := s.take(); found.From < found.To {
			return found, nil
		}
		if n := len(s.wanted); n == 0 {
			s.Close()
		} else if s.divisible && s.unwanted > maxUnwantedCells+s.missed {
			s.runs = append(s.runs, s.wanted[n/2:])
			if n > 1 {
				s.runs = append(s.runs, s.wanted[:n/2])
			}
			s.Close()
		} else if err := s.advance(); err == io.EOF { // A wrapped EOF is a failure, not the end.
			s.Close()
		} else if err != nil {
			return Span{}, err
		}
	}
}

func (s *sparse) beginRun() bool {
	if len(s.runs) == 0 {
		return false
	}
	last := len(s.runs) - 1
	s.wanted, s.runs = s.runs[last], s.runs[:last]
	hull := s.wanted[0]
	for i := range s.wanted[1:] {
		hull = hull.Hull(&s.wanted[i+1])
	}
	s.current, s.divisible, s.rest, s.unwanted, s.reached = s.scan(&hull), len(s.wanted) > 1, Span{}, 0, false
	return true
}

func (s *sparse) advance() (err error) {
	if s.rest, err = s.current.Next(); err != nil {
		return err
	}
	return s.rest.Block.Load()
}

// take passes over s.rest up to the end of its first stretch of wanted cells, and returns that.
func (s *sparse) take() Span {
	found := s.rest
	var c cell.Cell
	for found.To = found.From; s.rest.From < s.rest.To && len(s.wanted) > 0; {
		s.rest.Block.Cell(s.rest.From, &c)
		w := &s.wanted[0]
		early := c.Before(w.Columns.Start)
		s.reached = s.reached || !early
		switch {
		case !early && (!c.Before(w.Columns.End) || c.Timestamp < w.From):
			s.wanted = s.wanted[1:]
		case !early && c.Timestamp < w.Until:
			s.rest.From++
			found.To, s.unwanted = s.rest.From, 0
		case found.From < found.To:
			return found
		default:
			if s.rest.From++; s.reached {
				s.unwanted++
			} else {
				s.missed++
			}
			found.From, found.To = s.rest.From, s.rest.From
		}
	}
	return found
}

func (s *sparse) Close() {
	if s.current != nil {
		s.current.Close()
		s.current = nil
	}
}

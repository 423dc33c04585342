package sitecheck

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
)

const acknowledged, refused, unknown = "acknowledged", "refused", "unknown"

// history is the record of one direction.
type history struct {
	mu     sync.Mutex
	Rows   map[string]*row
	Counts map[string]int
}

type row struct {
	Writes []write
	Steps  []step // By the source's stream. The first is the row as it began.
	Reads  []read // Of the replica, one after the other.
	cells  []tern.Cell
}

type write struct {
	Mark, Outcome string
	Began, Ended  time.Time
}

type step struct {
	Marks []string
	State string
}

type read struct {
	State string
	Ended time.Time
	Floor time.Time // It must have the writes that were acknowledged by then.
}

func newHistory(first map[string][]tern.Cell) *history {
	h := &history{Rows: map[string]*row{}, Counts: map[string]int{}}
	for i := range devices * rowsOfDevice {
		cells := first[keyOf(i)]
		h.Rows[keyOf(i)] = &row{cells: cells, Steps: []step{{State: stateOf(cells)}}}
	}
	return h
}

func (h *history) count(what string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Counts[what]++
}

func stateOf(cells []tern.Cell) string {
	var state strings.Builder
	for _, c := range cells {
		if limits[c.Family] > 0 {
			fmt.Fprintf(&state, "%s:%s@%d=%q ", c.Family, c.Qualifier, c.Timestamp, c.Value)
		}
	}
	return state.String()
}

func (h *history) read(rows map[string][]tern.Cell, floor time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.Counts["scans"]++
	for key, r := range h.Rows {
		now := read{stateOf(rows[key]), time.Now(), floor}
		if n := len(r.Reads); n == 0 || r.Reads[n-1].State != now.State || r.Reads[n-1].Floor.Before(floor) {
			r.Reads = append(r.Reads, now)
		}
	}
}

// fold takes the next change of the source's stream.
func (h *history) fold(change tern.RowChange) {
	h.Counts["changes"]++
	if e := change.Edits[0]; e.Kind == tern.EditDropRows {
		for key, r := range h.Rows {
			if key >= string(change.Key) && (len(e.End) == 0 || key < string(e.End)) {
				r.cells, r.Steps = nil, append(r.Steps, step{Marks: []string{markDrop}})
			}
		}
		return
	}
	r, s := h.Rows[string(change.Key)], step{}
	for _, e := range change.Edits {
		inColumn := func(c tern.Cell) bool { return c.Family == e.Family && string(c.Qualifier) == string(e.Qualifier) }
		switch e.Kind {
		case tern.EditDeleteRow:
			r.cells, s.Marks = nil, append(s.Marks, markDelete)
		case tern.EditDeleteFamily:
			r.cells = slices.DeleteFunc(r.cells, func(c tern.Cell) bool { return c.Family == e.Family })
		case tern.EditDeleteVersions:
			r.cells = slices.DeleteFunc(r.cells, func(c tern.Cell) bool { return inColumn(c) && c.Timestamp >= e.Timestamp && c.Timestamp < e.Until })
			s.Marks = append(s.Marks, markDeleteVersions)
		default:
			r.cells = slices.DeleteFunc(r.cells, func(c tern.Cell) bool { return inColumn(c) && c.Timestamp == e.Timestamp })
			r.cells = append(r.cells, tern.Cell{Family: e.Family, Qualifier: slices.Clone(e.Qualifier), Timestamp: e.Timestamp, Value: slices.Clone(e.Value)})
			slices.SortFunc(r.cells, func(a, b tern.Cell) int {
				return cmp.Or(cmp.Compare(a.Family, b.Family), slices.Compare(a.Qualifier, b.Qualifier), cmp.Compare(b.Timestamp, a.Timestamp))
			})
			if last := slices.IndexFunc(r.cells, inColumn) + limits[e.Family]; last < len(r.cells) && inColumn(r.cells[last]) {
				r.cells = slices.Delete(r.cells, last, last+1)
			}
			if s.Marks = append(s.Marks, e.Family); e.Family == "one" {
				s.Marks = append(s.Marks, string(e.Value))
			}
		}
	}
	s.State = stateOf(r.cells)
	r.Steps = append(r.Steps, s)
}

// judge says what is wrong with a row, which the source has last as final.
func (r *row) judge(final string) error {
	if folded := r.Steps[len(r.Steps)-1].State; folded != final {
		return fmt.Errorf("folding the stream gives {%s}, and the source has {%s}", folded, final)
	}
	places := map[string][]int{}
	for i, s := range r.Steps {
		for _, mark := range s.Marks {
			places[mark] = append(places[mark], i)
		}
	}
	// Each acknowledged write gets the earliest step that has its mark, and is not before that of a write which had ended when it began.
	slices.SortFunc(r.Writes, func(a, b write) int { return a.Ended.Compare(b.Ended) })
	reached := []int{0} // By how many writes have ended.
	by := func(t time.Time) int {
		n, _ := slices.BinarySearchFunc(r.Writes, t, func(w write, t time.Time) int { return w.Ended.Compare(t) })
		return reached[n]
	}
	for _, w := range r.Writes {
		at, last := places[w.Mark], reached[len(reached)-1]
		if w.Mark[0] == '#' && (len(at) > 1 || len(at) == 1 && w.Outcome == refused) {
			return fmt.Errorf("the stream has %+v at steps %v", w, at)
		}
		if w.Outcome == acknowledged {
			i, _ := slices.BinarySearch(at, by(w.Began))
			if i == len(at) {
				return fmt.Errorf("the stream lacks %+v from step %d on", w, by(w.Began))
			}
			last = max(last, at[i])
		}
		reached = append(reached, last)
	}
	at := 0
	for _, read := range r.Reads {
		is, from := func(s step) bool { return s.State == read.State }, max(at, by(read.Floor))
		i := slices.IndexFunc(r.Steps[from:], is)
		if i < 0 {
			return fmt.Errorf("the replica had {%s} at %s. That is step %d (-1 is none), after a read of step %d, and step %d was promised",
				read.State, read.Ended.Format(time.StampMilli), slices.IndexFunc(r.Steps, is), at, by(read.Floor))
		}
		at = from + i
	}
	return nil
}

func TestTheJudgeFindsEachKindOfFault(t *testing.T) {
	second := func(n int64) time.Time { return time.Unix(n, 0) }
	for want, spoil := range map[string]func(*row){
		"":                           func(*row) {},
		"folding the stream":         func(r *row) { r.Steps = r.Steps[:2] },
		"the stream has":             func(r *row) { r.Writes[0].Outcome = refused },
		"the stream lacks {Mark:#2":  func(r *row) { r.Steps[1].Marks, r.Steps[2].Marks = r.Steps[2].Marks, r.Steps[1].Marks },
		"the stream lacks {Mark:dro": func(r *row) { r.Writes[1].Mark = markDrop },
		"is step -1":                 func(r *row) { r.Reads[0].State = "never" },
		"after a read of step 2":     func(r *row) { r.Reads = []read{{State: "b"}, {State: "a"}} },
		"step 2 was promised":        func(r *row) { r.Reads[0].Floor = second(5) },
	} {
		r := &row{
			Writes: []write{{"#1", acknowledged, second(1), second(2)}, {"#2", acknowledged, second(3), second(4)}},
			Steps:  []step{{}, {[]string{"#1"}, "a"}, {[]string{"#2"}, "b"}},
			Reads:  []read{{State: "a", Floor: second(3)}, {State: "b", Floor: second(5)}},
		}
		spoil(r)
		if err := r.judge("b"); (err == nil) != (want == "") || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("wanted %q, and got %v", want, err)
		}
	}
}

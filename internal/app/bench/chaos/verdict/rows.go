package verdict

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/app/bench/chaos/history"
)

const (
	searchLimit = 2 * time.Minute // For one row, which normally takes milliseconds.
	shownOps    = 6               // On each side of the place where a row's order breaks down.
)

// checkRows checks each contested row by itself, and gives at most one violation for each.
func checkRows(ops []history.Op) []Violation {
	byRow := map[string][]history.Op{}
	for _, o := range ops {
		byRow[o.Row] = append(byRow[o.Row], o)
	}
	found := make([][]Violation, len(byRow))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, row := range slices.Sorted(maps.Keys(byRow)) {
		group.Go(func() error {
			if found[i] = checkSightings(byRow[row]); found[i] == nil {
				found[i] = checkOrder(byRow[row])
			}
			return nil
		})
	}
	_ = group.Wait()
	return slices.Concat(found...)
}

// checkSightings finds the wrong answers that need no search, and have a plainer name.
func checkSightings(ops []history.Op) []Violation {
	refused := map[string]history.Op{}
	for _, o := range ops {
		if o.Outcome == history.Refused && o.Token != "" {
			refused[o.Token] = o
		}
	}
	for _, o := range ops {
		marks := o.Saw.Marks
		if marks[0] != marks[1] || marks[1] != marks[2] {
			return []Violation{violation(TornRow, "cells that are only ever written together differ", o)}
		}
		for _, token := range append(strings.SplitAfter(o.Saw.Trail, "."), marks[0]) {
			if write, ok := refused[token]; ok {
				return []Violation{violation(RefusedSeen, "a refused write took effect", write, o)}
			}
		}
	}
	return nil
}

// step is what a row does when it is given one call at a time. It reports
// whether the answer fits.
func step(s history.State, o *history.Op) (bool, history.State) {
	fits := true
	marks := [3]string{o.Token, o.Token, o.Token}
	switch o.Verb {
	case history.Read:
		fits = o.Saw == s
	case history.Put:
		s.Marks = marks
	case history.Replace:
		s = history.State{Marks: marks}
	case history.Delete:
		s = history.State{}
	case history.Increment:
		s.Count += o.By
		fits = o.Saw.Count == s.Count
	case history.Append:
		s.Trail += o.Token
		fits = o.Saw.Trail == s.Trail
	case history.Swap:
		matches := s.Marks[0] == o.Expect
		if matches {
			s.Marks = marks
		}
		fits = o.Swapped == matches
	}
	return fits || o.Outcome == history.Unknown, s
}

// rowModel is step for porcupine, with one more rule: reads that saw the same go in
// the order in which they started. Without it, the dozens of reads that wait out a
// recovery together would be tried in every combination.
//
// The rule only takes orders away, so it lets no bad record pass. Nor does it fail a
// good one: if a read comes after one that started later and saw the same, it can as
// well go just before that one.
//
// A second rule is that no write leaves a state that cannot return before all its reads are in the order.
// Counts and trails only grow while the marks stay, so that is any state whose mark only one call writes.
func rowModel(ops []history.Op) porcupine.Model {
	// placed is a list of the reads in the order so far. It follows from which calls
	// are in the order, and porcupine compares that itself.
	type placed struct {
		read   *history.Op
		before *placed
	}
	type state struct {
		row   history.State
		reads *placed
	}
	follows := map[*history.Op]*history.Op{}
	latest := map[history.State]*history.Op{}
	writers := map[string]int{}
	for i := range ops {
		if o := &ops[i]; o.Verb == history.Read && o.Outcome == history.OK {
			follows[o], latest[o.Saw] = latest[o.Saw], o
		} else if o.Verb != history.Read && o.Token != "" {
			writers[o.Token]++
		}
	}
	return porcupine.Model{
		Init:  func() any { return state{} },
		Equal: func(a, b any) bool { return a.(state).row == b.(state).row },
		Step: func(from, input, _ any) (bool, any) {
			s, o := from.(state), input.(*history.Op)
			fits, row := step(s.row, o)
			if last := latest[s.row]; fits && row != s.row && last != nil && writers[s.row.Marks[0]] == 1 {
				fits = s.reads != nil && s.reads.read == last
			}
			if !fits || o.Verb != history.Read {
				return fits, state{row, s.reads}
			}
			p := s.reads
			for follows[o] != nil && p != nil && p.read != follows[o] {
				p = p.before
			}
			return follows[o] == nil || p != nil, state{row, &placed{o, s.reads}}
		},
	}
}

// withoutWiderReads leaves out each read during which another was made that saw the same. The calls are in the order of their starts.
// Such a read fits into any order of the rest, next to that other one, so the verdict is the same. Hundreds of them can wait out one recovery.
func withoutWiderReads(ops []history.Op) (kept []history.Op) {
	earliestEnd := map[history.State]time.Duration{} // Of the reads that started later.
	for _, o := range slices.Backward(ops) {
		if o.Verb == history.Read && o.Outcome == history.OK {
			if end, ok := earliestEnd[o.Saw]; ok && end <= o.End {
				continue
			}
			earliestEnd[o.Saw] = o.End
		}
		kept = append(kept, o)
	}
	slices.Reverse(kept)
	return kept
}

// checkOrder looks for one order of a row's calls that respects real time and
// explains every answer. A refused write is left out, so no answer may depend on
// it. An unknown one never returns: it may go anywhere after its start, and going
// last is the same as never happening.
func checkOrder(ops []history.Op) []Violation {
	slices.SortFunc(ops, func(a, b history.Op) int { return cmp.Compare(a.Start, b.Start) }) // For rowModel.
	ops = withoutWiderReads(ops)
	var calls []porcupine.Operation
	for i := range ops {
		switch o := &ops[i]; o.Outcome {
		case history.OK:
			calls = append(calls, porcupine.Operation{Input: o, Call: int64(o.Start), Return: int64(o.End)})
		case history.Unknown:
			calls = append(calls, porcupine.Operation{Input: o, Call: int64(o.Start), Return: math.MaxInt64})
		}
	}
	model := rowModel(ops)
	switch porcupine.CheckOperationsTimeout(model, calls, searchLimit) {
	case porcupine.Ok:
		return nil
	case porcupine.Unknown:
		return []Violation{violation(Undecided, fmt.Sprintf("no order was found for the %d calls on row %s in %v", len(calls), ops[0].Row, searchLimit))}
	}
	_, info := porcupine.CheckOperationsVerbose(model, calls, searchLimit)
	return []Violation{{NotLinearizable, "no order of the calls on row " + ops[0].Row + " explains their answers", explain(calls, info)}}
}

// explain shows the end of the longest order that works, and the calls that cannot follow it.
func explain(calls []porcupine.Operation, info porcupine.LinearizationInfo) []string {
	var longest []int
	for _, order := range slices.Concat(info.PartialLinearizations()...) {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var lines []string
	var state history.State
	placed := map[int]bool{}
	for n, i := range longest {
		o := calls[i].Input.(*history.Op)
		_, state = step(state, o)
		placed[i] = true
		if n >= len(longest)-shownOps {
			lines = append(lines, "fits:  "+o.String())
		}
	}
	lines = append(lines, fmt.Sprint("then the row is ", state))
	var rest []porcupine.Operation
	for i, call := range calls {
		if !placed[i] {
			rest = append(rest, call)
		}
	}
	slices.SortFunc(rest, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	for _, call := range rest[:min(len(rest), shownOps)] {
		lines = append(lines, fmt.Sprint("stuck: ", call.Input))
	}
	return lines
}

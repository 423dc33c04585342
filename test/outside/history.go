package main

import (
	"encoding/binary"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// state is all that a contested row holds. Zero is absent.
type state struct {
	tag   int64 // In two families, which are always written together.
	count int64
	sum   int64
	tail  string
}

type verb string

const (
	get       verb = "get"
	put       verb = "put"
	swap      verb = "swap" // A put, if the tag is as expected.
	increment verb = "increment"
	add       verb = "add"
	extend    verb = "append"
	remove    verb = "delete"
)

// A call is what was sent for one row, and what came back.
type call struct {
	verb         verb
	arg, expect  int64 // No two calls have the same arg, so each leaves its own trace.
	google       bool
	began, ended time.Duration
	fate         fate
	got          state // As much of it as the verb returns.
	swapped      bool
}

func number(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// apply returns the state after the call, and whether its answer fits.
func (c *call) apply(s state) (state, bool) {
	fits := true
	switch c.verb {
	case get:
		fits = c.got == s
	case put:
		s.tag = c.arg
	case swap:
		fits = c.swapped == (s.tag == c.expect)
		if s.tag == c.expect {
			s.tag = c.arg
		}
	case increment:
		s.count += c.arg
		fits = c.got.count == s.count
	case add:
		s.sum += c.arg
	case extend:
		s.tail += string(number(c.arg))
		fits = c.got.tail == s.tail
	case remove:
		s = state{}
	}
	return s, fits || c.fate == unknown
}

// A column is one cell as it was read, named family:qualifier.
type column struct {
	name  string
	value []byte
}

// stateOf judges the cells of one read by themselves.
func stateOf(cells []column) (s state, _ error) {
	var twin int64
	numbers, met := map[string]*int64{"a:tag": &s.tag, "b:tag": &twin, "a:count": &s.count, "s:sum": &s.sum}, map[string]bool{}
	for _, cell := range cells {
		switch into := numbers[cell.name]; {
		case met[cell.name]:
			return s, broken("garbled-row", "two versions of %s, where one is kept", cell.name)
		case cell.name == "b:tail":
			s.tail = string(cell.value)
		case into == nil || len(cell.value) != 8:
			return s, broken("garbled-row", "%s is %x", cell.name, cell.value)
		default:
			*into = int64(binary.BigEndian.Uint64(cell.value))
		}
		met[cell.name] = true
	}
	if s.tag != twin {
		return s, broken("torn-row", "the tags are %d and %d", s.tag, twin)
	}
	return s, nil
}

// A history is the record of one contested row.
type history struct {
	key      []byte
	mu       sync.Mutex
	calls    []*call
	unknowns int
	tag      int64 // The last that was heard of, which the next swap expects.
}

func (h *history) record(c *call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls = append(h.calls, c)
	switch {
	case c.fate == unknown:
		h.unknowns++
	case c.fate == acked && c.verb == get:
		h.tag = c.got.tag
	case c.fate == acked && (c.verb == put || c.swapped):
		h.tag = c.arg
	}
}

var rowModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(s, c, _ any) (bool, any) {
		next, fits := c.(*call).apply(s.(state))
		return fits, next
	},
}

// judge looks for one order of the calls that explains every answer. A refused write has no place
// in it. An unknown one may be anywhere after its start, also last of all, where nobody sees it.
func (h *history) judge() error {
	var operations []porcupine.Operation
	for _, c := range h.calls {
		switch c.fate {
		case acked:
			operations = append(operations, porcupine.Operation{Input: c, Call: int64(c.began), Return: int64(c.ended)})
		case unknown:
			operations = append(operations, porcupine.Operation{Input: c, Call: int64(c.began), Return: int64(forever)})
		}
	}
	result := porcupine.CheckOperationsTimeout(rowModel, operations, patience)
	if result == porcupine.Ok {
		return nil
	}
	var calls strings.Builder
	for _, c := range h.calls {
		fmt.Fprintf(&calls, "\n\t%v to %v: %s %d (expecting %d, Bigtable %t): %v, tag %d count %d sum %d tail %x swapped %t",
			c.began, c.ended, c.verb, c.arg, c.expect, c.google, c.fate, c.got.tag, c.got.count, c.got.sum, c.got.tail, c.swapped)
	}
	if result == porcupine.Unknown {
		return broken("undecided", "row %x:%s", h.key, &calls)
	}
	return broken("not-linearizable", "row %x:%s", h.key, &calls)
}

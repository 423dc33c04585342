package memtable

import (
	"sort"

	"github.com/terntables/tern/internal/base/gallop"
	"github.com/terntables/tern/internal/model/cell"
)

// heads merges sorted runs.
type heads struct {
	*order
	reverse bool
	heap    []head // The head whose next entry comes first is at the top.
}

// head is what is left of one run. A reverse merge takes whole rows off the end
// of rest, and goes forwards through each.
type head struct {
	next []entry // Never empty.
	rest []entry
}

func (h *heads) reset(o *order, reverse bool) {
	clear(h.heap[:cap(h.heap)])
	h.order, h.reverse, h.heap = o, reverse, h.heap[:0]
}

func (h *heads) add(run []entry) {
	if len(run) == 0 {
		return
	}
	added := head{next: run}
	if h.reverse {
		added = h.lastRow(run)
	}
	h.prefetchRows(added.next, 0)
	h.push(added)
}

func (h *heads) push(added head) {
	h.heap = append(h.heap, added)
	for i := len(h.heap) - 1; i > 0 && h.first(i, (i-1)/2); i = (i - 1) / 2 {
		h.heap[i], h.heap[(i-1)/2] = h.heap[(i-1)/2], h.heap[i]
	}
}

// rowsAhead is how many of a run's next entries have had their rows prefetched.
const rowsAhead = 48

// prefetchRows fetches the cells of next[from:rowsAhead], if comparing them will take a visit to the arena.
func (h *heads) prefetchRows(next []entry, from int) {
	if from < len(next) && (next[from].length() == clipped || from > 0 && tied(&next[from-1], &next[from])) {
		h.prefetch(next[from:min(len(next), rowsAhead)])
	}
}

func (h *heads) lastRow(run []entry) head {
	start := len(run) - 1
	if last := &run[start]; start > 0 && h.sameRow(&run[start-1], last) {
		start = sort.Search(start, func(i int) bool { return h.sameRow(&run[i], last) })
	}
	return head{next: run[start:], rest: run[:start]}
}

func (h *heads) first(i, j int) bool {
	return h.less(&h.heap[i].next[0], &h.heap[j].next[0], h.reverse)
}

// read fills dst, unless the runs end first, and returns the part filled.
func (h *heads) read(dst []entry) []entry {
	n := 0
	for n < len(dst) && len(h.heap) > 0 {
		top := &h.heap[0]
		taken := min(len(top.next), len(dst)-n)
		rival := h.firstChild(0)
		if rival > 0 {
			taken = h.lead(top.next[:taken], &h.heap[rival].next[0])
		}
		for _, e := range top.next[:taken] {
			dst[n] = e
			n++
		}
		var followers []entry
		if last := &dst[n-1]; last.followers() > 0 && rival > 0 && h.sameRow(last, &h.heap[rival].next[0]) {
			followers = h.appendCells(make([]entry, 0, 1+last.followers()), *last) // The rival's cells may come among them.
			*last, followers = followers[0], followers[1:]
		}
		top.next = top.next[taken:]
		h.prefetchRows(top.next, max(rowsAhead-taken, 0))
		if len(top.next) == 0 {
			if len(top.rest) > 0 {
				*top = h.lastRow(top.rest)
			} else {
				last := len(h.heap) - 1
				*top, h.heap = h.heap[last], h.heap[:last]
				rival = h.firstChild(0)
			}
		}
		for i := 0; rival > 0 && h.first(rival, i); i, rival = rival, h.firstChild(rival) {
			h.heap[i], h.heap[rival] = h.heap[rival], h.heap[i]
		}
		h.add(followers)
	}
	return dst[:n]
}

// skip drops the next entries of each run, as far as a call of mergeiter.Skipper covers them.
func (h *heads) skip(spent *cell.Cell, wholeRow bool) {
	all := h.heap
	h.heap = h.heap[:0]
	for _, run := range all {
		if run.next = h.beyond(run.next, spent, wholeRow); len(run.next) == 0 {
			h.add(run.rest)
		} else {
			h.push(run)
		}
	}
}

// beyond is skip for one list. An entry with followers stays, since those may be of other columns.
func (o *order) beyond(list []entry, spent *cell.Cell, wholeRow bool) []entry {
	var c cell.Cell
	probe := o.entry(spent.Row, 0)
	return list[gallop.Search(len(list), func(i int) bool {
		e := &list[i]
		if !tied(e, &probe) || e.followers() > 0 || o.compareToKey(e, &probe, spent.Row) != 0 {
			return true
		} else if wholeRow {
			return false
		}
		readBesideRow(o.from(e.address()), &c)
		return !c.InColumnOf(spent)
	}):]
}

// lead returns how many entries of list come before limit, as the first does.
// It gallops, since comparing long keys takes a visit to the arena.
func (h *heads) lead(list []entry, limit *entry) int {
	n, step := 1, 1
	for ; n+step <= len(list) && h.less(&list[n+step-1], limit, h.reverse); step *= 2 {
		n += step
	}
	for step /= 2; step > 0; step /= 2 {
		if n+step <= len(list) && h.less(&list[n+step-1], limit, h.reverse) {
			n += step
		}
	}
	return n
}

// firstChild returns 0 if the node has no children.
func (h *heads) firstChild(i int) int {
	switch left := 2*i + 1; {
	case left >= len(h.heap):
		return 0
	case left+1 < len(h.heap) && h.first(left+1, left):
		return left + 1
	default:
		return left
	}
}

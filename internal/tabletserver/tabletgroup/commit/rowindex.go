package commit

import (
	"bytes"
	"cmp"
	"math/rand/v2"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/keys"
)

// rowIndex has rows in key order, each with the position of its latest record. The zero value is empty.
//
// It is a treap in which each node also has the latest position below it. So a search passes over durable rows without visiting
// them, and no row has to be deleted: an insertion cuts off the durable subtrees that it meets.
type rowIndex struct {
	root   *rowNode
	visits int // Of nodes, by all searches so far.
}

type rowNode struct {
	table    ids.Table
	row      []byte
	position ids.Position
	latest   ids.Position // Of its subtree.
	priority uint32       // No less than its children's.
	child    [2]*rowNode
}

// The sides of a node.
const lower, higher = 0, 1

func (n *rowNode) latestOrZero() ids.Position {
	if n == nil {
		return 0
	}
	return n.latest
}

func (n *rowNode) update() {
	n.latest = max(n.position, n.child[lower].latestOrZero(), n.child[higher].latestOrZero())
}

// forget empties the index if all its rows are durable.
func (x *rowIndex) forget(durable ids.Position) {
	if x.root.latestOrZero() <= durable {
		x.root = nil
	}
}

// add copies the row.
func (x *rowIndex) add(table ids.Table, row []byte, position, durable ids.Position) {
	x.root = x.root.with(table, row, position, durable)
}

func (n *rowNode) with(table ids.Table, row []byte, position, durable ids.Position) *rowNode {
	if n.latestOrZero() <= durable {
		return &rowNode{table: table, row: bytes.Clone(row), position: position, latest: position, priority: rand.Uint32()}
	}
	n.latest = max(n.latest, position)
	order := cmp.Or(cmp.Compare(table, n.table), bytes.Compare(row, n.row))
	if order == 0 {
		n.position = max(n.position, position)
		return n
	}
	side := max(order, lower)
	if n.child[1-side].latestOrZero() <= durable {
		n.child[1-side] = nil
	}
	below := n.child[side].with(table, row, position, durable)
	if n.child[side] = below; below.priority <= n.priority {
		return n
	}
	n.child[side], below.child[1-side] = below.child[1-side], n
	n.update()
	below.update()
	return below
}

// search is for the rows of a range that are not durable.
type search struct {
	index   *rowIndex
	table   ids.Table
	rows    keys.Range
	durable ids.Position
}

// find returns the range from the first to the last row in r that is not durable, and their latest position. That is zero if there is none.
func (x *rowIndex) find(table ids.Table, r keys.Range, durable ids.Position) (keys.Range, ids.Position) {
	s := search{x, table, r, durable}
	first := s.outermost(x.root, lower)
	if first == nil {
		return keys.Range{}, 0
	}
	return keys.Range{Start: first.row, End: keys.After(s.outermost(x.root, higher).row)}, s.latest(x.root, [2]bool{})
}

// towards returns the side of a node on which the range lies, unless the node is inside it.
func (s *search) towards(n *rowNode) (side int, inside bool) {
	s.index.visits++
	switch {
	case n.table < s.table || n.table == s.table && bytes.Compare(n.row, s.rows.Start) < 0:
		return higher, false
	case n.table > s.table || !keys.Below(n.row, s.rows.End):
		return lower, false
	}
	return 0, true
}

// outermost returns the match that is furthest to one side, or nil.
func (s *search) outermost(n *rowNode, side int) *rowNode {
	if n.latestOrZero() <= s.durable {
		return nil
	}
	if next, inside := s.towards(n); !inside {
		return s.outermost(n.child[next], side)
	}
	if found := s.outermost(n.child[side], side); found != nil {
		return found
	}
	if n.position > s.durable {
		return n
	}
	return s.outermost(n.child[1-side], side)
}

// latest returns the latest position in the range. covered says on which sides the range is known to reach beyond the subtree.
func (s *search) latest(n *rowNode, covered [2]bool) ids.Position {
	if n == nil || covered[lower] && covered[higher] {
		return n.latestOrZero()
	}
	if next, inside := s.towards(n); !inside {
		return s.latest(n.child[next], covered)
	}
	return max(n.position, s.latest(n.child[lower], [2]bool{covered[lower], true}), s.latest(n.child[higher], [2]bool{true, covered[higher]}))
}

package wiretest

import (
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

var errNotServing = errs.New(errs.NotServing, "the row is not here")

func (c *Cluster) write(addr string, r *wire.WriteRequest) (*wire.WriteReply, error) {
	var cells block.Block
	if err := cells.Decode(r.Cells); err != nil {
		return nil, err
	}
	if len(r.Entries) == 0 {
		r.Entries = slices.Repeat([]int{1}, cells.Len())
	}
	if slices.Min(r.Entries) < 1 { // The fake has no places.
		return nil, errs.New(errs.Invalid, "malformed write")
	}
	reply, verdicts, from := new(wire.WriteReply), map[string]error{}, 0
	for i, n := range r.Entries {
		row := string(cells.Row(from))
		if _, decided := verdicts[row]; !decided {
			verdicts[row] = c.verdict(addr, r, row)
		}
		if err := verdicts[row]; err != nil {
			reply.Failures = append(reply.Failures, wire.Failure{Entries: []int{i}, Error: errs.From(err)})
		} else {
			c.apply(row, block.Span{Block: &cells, From: from, To: from + n})
		}
		from += n
	}
	return reply, c.applied(addr)
}

func (c *Cluster) verdict(addr string, r *wire.WriteRequest, row string) error {
	if r.Table != c.ID() || c.Owner(row) != addr {
		return errNotServing
	}
	if c.Refuse == nil {
		return nil
	}
	return c.Refuse(addr, []byte(row))
}

func (c *Cluster) apply(row string, s block.Span) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := s.From; i < s.To; i++ {
		var one cell.Cell
		s.Block.Cell(i, &one)
		c.rows[row] = append(c.rows[row], one)
	}
}

func (c *Cluster) applied(addr string) error {
	if c.Applied == nil {
		return nil
	}
	return c.scripted(addr, c.Applied(addr))
}

func (c *Cluster) read(addr string, r *wire.ReadRequest, peer *rpc.Peer) error {
	if err := c.enter(addr, string(wire.Read)); err != nil {
		return err
	}
	snapshot := c.snapshot
	if r.ByKey {
		snapshot = c.snapshotByKey
	}
	cells, last, err := snapshot(addr, r)
	if err != nil {
		return err
	}
	var chunks []*wire.Chunk
	for some := range slices.Chunk(cells, c.ChunkCells) {
		// A cell at each end that means nothing, as in a block that comes as stored.
		var b block.Block
		for _, one := range slices.Concat([]cell.Cell{{Row: []byte("before")}}, some, []cell.Cell{{Row: []byte("after")}}) {
			b.Add(&one)
		}
		chunks = append(chunks, &wire.Chunk{Parts: []wire.Part{{Block: b.Encode(nil, block.Fast), From: 1, To: 1 + len(some)}}})
	}
	for _, chunk := range append(chunks, last) {
		if c.Sending != nil {
			if err := c.scripted(addr, c.Sending(addr, chunk)); err != nil {
				return err
			}
		}
		if chunk.Last {
			peer.SendLast(codec.Marshal(chunk))
		} else if err := peer.Send(codec.Marshal(chunk)); err != nil {
			return err
		}
	}
	return nil
}

// snapshotByKey leaves out the rows of other servers, and those of over ChunkCells.
func (c *Cluster) snapshotByKey(addr string, r *wire.ReadRequest) ([]cell.Cell, *wire.Chunk, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var b block.Block
	last := &wire.Chunk{Last: true, Rows: make([]wire.KeyedRow, len(r.Ranges))}
	for i, row := range r.Ranges {
		if cells := c.rows[string(row.Start)]; r.Table == c.id && c.tablets[c.index(row.Start, false)].Owner.Addr == addr && len(cells) <= c.ChunkCells {
			last.Rows[i] = wire.KeyedRow{Answered: true, From: b.Len(), To: b.Len() + len(cells), Seen: len(cells), Files: min(len(cells), 1)}
			for _, one := range cells {
				b.Add(&one)
			}
		}
	}
	if b.Len() > 0 {
		last.Parts = []wire.Part{{Block: b.Encode(nil, block.Fast), To: b.Len()}}
	}
	return nil, last, nil
}

// snapshot returns the cells of an answer, and its last chunk.
func (c *Cluster) snapshot(addr string, r *wire.ReadRequest) (cells []cell.Cell, last *wire.Chunk, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(r.Ranges) == 0 {
		return nil, nil, errs.New(errs.Invalid, "a read of no ranges")
	}
	tablet, rows := c.tablets[c.index(r.Ranges[0].Start, false)], slices.Sorted(maps.Keys(c.rows))
	if r.Reverse {
		tablet = c.tablets[c.index(r.Ranges[len(r.Ranges)-1].End, true)]
		slices.Reverse(rows)
	}
	if r.Table != c.id || tablet.Owner.Addr != addr {
		return nil, nil, errNotServing
	}
	last = &wire.Chunk{Last: true, Rest: tablet.Range.Beyond(r.Reverse), Stats: wire.ReadStats{Files: 1}}
	for _, row := range rows {
		key := []byte(row)
		single := keys.Single(key)
		if !tablet.Range.Contains(key) || len(r.Ranges.Intersect(single)) == 0 {
			continue
		}
		cells = append(cells, c.rows[row]...)
		if last.Stats.RowsSeen++; last.Stats.RowsSeen == r.Limit || last.Stats.RowsSeen == int64(c.AnswerRows) {
			last.Rest = single.Beyond(r.Reverse)
			break
		}
	}
	return cells, last, nil
}

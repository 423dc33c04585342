package catalog

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Calls from nodes to the owner of a catalog tablet.
const (
	// Swap returns an Outcome for each Change.
	Swap = rpc.Method[[]Change, []Outcome]("catalog.swap")
	// List reads the row of the tablet that holds a key, and those after it.
	List = rpc.Method[ListRequest, ListReply]("catalog.list")
)

const (
	// callTimeout is how long to wait for an owner that may be frozen.
	callTimeout = 5 * time.Second
	// overdueAfter is as long as the recovery of an owner may take.
	overdueAfter = time.Minute
	// maxSwap and maxSwapBytes bound the changes in one call.
	maxSwap      = 512
	maxSwapBytes = 16 << 20
	// callsAtOnce bounds the owners that one commit, or one search, calls at a time.
	callsAtOnce = 32
)

// BackupCoarseness is how many times larger the catalog's tablets are where they hold only a backup's rows. Nobody looks
// those up, but each such tablet has a row in etcd and must be recovered. So a month of daily backups costs as much as their table.
const BackupCoarseness = 32

// ListRequest asks for the first rows of the tablets that overlap Range.
type ListRequest struct {
	Table ids.Table
	Range keys.Range
	Skip  Skip
	// Whole, unless it is empty, asks instead for all the rows of some tables, in order of ID. Table is the first, and each has its own Skip.Schema.
	Whole []TableVersion `cbor:",omitempty"`
}

// Skip describes rows that the caller has no use for: those that have one of
// these owners and at least this schema version. The zero Skip describes none.
type Skip struct {
	Owners []ids.Incarnation // Sorted.
	Schema uint64
	// Bodies says that of the other rows only the outlines are wanted.
	Bodies bool `cbor:",omitempty"`
	// Bulk says that nobody waits for the rows, so the catalog's servers read them with their idle cores.
	Bulk bool `cbor:",omitempty"`
	// Damage says that the caller does not wait for rows of which no copy is sound. It gets errs.Corrupt.
	Damage bool `cbor:"-"`
}

// Has reports whether a row is to be skipped.
func (s *Skip) Has(h *Head) bool {
	_, found := slices.BinarySearch(s.Owners, h.Owner.Incarnation)
	return found && h.Schema >= s.Schema
}

// ListReply comes from one snapshot, in which the tablets that were looked at,
// skipped or not, were seen to leave no gap.
type ListReply struct {
	Stored [][]byte
	End    []byte // Of the last tablet looked at.
	// Whole answers ListRequest.Whole. It leaves out a table whose rows did not fit, or were not all there.
	Whole []WholeTable `cbor:",omitempty"`
}

// Client is a node's way to the catalog.
type Client struct {
	registry *registry.Registry
	roots    *registry.Mirror[registry.Root]
	pool     *rpc.Pool
	hedges   chan struct{} // Held, by sending, for a second call.
	overdue  sync.Map      // The latest error of each *ListRequest that is.
}

// NewClient returns a client that lasts as long as ctx.
func NewClient(ctx context.Context, reg *registry.Registry, pool *rpc.Pool) (*Client, error) {
	roots, err := reg.MirrorRoots(ctx)
	return &Client{registry: reg, roots: roots, pool: pool, hedges: make(chan struct{}, maxHedges)}, err
}

// Roots returns where the catalog's own tablets were last heard to be.
func (c *Client) Roots() []wire.Location {
	var locations []wire.Location
	for _, root := range c.roots.All() {
		locations = append(locations, root.Location)
	}
	return locations
}

// withOwner calls the owner of the catalog tablet that holds key. It does not
// go on waiting for one that has been replaced.
func (c *Client) withOwner(ctx context.Context, key []byte, call func(ctx context.Context, addr string) error) error {
	owner, changed := c.owner(key)
	if owner.Addr == "" {
		return errs.New(errs.NotServing, "the catalog has no server yet")
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	go func() {
		defer cancel()
		for now := owner; now == owner; now, changed = c.owner(key) {
			select {
			case <-changed:
			case <-ctx.Done():
				return
			}
		}
	}()
	return call(ctx, owner.Addr)
}

func (c *Client) owner(key []byte) (wire.Owner, <-chan struct{}) {
	root, changed := c.lastHeard(key)
	return root.Owner, changed
}

// lastHeard returns the catalog's tablet that holds key, by the mirror.
func (c *Client) lastHeard(key []byte) (wire.Location, <-chan struct{}) {
	roots, changed := c.roots.Get()
	i, found := slices.BinarySearchFunc(roots, key, func(r registry.Root, key []byte) int {
		return bytes.Compare(r.Location.Range.Start, key)
	})
	if !found {
		i--
	}
	if i < 0 {
		return wire.Location{}, changed
	}
	return roots[i].Location, changed
}

// Commit makes changes, each on its own, and returns their outcomes.
//
// A change that gets no answer is sent again until it does. Nothing else can
// settle it: after a mere read, the first attempt could still land. So Commit
// fails only if ctx ends, or if the catalog says that a change is invalid; every
// other refusal may be about the node that was asked. The error is errs.Invalid if
// no change was or will be made. Otherwise the caller must not touch those tablets again.
func (c *Client) Commit(ctx context.Context, changes []Change) ([]Outcome, error) {
	outcomes := make([]Outcome, len(changes))
	var retry backoff.Backoff
	for untouched := true; ; {
		var failure error
		send := func(batch []int) error { return c.send(ctx, changes, batch, outcomes) }
		for _, err := range parallel.Map(callsAtOnce, c.undecided(changes, outcomes), send) {
			if untouched = untouched && errs.KindOf(err).Refused(); err != nil && !errs.Is(failure, errs.Invalid) {
				failure = err
			}
		}
		switch {
		case !slices.Contains(outcomes, Undecided):
			return outcomes, nil
		case errs.Is(failure, errs.Invalid) && untouched:
			return nil, fmt.Errorf("the catalog refuses a write: %w", failure)
		case errs.Is(failure, errs.Invalid):
			return nil, errs.New(errs.Unknown, "the catalog refuses a write of which some may have been made: %w", failure)
		}
		if err := retry.Wait(ctx); err != nil {
			return nil, errs.New(errs.Unknown, "a catalog write was left unsettled: %w (last failure: %v)", err, failure)
		}
	}
}

// undecided returns the indexes of the changes to send, in one batch for each call.
func (c *Client) undecided(changes []Change, outcomes []Outcome) (batches [][]int) {
	byOwner := map[wire.Owner][]int{}
	for i, change := range changes {
		switch {
		case outcomes[i] != Undecided:
		case change.Table == ids.Catalog:
			batches = append(batches, []int{i})
		default:
			owner, _ := c.owner(change.Edits[0].Key)
			byOwner[owner] = append(byOwner[owner], i)
		}
	}
	size := func(i *int) (bytes int) {
		for _, edit := range changes[*i].Edits {
			bytes += len(edit.Key) + len(edit.Stored)
		}
		return bytes
	}
	for _, indexes := range byOwner {
		for len(indexes) > 0 {
			n := Fitting(indexes[:min(len(indexes), maxSwap)], maxSwapBytes, size)
			batches, indexes = append(batches, indexes[:n]), indexes[n:]
		}
	}
	return batches
}

// Fitting returns how many of the first items fit in some bytes, but at least one if there
// are any. A count alone is no bound on a message of rows: with many families, long keys
// or many changes of rule, a row has a hundred times its usual size.
func Fitting[T any](items []T, bytes int, size func(*T) int) int {
	for i := range items {
		if bytes -= size(&items[i]); bytes < 0 {
			return max(i, 1)
		}
	}
	return len(items)
}

func (c *Client) send(ctx context.Context, changes []Change, batch []int, outcomes []Outcome) (err error) {
	first := &changes[batch[0]]
	if first.Table == ids.Catalog {
		outcomes[batch[0]], err = c.swapRoots(ctx, first)
		return err
	}
	request := make([]Change, len(batch))
	for i, index := range batch {
		request[i] = changes[index]
	}
	return c.withOwner(ctx, first.Edits[0].Key, func(ctx context.Context, addr string) error {
		reply, err := hedged(ctx, c, Swap, addr, &request)
		if err == nil && len(*reply) == len(batch) {
			for i, index := range batch {
				outcomes[index] = (*reply)[i]
			}
		}
		return err
	})
}

// swapRoots makes a change to the catalog's own tablets.
func (c *Client) swapRoots(ctx context.Context, change *Change) (Outcome, error) {
	roots, err := c.readRoots(ctx, change.Edits)
	if err != nil {
		return Undecided, err
	}
	stored := make([][]byte, len(roots))
	for i, edit := range change.Edits {
		stored[i] = roots[i].Stored
		if roots[i].Stored = edit.Stored; edit.Stored == nil {
			continue // If it is gone already, Judge will see no need to write.
		}
		head, err := Decode[Head](edit.Stored)
		if err != nil {
			return Undecided, err
		}
		roots[i].Location = head.Location
	}
	outcome, write, err := change.Judge(stored)
	if write {
		if written, err := c.registry.PutRoots(ctx, roots); !written {
			return Undecided, err
		}
	}
	return outcome, err
}

// RootsStand reports whether the records still bear out the outcomes of some changes to the catalog's own tablets. An outside etcd
// may have been restored since. They also do not if the caller has been fenced, and another server has taken one of its rows.
func (c *Client) RootsStand(ctx context.Context, changes []Change, outcomes []Outcome) (bool, error) {
	var lost atomic.Bool
	err := parallel.Times(ctx, callsAtOnce, len(changes), func(ctx context.Context, i int) error {
		change := &changes[i]
		roots, err := c.readRoots(ctx, change.Edits)
		if err != nil {
			return err
		}
		stored := make([][]byte, len(roots))
		for i, root := range roots {
			stored[i] = root.Stored
		}
		now, unwritten, err := change.Judge(stored)
		if err != nil {
			return err
		}
		head, err := Decode[Head](change.Edits[0].Stored)
		released := head.Owner == wire.Owner{} // Anyone may have claimed the row since.
		if unwritten || now != outcomes[i] && !released {
			lost.Store(true)
		}
		return err
	})
	return !lost.Load(), err
}

// readRoots returns the rows that some edits would replace. They are of no one moment, so the first is read last.
// If that does not show an earlier attempt at the same change, the others do not either, and cannot be taken for a conflict.
func (c *Client) readRoots(ctx context.Context, edits []Edit) ([]registry.Root, error) {
	roots := make([]registry.Root, len(edits))
	read := func(ctx context.Context, i int) (err error) {
		_, start := wire.SplitCatalogKey(edits[i].Key)
		roots[i], err = c.registry.Root(ctx, start)
		return err
	}
	if err := parallel.Times(ctx, callsAtOnce, len(edits)-1, func(ctx context.Context, i int) error { return read(ctx, i+1) }); err != nil {
		return nil, err
	}
	return roots, read(ctx, 0)
}

// Scan yields, in key order, the rows of the tablets that overlap r.
//
// It is no snapshot, and rows can overlap if tablets merge meanwhile. But it
// leaves no gap: for every key of r, a row that held the key at some moment
// during the scan is yielded or skipped, or else the scan ends with an error.
// That error is errs.NotFound if the table has no rows.
func (c *Client) Scan(ctx context.Context, table ids.Table, r keys.Range, skip Skip) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		for page, err := range c.pages(ctx, table, r, skip) {
			if err != nil {
				yield(Row{}, err)
				return
			}
			for _, stored := range page {
				if row, err := Decode[Row](stored); !yield(row, err) || err != nil {
					return
				}
			}
		}
	}
}

// pages yields the stored rows of a Scan, as each call returns them.
func (c *Client) pages(ctx context.Context, table ids.Table, r keys.Range, skip Skip) iter.Seq2[[][]byte, error] {
	return func(yield func([][]byte, error) bool) {
		for rest := r; ; {
			page, err := c.list(ctx, &ListRequest{Table: table, Range: rest, Skip: skip})
			if err != nil {
				yield(nil, fmt.Errorf("reading the catalog: %w", err))
				return
			}
			if !yield(page.Stored, nil) || keys.CompareEnds(page.End, r.End) >= 0 {
				return
			}
			rest.Start = page.End
		}
	}
}

// Rows is Scan into a slice, with many of the catalog's tablets searched at once.
func (c *Client) Rows(ctx context.Context, table ids.Table, r keys.Range, skip Skip) ([]Row, error) {
	rows, damage, err := collect(ctx, c, table, r, skip, func(row *Row) *Head { return &row.Head })
	if err := cmp.Or(err, damage); err != nil {
		return nil, err
	}
	return rows, nil
}

// collect decodes the rows of a Scan. It leaves out the catalog's tablets that fail with errs.Corrupt, and returns one such failure.
// The rows of one owner share its name and address.
//
// A recovery waits for this, with up to a million rows. So each is decoded in place, and copied only once.
func collect[T Row | Outline](ctx context.Context, c *Client, table ids.Table, r keys.Range, skip Skip, head func(*T) *Head) (_ []T, damage, _ error) {
	type scanned struct {
		rows []T
		err  error
	}
	found := parallel.Map(callsAtOnce, c.Parts(table, r), func(part keys.Range) (s scanned) {
		for page, err := range c.pages(ctx, table, part, skip) {
			if err != nil {
				return scanned{err: err}
			}
			s.rows = append(s.rows, make([]T, len(page))...)
			for i, stored := range page {
				row := &s.rows[len(s.rows)-len(page)+i]
				if err := decode(stored, row); err != nil {
					return scanned{err: err}
				}
				head(row).shareOwner()
			}
		}
		return s
	})
	var all [][]T
	var last keys.Range
	for _, s := range found {
		switch {
		case errs.Is(s.err, errs.Corrupt):
			damage = s.err
		case s.err != nil:
			return nil, nil, s.err
		case len(s.rows) > 0:
			first, end := head(&s.rows[0]).Range, head(&s.rows[len(s.rows)-1]).Range
			if len(all) > 0 && last.Covers(first) && first.Covers(last) { // One tablet lies across both parts.
				s.rows = s.rows[1:]
			}
			all, last = append(all, s.rows), end
		}
	}
	return slices.Concat(all...), damage, nil
}

// RowAt returns the row of the tablet that holds key.
func (c *Client) RowAt(ctx context.Context, table ids.Table, key []byte) (Row, error) {
	rows, err := c.Rows(ctx, table, keys.Single(key), Skip{})
	if err != nil {
		return Row{}, err
	}
	return rows[0], nil
}

// HoldsOnlyABackup reports whether a range of the catalog's keys lies within the rows of one backup. The answer never changes from true.
func (c *Client) HoldsOnlyABackup(ctx context.Context, r keys.Range) (bool, error) {
	if len(r.Start) == 0 || len(r.End) == 0 {
		return false, nil
	}
	first, _ := wire.SplitCatalogKey(r.Start)
	if last, _ := wire.SplitCatalogKey(r.End); first != last {
		return false, nil
	}
	tables, err := c.registry.Tables(ctx)
	return slices.ContainsFunc(tables, func(t registry.Table) bool { return t.ID == first && t.IsBackup() }), err
}

// Gaps returns the ranges that no row covers in one of a table's Parts, which must not change meanwhile.
// Unlike Scan, it does not try a call again.
func (c *Client) Gaps(ctx context.Context, table ids.Table, part keys.Range) ([]keys.Range, error) {
	for rest := part; ; {
		var page *ListReply
		err := c.withOwner(ctx, wire.CatalogKey(table, part.Start), func(ctx context.Context, addr string) (err error) {
			page, err = List.Call(ctx, c.pool, addr, &ListRequest{Table: table, Range: rest, Skip: Skip{Bodies: true}})
			return err
		})
		if errs.Is(err, errs.NotFound) || errs.Is(err, errs.Corrupt) {
			return c.gapsBackwards(ctx, table, part)
		}
		if err != nil || keys.CompareEnds(page.End, part.End) >= 0 {
			return nil, err
		}
		rest.Start = page.End
	}
}

// gapsBackwards makes a call for each row, from the last to the first: only a look-up backwards can pass a gap.
func (c *Client) gapsBackwards(ctx context.Context, table ids.Table, part keys.Range) (gaps []keys.Range, _ error) {
	for end := part.End; ; {
		var reply *wire.LocateReply
		err := c.withOwner(ctx, wire.CatalogKey(table, part.Start), func(ctx context.Context, addr string) (err error) {
			reply, err = wire.Locate.Call(ctx, c.pool, addr, &wire.LocateRequest{Table: table, Key: end, Before: true})
			return err
		})
		if errs.Is(err, errs.NotFound) {
			return append(gaps, keys.Range{Start: part.Start, End: end}), nil
		} else if err != nil {
			return nil, err
		}
		before := reply.Tablets[0].Range
		if keys.CompareEnds(before.End, end) < 0 {
			gaps = append(gaps, keys.Range{Start: before.End, End: end})
		}
		if end = before.Start; bytes.Compare(end, part.Start) <= 0 {
			return gaps, nil
		}
	}
}

// Tables returns the catalog itself, and then the tables that are at some stages.
func (c *Client) Tables(ctx context.Context, stages ...registry.Stage) ([]schema.Table, error) {
	tables, err := c.registry.TablesAt(ctx, stages...)
	return append([]schema.Table{Table()}, tables...), err
}

// Dropped reports whether a table's rows are missing because it has been dropped.
func (c *Client) Dropped(ctx context.Context, table schema.Table, missing error) bool {
	if table.ID == ids.Catalog || !errs.Is(missing, errs.NotFound) {
		return false
	}
	record, err := c.registry.Table(ctx, table.Name)
	return errs.Is(err, errs.NotFound) || err == nil && (record.ID != table.ID || record.Stage == registry.Dropping)
}

// Parts cuts a range of a table's keys where the catalog is known to be cut. A
// tablet lies across such a cut only if an erasure has since removed the cut.
func (c *Client) Parts(table ids.Table, r keys.Range) (parts []keys.Range) {
	prefix := wire.CatalogKey(table, nil)
	for _, root := range c.roots.All() {
		if cut, ok := bytes.CutPrefix(root.Location.Range.Start, prefix); ok && r.Contains(cut) && !bytes.Equal(cut, r.Start) {
			parts, r.Start = append(parts, keys.Range{Start: r.Start, End: cut}), cut
		}
	}
	return append(parts, r)
}

// list tries until the catalog's owner has answered or ctx ends.
func (c *Client) list(ctx context.Context, request *ListRequest) (page *ListReply, err error) {
	if request.Table == ids.Catalog {
		return c.listRoots(ctx, request)
	}
	began := time.Now()
	defer c.overdue.Delete(request)
	hopeful := func(err error) bool {
		return !errs.KindOf(err).Final() && (!request.Skip.Damage || !errs.Is(err, errs.Corrupt))
	}
	err = backoff.While(ctx, hopeful, func() error {
		err := c.withOwner(ctx, wire.CatalogKey(request.Table, request.Range.Start), func(ctx context.Context, addr string) (err error) {
			page, err = List.Call(ctx, c.pool, addr, request)
			return err
		})
		if err != nil && time.Since(began) > overdueAfter {
			c.overdue.Store(request, err)
		}
		return err
	})
	return page, err
}

// Overdue returns the latest failure of a read that has been tried for over a minute and still is, or nil.
func (c *Client) Overdue() error {
	for _, failure := range c.overdue.Range {
		return failure.(error)
	}
	return nil
}

// rootsCovering returns rows that cover r, as of one moment. It reads only one if that is enough.
func (c *Client) rootsCovering(ctx context.Context, r keys.Range) ([]registry.Root, error) {
	if heard, _ := c.lastHeard(r.Start); heard.Range.Covers(r) {
		root, err := c.registry.Root(ctx, heard.Range.Start)
		if err != nil || root.Stored != nil && root.Location.Range.Covers(r) {
			return []registry.Root{root}, err
		}
	}
	return c.registry.Roots(ctx)
}

func (c *Client) listRoots(ctx context.Context, request *ListRequest) (*ListReply, error) {
	roots, err := c.rootsCovering(ctx, request.Range)
	if err != nil {
		return nil, err
	}
	if len(roots) == 0 {
		return nil, errs.New(errs.NotFound, "the catalog has not been made yet")
	}
	page := new(ListReply)
	for _, root := range roots {
		head, err := Decode[Head](root.Stored)
		if err != nil {
			return nil, err
		}
		if head.Range.Overlaps(request.Range) && !request.Skip.Has(&head) {
			page.Stored = append(page.Stored, root.Stored)
		}
	}
	return page, nil
}

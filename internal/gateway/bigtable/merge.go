package bigtable

import (
	"context"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/gateway/bigtable/admission"
	"github.com/terntables/tern/internal/gateway/bigtable/rowcodec"
	"github.com/terntables/tern/internal/gateway/bigtable/translate"
)

// merger puts calls that each set cells of one row into one write for each table and server.
type merger struct {
	host admission.Host // May be nil.
	pool *rowcodec.Pool
	slow *slowServers
}

// merge is an admission.Merge.
func (m *merger) merge(c *client.Client, calls []admission.SmallWrite) (writes []admission.MergedWrite) {
	type destination struct {
		table  string // Its full name.
		server *locate.Server
		// Writes that differ in this have different deadlines.
		idempotent bool
	}
	var (
		request rowcodec.Single
		// These are of the call before.
		to    destination
		path  translate.TablePath
		table *client.Table
	)
	found := map[destination]*mergedWrite{}
	for i, call := range calls {
		if !readSingle(&request, call) {
			continue
		}
		if table == nil || to.table != string(request.Table) {
			name := string(request.Table)
			parsed, err := translate.ParseTablePath(name)
			if err != nil {
				continue
			}
			to.table, path, table = name, parsed, c.Table(parsed.ID)
		}
		if to.server = table.SureServerOf(request.Row()); to.server == nil {
			continue
		}
		to.idempotent = request.Idempotent()
		w := found[to]
		if w == nil {
			w = &mergedWrite{merger: m, table: table, path: path, server: to.server, batch: m.pool.Batch()}
			w.members = make([]int, 0, min(len(calls)-i, usualMembers))
			found[to], writes = w, append(writes, w)
		}
		w.batch.AddSingle(&request)
		w.members = append(w.members, i)
	}
	return writes
}

// usualMembers only saves allocations.
const usualMembers = 32

func readSingle(s *rowcodec.Single, call admission.SmallWrite) bool {
	if call.Method == bigtablepb.Bigtable_MutateRow_FullMethodName {
		return s.ReadMutateRow(call.Request)
	}
	return s.ReadMutateRows(call.Request)
}

// mergedWrite is an admission.MergedWrite.
type mergedWrite struct {
	*merger
	table   *client.Table
	path    translate.TablePath
	server  *locate.Server
	batch   *rowcodec.Batch
	members []int
}

func (w *mergedWrite) Members() []int { return w.members }

func (w *mergedWrite) Repeatable() bool { return w.batch.Idempotent() }

func (w *mergedWrite) Free() { w.pool.PutBatch(w.batch) }

func (w *mergedWrite) Write(ctx context.Context) []error {
	if w.host != nil {
		if err := w.host.CheckInstance(w.path.Instance); err != nil {
			return slices.Repeat([]error{err}, len(w.members))
		}
	}
	cells, entries := w.batch.Cells()
	failures := w.table.With(client.Options{Instance: w.path.Instance}).WriteWith(ctx, cells, entries, client.WriteOptions{Forwarded: true, Separate: true})
	if failures != nil && admission.MadeWay(ctx) {
		w.slow.add(map[owner]bool{{w.path.ID, w.server}: true})
	}
	return failures
}

func (w *mergedWrite) Answer(method string, outcome error) ([]byte, error) {
	if method == bigtablepb.Bigtable_MutateRow_FullMethodName {
		return nil, outcome // A MutateRowResponse is empty.
	}
	return rowcodec.SingleResult(outcome)
}

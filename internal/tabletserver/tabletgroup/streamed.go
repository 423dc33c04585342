package tabletgroup

// A tablet whose row names a change stream has its records stamped, and the log is held until package publish has copied them.
// The counter passes from owner to owner in the row, so a row's stamps rise. docs/design/streams.md has the rest.

import (
	"sync"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/tabletserver/publish"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// backlogPerLog bounds the records that are not published, as a multiple of LogBytes.
const backlogPerLog = 4

// Batches returns those of the group's log, and the commit lock.
func (tg *Group) Batches() (*publish.Batches, sync.Locker) { return &tg.batches, tg.commits }

// Unpublished reports whether the log is held for some stream.
func (tg *Group) Unpublished() bool { return tg.batches.Backlog() > 0 }

// stream returns that of the record's tablets, once readyForStream has passed it.
func (rec *record) stream() ids.Stream {
	if len(rec.parts) == 0 {
		return 0
	}
	return rec.parts[0].gate.stream
}

// readyForStream is part of Ready. While a stream is being enabled or disabled, a write's tablets may differ. A record that was
// streamed for the sake of some would put just a few of the others' writes into the stream, so those get records of their own.
// So do those that have another version of a streamed table, since a record names one.
func (rec *record) readyForStream() error {
	tg, id, mixed := rec.group, rec.stream(), false
	for i := range rec.parts {
		p := &rec.parts[i]
		if p.gate.stream == id && (id == 0 || p.gate.version == rec.parts[0].gate.version) {
			continue
		}
		if mixed = true; rec.plainOf != nil {
			for _, c := range p.cells {
				rec.plainOf.locked[string(rec.Cells.Row(int(c)))] = true
			}
		}
	}
	switch {
	case mixed:
		return commit.ErrOutdated
	case id != 0 && tg.batches.Backlog() >= backlogPerLog*tg.LogBytes:
		return errs.New(errs.Busy, "%s takes no writes to tables with a change stream until it has caught up: tern status says more", tg.Owner.Name)
	}
	return nil
}

// passCounter has a row that is about to be committed cover every stamp that its tablet has had.
func (tg *Group) passCounter(row *catalog.Row) { row.RaiseStamp(tg.batches.Counter()) }

// takeCounter is for a tablet that may have been written elsewhere. It needs the commit lock.
func (tg *Group) takeCounter(row *catalog.Row) {
	if row.Stream != nil {
		tg.batches.Arrive(row.Stream.Stamp)
	}
}

package shipper

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup"
)

const (
	// An order waits this long for the files of tablets that it would have to leave out, and this long for those of the others.
	neededFilesWait = 5 * time.Second
	newerFilesWait  = 500 * time.Millisecond
	// packBytes of rows go into one object, and packsAtOnce of those are uploaded together.
	packBytes   = 2 << 20
	packsAtOnce = 4
	// repackAfter is when the rows in a small or partly dead object are sent again. It bounds the objects that a restore reads.
	repackAfter = time.Hour
)

// tabletID names a tablet for as long as it keeps its keys.
type tabletID struct {
	table      ids.Table
	start, end string
}

func idOf(row *catalog.Row) tabletID {
	return tabletID{row.Table, string(row.Range.Start), string(row.Range.End)}
}

// published is a tablet as it is in a part. Its row's files are all in the copy.
type published struct {
	row   *catalog.Row
	after ids.Position
	ref   offsite.RowRef // Zero until the row has been uploaded.
}

// pack describes an object of rows.
type pack struct {
	offsite.Fingerprint
	written time.Time
}

// standsFor reports whether p, with the log since, has the same cells as a later row. Flushes and compactions leave it so.
// Every other change to a tablet raises one of these numbers.
func (p published) standsFor(row *catalog.Row) bool {
	return p.row != nil && p.row.Epoch == row.Epoch && p.row.Schema == row.Schema && p.row.Contents.RuleVersion == row.Contents.RuleVersion
}

func (s *session) ship(ctx context.Context, request *control.ShipRequest) *control.ShipReply {
	if s.round.id != request.Round {
		s.round = round{id: request.Round, covered: map[tabletID]bool{}}
	}
	s.round.barred, s.round.audit, s.round.thorough = request.Barred, request.Audit, request.Thorough
	err := s.shipPart(ctx)
	unheard := slices.DeleteFunc(slices.Clone(s.round.parts), func(p control.ShippedPart) bool { return slices.Contains(request.Heard, p.Object) })
	return &control.ShipReply{Parts: unheard, Error: errs.From(err)}
}

// shipPart adds a part to the round, with the served tablets that the round lacks. It fails if it leaves one out.
func (s *session) shipPart(ctx context.Context) error {
	state, err := s.group.ServedState(ctx)
	if err != nil {
		return err
	}
	state.Tablets = slices.DeleteFunc(state.Tablets, func(t tabletgroup.ServedTablet) bool { return s.hidden(t.Row.Table) })
	due := slices.DeleteFunc(slices.Clone(state.Tablets), func(t tabletgroup.ServedTablet) bool { return s.round.covered[idOf(t.Row)] })
	awaitFiles := s.hurryFiles(ctx, due)
	log, err := s.log.shipThrough(ctx, s.ctx, state.Through)
	if err != nil {
		return err
	}
	awaitFiles()
	chosen, leftOut := s.choose(due, log.after) // First, so that the audit knows of every file that the part names.
	if err := s.audit(ctx, chosen); err != nil {
		return err
	}
	if len(chosen) > 0 {
		if err := s.uploadRows(ctx, chosen); err != nil {
			return err
		}
		if err := s.uploadPart(ctx, chosen, state.Through, log); err != nil {
			return err
		}
	}
	s.remember(state, chosen)
	return leftOut
}

// hurryFiles has the tablets' new files uploaded before others, and returns a function that waits a while for them.
func (s *session) hurryFiles(ctx context.Context, due []tabletgroup.ServedTablet) (await func()) {
	var needed, newer []*catalog.Row
	logAfter := s.log.current().after
	for _, t := range due {
		if old := s.published[idOf(t.Row)]; !old.standsFor(t.Row) || old.after < logAfter {
			needed = append(needed, t.Row)
		} else if old.row != t.Row {
			newer = append(newer, t.Row)
		}
	}
	first, second, began := s.files.missing(needed...), s.files.missing(newer...), time.Now()
	s.files.hurry(first)
	return func() {
		s.files.await(ctx, first, began.Add(neededFilesWait))
		s.files.await(ctx, second, began.Add(newerFilesWait))
	}
}

// choose takes each tablet's row if its files have been copied, and otherwise the row that was published last, with more log.
// So a burst of compactions does not delay the point. The copy has the log after a position.
func (s *session) choose(due []tabletgroup.ServedTablet, logAfter ids.Position) (chosen []published, leftOut error) {
	for _, t := range due {
		next := s.published[idOf(t.Row)]
		var missing []ids.File
		if next.row == t.Row {
			next.after = t.After
		} else if missing = s.files.missing(t.Row); len(missing) == 0 {
			next = published{row: t.Row, after: t.After}
		}
		switch {
		case next.standsFor(t.Row) && next.after >= logAfter && !s.namesBarred(next.row):
			chosen = append(chosen, next)
		case s.namesBarred(t.Row):
			leftOut = cmp.Or(leftOut, error(errs.New(errs.Busy, "it has yet to fetch its files from a copy that no new point may rest on")))
		case len(missing) > 0:
			leftOut = cmp.Or(s.files.failure(missing), leftOut, error(errs.New(errs.Busy, "its sorted files are still being uploaded")))
		default:
			leftOut = cmp.Or(leftOut, error(errs.New(errs.Busy, "its log was trimmed before it was uploaded")))
		}
	}
	return chosen, leftOut
}

func (s *session) namesBarred(row *catalog.Row) bool {
	return len(s.round.barred) > 0 && slices.ContainsFunc(appendSources(nil, row), func(v ids.Volume) bool { return slices.Contains(s.round.barred, v) })
}

// wasteful returns the packs whose live rows should move to a new one.
func (s *session) wasteful() map[offsite.Object]bool {
	live, found := map[offsite.Object]int64{}, map[offsite.Object]bool{}
	for _, p := range s.published {
		live[p.ref.Pack] += int64(p.ref.Length)
	}
	for name, p := range s.packs {
		if live[name] == 0 {
			delete(s.packs, name)
		}
		found[name] = live[name] < p.Bytes/4 || time.Since(p.written) > repackAfter && live[name] < max(p.Bytes, packBytes/2)
	}
	return found
}

// uploadRows gives every tablet a reference to its row.
func (s *session) uploadRows(ctx context.Context, tablets []published) error {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(packsAtOnce)
	task, wasteful := s.group.Scheduler.Begin(ctx), s.wasteful()
	open := offsite.Pack{Object: offsite.NewObject(offsite.Rows, s.writer)}
	for i := 0; i < len(tablets) && ctx.Err() == nil; i++ {
		if t := &tablets[i]; t.ref.Length == 0 || wasteful[t.ref.Pack] {
			t.ref = open.Add(t.row.Encode())
			task.Yield()
		}
		if full := open; len(full.Data) >= packBytes || len(full.Data) > 0 && i == len(tablets)-1 {
			s.packs[full.Object] = pack{offsite.FingerprintOf(full.Data), time.Now()}
			uploads.Go(func() error { return s.folder.Write(ctx, full.Object.String(), full.Data) })
			open = offsite.Pack{Object: offsite.NewObject(offsite.Rows, s.writer)}
			task.Resume()
		}
	}
	stopped := ctx.Err()
	return cmp.Or(uploads.Wait(), stopped)
}

func (s *session) uploadPart(ctx context.Context, tablets []published, through ids.Position, log shippedLog) error {
	shipped := control.ShippedPart{Object: offsite.NewObject(offsite.Parts, s.writer), AuditsBehind: s.round.auditsBehind, Unread: s.auditor.unread()}
	part, least := offsite.Part{Through: through, Seq: shipped.Object.Seq}, through
	for _, t := range tablets {
		span := offsite.Span{Table: t.row.Table, Range: t.row.Range}
		part.Tablets = append(part.Tablets, offsite.Tablet{Span: span, After: t.after, Row: t.ref})
		shipped.Spans = append(shipped.Spans, span)
		shipped.Sources = appendSources(shipped.Sources, t.row)
		least = min(least, t.after)
	}
	for _, c := range log.chunks {
		if least < through && c.Last > least && c.First <= through {
			part.Log = append(part.Log, c.Chunk)
		}
	}
	if err := s.folder.Write(ctx, shipped.Object.String(), offsite.Encode(&part)); err != nil {
		return err
	}
	s.round.parts = append(s.round.parts, shipped)
	return nil
}

// appendSources adds the off-site volumes that a row names, and the list lacks.
func appendSources(list []ids.Volume, row *catalog.Row) []ids.Volume {
	for f := range row.Contents.Files() {
		if f.Volume.Offsite() && !slices.Contains(list, f.Volume) {
			list = append(list, f.Volume)
		}
	}
	return list
}

// remember records what a part has, and forgets the tablets that have left and the log that none needs.
func (s *session) remember(state tabletgroup.ServedState, chosen []published) {
	next := make(map[tabletID]published, len(state.Tablets))
	for _, p := range chosen {
		id := idOf(p.row)
		next[id], s.round.covered[id] = p, true
	}
	unneeded := state.Flushed
	for _, t := range state.Tablets {
		id := idOf(t.Row)
		if _, fresh := next[id]; !fresh && s.round.covered[id] && s.published[id].row != nil {
			next[id] = s.published[id]
		}
		if p, kept := next[id]; kept {
			unneeded = min(unneeded, p.after)
		}
	}
	s.published = next
	s.log.forget(unneeded)
}
